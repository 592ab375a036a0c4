package store

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sys/unix"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
)

const recursiveChown = `chown -R "$(id -u):$(id -g)" "$DATA"`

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

func TestRecursiveChownIsNoRestore(t *testing.T) {
	m := newMarkerTest(t, vfs.Default)
	for index, script := range []string{recursiveChown, `chmod -R g+rX "$DATA"`, recursiveChown} {
		require.Equal(t, "DiskLost after "+script, m.isLostAfterScript(script), false)
		require.Equal(t, "DiskLost after a start with no write", m.isLostAfterScript(script), false)
		writeRecords(t, m.store, makeRecords(index, index+1, false)...)
	}
	require.NoError(t, m.store.Close())
}

func TestCopyOverTheSameFilesIsARestore(t *testing.T) {
	for _, script := range []string{
		`cp -a "$BACKUP"/. "$DATA"`,
		`cp -r "$BACKUP"/. "$DATA"`,
		`cp -a "$BACKUP"/IDENTITY "$BACKUP"/log "$DATA"`,
		`cp -a "$BACKUP"/log "$BACKUP"/archive "$DATA"`,
		`cp -r "$BACKUP"/log "$DATA"`,
		`cp -a "$BACKUP"/log "$BACKUP"/LAST_WRITE "$DATA"`,
		`rm "$DATA"/LAST_WRITE; cp -a "$BACKUP"/. "$DATA"`,
	} {
		// Two writes can return to the backup's inode number.
		for writeCount := 1; writeCount <= 4; writeCount++ {
			suffix := map[bool]string{true: "; " + recursiveChown}[writeCount > 2]
			m := newMarkerTest(t, vfs.Default)
			m.runScript(`cp -a "$DATA"/. "$BACKUP"`)
			for index := range writeCount {
				writeRecords(t, m.store, makeRecords(index, index+1, false)...)
			}
			require.Equal(t, fmt.Sprint("DiskLost after ", writeCount, " writes and ", script, suffix), m.isLostAfterScript(script+suffix), true)
			require.NoError(t, m.store.Close())
		}
	}
}

func TestCopyOfTheLogAloneIsARestoreAfterAReboot(t *testing.T) {
	m := newMarkerTest(t, vfs.Default)
	m.runScript(`cp -a "$DATA"/. "$BACKUP"`)
	writeRecords(t, m.store, makeRecords(0, 1, false)...)
	m.options.bootID = []byte("next boot")
	require.Equal(t, "DiskLost", m.isLostAfterScript(`cp -a "$BACKUP"/log "$DATA"`), true)
	require.NoError(t, m.store.Close())
}

// A file system that is cut off without a reboot can lose the markers, which are not synced.
func TestEarlierMarkerIsNoRestore(t *testing.T) {
	m := newMarkerTest(t, vfs.Default)
	m.runScript(`ln "$DATA"/LAST_WRITE "$DATA"/earlier`)
	for index := range 5 {
		writeRecords(t, m.store, makeRecords(index, index+1, false)...)
	}
	require.Equal(t, "DiskLost", m.isLostAfterScript(`mv "$DATA"/earlier "$DATA"/LAST_WRITE`), false)
	require.NoError(t, m.store.Close())
}

func TestMarkerThatCannotBeReplacedHidesNoRestore(t *testing.T) {
	var isFull bool
	m := newMarkerTest(t, injectFault(vfs.Default, func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && vfs.Default.PathBase(operation.Path) == draftMarkerName && isFull {
			return syscall.ENOSPC
		}
		return nil
	}))
	m.runScript(`cp -a "$DATA"/. "$BACKUP"`)
	isFull = true
	writeRecords(t, m.store, makeRecords(0, 1, false)...)
	require.Equal(t, "DiskLost", m.isLostAfterScript(`cp -a "$BACKUP"/. "$DATA"`), true)
	require.NoError(t, m.store.Close())
}

func TestBuildWithoutTheMarkerCannotReadAChange(t *testing.T) {
	const highestEarlierFlags = flagCrashFreeSince | uint64(decision.DrainCleared)<<1 | flagLostBefore
	encoded := (&change{}).appendChange(nil)
	require.Equal(t, "the flags exceed that build's limit", uint64(encoded[0]) > highestEarlierFlags, true)
}
