package store

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

const recursiveChown = `chown -R "$(id -u):$(id -g)" "$DATA"`

// overwriteWithoutTruncation restores the log and its times, and leaves the canaries.
const overwriteWithoutTruncation = `for f in 0 1; do dd conv=notrunc if="$BACKUP"/log/$f.wal of="$DATA"/log/$f.wal; touch -r "$BACKUP"/log/$f.wal "$DATA"/log/$f.wal; done`

// removeCanaries leaves the content, and the times of a write.
const removeCanaries = `for f in "$DATA"/log/*; do cat "$f" > "$BACKUP"/segment; cat "$BACKUP"/segment > "$f"; done; `

// markerTest is a store on a real file system, after its first write.
type markerTest struct {
	t       *testing.T
	options Options
	store   *Store
	backup  string
}

func newMarkerTest(t *testing.T, fs vfs.FS) *markerTest {
	m := &markerTest{t: t, options: Options{Directory: t.TempDir(), Station: testStation, FS: fs}, backup: t.TempDir()}
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, m.backup, 0, unix.STATX_BTIME, &status); err != nil || status.Mask&unix.STATX_BTIME == 0 {
		t.Skip("the temporary directory's file system has no birth times")
	}
	m.store, _ = openManualStore(t, m.options)
	if _, err := findCanary(m.store.log.segments[0].file.Fd()); errors.Is(err, unix.EOPNOTSUPP) {
		require.NoError(t, m.store.Close())
		t.Skip("the temporary directory's file system lists no extents")
	} else {
		require.NoError(t, err, "FIEMAP")
	}
	require.NoError(t, m.store.Write(&decision.Batch{LostBefore: testEpoch}))
	return m
}

func (m *markerTest) runScript(script string) {
	m.t.Helper()
	time.Sleep(20 * time.Millisecond) // File times have the resolution of the kernel's tick.
	command := exec.CommandContext(m.t.Context(), "sh", "-ec", script)
	command.Env = append(os.Environ(), "DATA="+m.options.Directory, "BACKUP="+m.backup)
	if output, err := command.CombinedOutput(); err != nil {
		m.t.Fatalf("%s: %v: %s", script, err, output)
	}
}

// isLostAfterScript closes the store, runs script and opens the store again.
func (m *markerTest) isLostAfterScript(script string) bool {
	m.t.Helper()
	require.NoError(m.t, m.store.Close())
	m.runScript(script)
	store, recovered := openManualStore(m.t, m.options)
	m.store = store
	return recovered.DiskLost
}

// losePower leaves the marker at sequence. Otherwise a stop, a crash and a reboot leave the same files.
func (m *markerTest) losePower(sequence uint64) {
	require.NoError(m.t, m.store.marker.current.setCounter(sequence))
}

func TestRecursiveChownIsNoRestore(t *testing.T) {
	t.Parallel()
	for _, lostExchangeCount := range []uint64{0, 1} {
		m := newMarkerTest(t, vfs.Default)
		for index, script := range []string{recursiveChown, `chmod -R g+rX "$DATA"`, recursiveChown} {
			m.losePower(m.store.log.last.sequence - lostExchangeCount)
			require.False(t, m.isLostAfterScript(script), "DiskLost after "+script)
			require.False(t, m.isLostAfterScript(script), "DiskLost after a start with no write")
			writeRecords(t, m.store, makeRecords(index, index+1, false)...)
		}
		require.NoError(t, m.store.Close())
	}
}

// Format 4 has no canaries, and notes its last frame at a stop.
func TestRecursiveChownAtAnUpgradeIsNoRestore(t *testing.T) {
	t.Parallel()
	m := newMarkerTest(t, vfs.Default)
	note := fmt.Sprintf(`echo "marker %016x was closed at frame %d" > "$DATA"/LAST_WRITE/SCOPE; `, m.store.marker.current.inodeDigest, m.store.log.last.sequence)
	require.False(t, m.isLostAfterScript(removeCanaries+note+recursiveChown), "DiskLost")
	require.False(t, m.isLostAfterScript(recursiveChown), "DiskLost at the next start")
	require.NoError(t, m.store.Close())
}

