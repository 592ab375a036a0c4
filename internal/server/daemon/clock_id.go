package daemon

import (
	"crypto/sha256"
	"encoding/binary"
	"log/slog"
	"os"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// readClockID identifies the origin of ReadSystemClock's monotonic time, or returns zero.
func readClockID(logger *slog.Logger) decision.ClockID {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || len(bootID) == 0 {
		logger.Warn("the boot ID is unreadable, so each restart counts as a reboot", "error", err)
		return 0
	}
	// A container can get a new origin without a reboot. A kernel with no time namespaces lacks the file.
	offsets, _ := os.ReadFile("/proc/self/timens_offsets")
	digest := sha256.Sum256(append(bootID, offsets...))
	return decision.ClockID(binary.LittleEndian.Uint64(digest[:]))
}