func TestCopyOverTheSameFilesIsARestore(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, script := range []string{
		`cp -a "$BACKUP"/. "$DATA"`,
		`cp -r "$BACKUP"/. "$DATA"`,
		`cp -a "$BACKUP"/IDENTITY "$BACKUP"/log "$DATA"`,
		`cp -a "$BACKUP"/log "$BACKUP"/archive "$DATA"`,
		`cp -r "$BACKUP"/log "$DATA"`,
		overwriteWithoutTruncation,
		`cp -a "$BACKUP"/log "$BACKUP"/LAST_WRITE "$DATA"`,
		`cp -r "$BACKUP"/log "$BACKUP"/LAST_WRITE "$DATA"`,
		`cp -r "$BACKUP"/log "$DATA"; rmdir "$DATA"/LAST_WRITE/[0-9]*`,
		`rm -r "$DATA"/LAST_WRITE; ` + overwriteWithoutTruncation,
		`rm -r "$DATA"/LAST_WRITE; cp -a "$BACKUP"/. "$DATA"`,
	} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			for writeCount := 1; writeCount <= 4; writeCount++ {
				suffix := map[bool]string{true: "; " + recursiveChown}[writeCount > 2]
				m := newMarkerTest(t, vfs.Default)
				m.runScript(`cp -a "$DATA"/. "$BACKUP"`)
				for index := range writeCount {
					writeRecords(t, m.store, makeRecords(index, index+1, false)...)
				}
				require.True(t, m.isLostAfterScript(script+suffix), fmt.Sprint("DiskLost after ", writeCount, " writes", suffix))
				require.True(t, m.isLostAfterScript(""), "DiskLost after a start with no write")
				require.NoError(t, m.store.Close())
			}
		})
	}
}

func TestMarkerThatAPowerLossSetsBackHidesNoRestore(t *testing.T) {
	t.Parallel()
	for _, isStoppedForBackup := range []bool{false, true} {
		m := newMarkerTest(t, vfs.Default)
		if isStoppedForBackup {
			require.False(t, m.isLostAfterScript(`cp -a "$DATA"/. "$BACKUP"`), "DiskLost after the backup")
		} else {
			m.runScript(`cp -a "$DATA"/. "$BACKUP"`)
		}
		sequence := m.store.log.last.sequence
		writeRecords(t, m.store, makeRecords(0, 1, false)...)
		m.losePower(sequence)
		require.True(t, m.isLostAfterScript(`cp -a "$BACKUP"/. "$DATA"`), fmt.Sprint("DiskLost with isStoppedForBackup ", isStoppedForBackup))
		require.NoError(t, m.store.Close())
	}
}

func TestCopyOverARunningStoreIsARestore(t *testing.T) {
	t.Parallel()
	m := newMarkerTest(t, vfs.Default)
	m.runScript(`cp -a "$DATA"/. "$BACKUP"`)
	writeRecords(t, m.store, makeRecords(0, 1, false)...)
	m.runScript(`cp -a "$BACKUP"/. "$DATA"`)
	require.True(t, m.isLostAfterScript(""), "DiskLost")
	require.NoError(t, m.store.Close())
}

// A file system that is cut off without a reboot can lose the exchanges too.
func TestEarlierMarkerIsNoRestore(t *testing.T) {
	t.Parallel()
	m := newMarkerTest(t, vfs.Default)
	sequence := m.store.log.last.sequence
	for index := range 5 {
		writeRecords(t, m.store, makeRecords(index, index+1, false)...)
	}
	m.losePower(sequence)
	require.False(t, m.isLostAfterScript(""), "DiskLost")
	require.NoError(t, m.store.Close())
}

// Earlier releases have no marker, and earlier builds of this format have a file.
func TestWithoutAMarkerTheTimesOfTheLogDecide(t *testing.T) {
	t.Parallel()
	for script, isLost := range map[string]bool{"": false, `touch "$DATA"/LAST_WRITE`: false, `cp -a "$BACKUP"/log "$DATA"`: true,
		`chmod 600 "$DATA"/log/*`: true, // This leaves the same files as a copy of the current log.
	} {
		m := newMarkerTest(t, vfs.Default)
		m.runScript(`cp -a "$DATA"/. "$BACKUP"`)
		writeRecords(t, m.store, makeRecords(0, 1, false)...)
		require.Equal(t, isLost, m.isLostAfterScript(`rm -r "$DATA"/LAST_WRITE; `+script), "DiskLost after "+script)
		require.NoError(t, m.store.Write(&decision.Batch{LostBefore: testEpoch}))
		require.False(t, m.isLostAfterScript(recursiveChown), "DiskLost with the new marker")
		require.NoError(t, m.store.Close())
	}
}

func TestMarkerThatCannotBeReplacedHidesNoRestore(t *testing.T) {
	t.Parallel()
	for script, isLost := range map[string]bool{`cp -a "$BACKUP"/. "$DATA"`: true, `cp -r "$BACKUP"/log "$DATA"`: true, recursiveChown: false} {
		var isFull atomic.Bool
		m := newMarkerTest(t, injectFault(vfs.Default, func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpMkdirAll && strings.Contains(operation.Path, draftMarkerName) && isFull.Load() {
				return syscall.ENOSPC
			}
			return nil
		}))
		isFull.Store(true)
		require.False(t, m.isLostAfterScript(`cp -a "$DATA"/. "$BACKUP"`), "DiskLost on the full disk")
		writeRecords(t, m.store, makeRecords(0, 1, false)...)
		writeRecords(t, m.store, makeRecords(1, 2, false)...)
		require.Equal(t, isLost, m.isLostAfterScript(script), "DiskLost after "+script)
		require.NoError(t, m.store.Close())
	}
}

func TestMarkerOfAnotherUserStopsNoWrite(t *testing.T) {
	t.Parallel()
	var isForeign atomic.Bool
	m := newMarkerTest(t, injectFault(vfs.Default, func(operation errorfs.Op) error {
		isRemoval := operation.Kind == errorfs.OpRemove || operation.Kind == errorfs.OpRemoveAll
		if isRemoval && isForeign.Load() && slices.Contains(strings.Split(operation.Path, "/"), markerName) {
			return syscall.EACCES
		}
		return nil
	}))
	isForeign.Store(true)
	previous := m.store.marker.current.inodeDigest
	require.False(t, m.isLostAfterScript(""), "DiskLost")
	writeRecords(t, m.store, makeRecords(0, 1, false)...)
	require.True(t, m.store.marker.current.inodeDigest != previous, "the marker is new")
	require.NoError(t, m.store.Close())
}

func TestMarkerThatIsDeletedInUseIsReplaced(t *testing.T) {
	t.Parallel()
	m := newMarkerTest(t, vfs.Default)
	m.runScript(`cp -a "$DATA"/. "$BACKUP"; rm -r "$DATA"/LAST_WRITE`)
	writeRecords(t, m.store, makeRecords(0, 1, false)...)
	require.True(t, m.isLostAfterScript(`cp -r "$BACKUP"/log "$DATA"`), "DiskLost")
	require.NoError(t, m.store.Close())
}

// overlayfs can give a directory another inode number, so the counter must follow from the birth times alone.
func TestMarkerIsOrderedByDistinctBirthTimes(t *testing.T) {
	t.Parallel()
	m := newMarkerTest(t, vfs.Default)
	birthTimes := make([]time.Time, markerSlotCount)
	for slot, rank := range m.store.marker.current.ranks {
		var err error
		birthTimes[rank], err = readBirthTime(m.store.marker.current.getSlotPath(slot))
		require.NoError(t, err)
	}
	digest := sha256.New()
	for rank, birthTime := range birthTimes {
		require.True(t, rank == 0 || birthTime.After(birthTimes[rank-1]), fmt.Sprint("rank ", rank, " is born after the previous one"))
		fmt.Fprintln(digest, birthTime.UnixNano())
	}
	require.Equal(t, binary.LittleEndian.Uint64(digest.Sum(nil)), m.store.marker.current.inodeDigest, "inodeDigest")
	require.NoError(t, m.store.Close())
}

func TestWritesCreateAndRemoveNoName(t *testing.T) {
	t.Parallel()
	var changeCount atomic.Int64
	m := newMarkerTest(t, injectFault(vfs.Default, func(operation errorfs.Op) error {
		isChange := slices.Contains([]errorfs.OpKind{errorfs.OpCreate, errorfs.OpMkdirAll, errorfs.OpRename, errorfs.OpRemove, errorfs.OpRemoveAll}, operation.Kind)
		if isChange && !strings.Contains(operation.Path, "/"+archiveName+"/") {
			changeCount.Add(1)
		}
		return nil
	}))
	changeCount.Store(0)
	for index := range 100 { // This includes a checkpoint.
		writeRecords(t, m.store, makeRecords(index, index+1, false)...)
	}
	require.Zero(t, changeCount.Load(), "count of operations that change names")
	require.Zero(t, m.store.marker.current.getLag(m.store.log.last.sequence), "lag of the marker")
	require.NoError(t, m.store.Close())
}

func TestBuildWithoutTheMarkerCannotReadAChange(t *testing.T) {
	const highestEarlierFlags = flagCrashFreeSince | uint64(decision.DrainCleared)<<1 | flagLostBefore
	encoded := (&change{}).appendChange(nil)
	require.True(t, uint64(encoded[0]) > highestEarlierFlags, "the flags exceed that build's limit")
}
