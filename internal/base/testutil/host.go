package testutil

import (
	"os"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// CreateMemoryDirectory returns a directory in /dev/shm or, if that is not writable, t.TempDir. On a disk that other tests share,
// a sync can take longer than a station has planned for, and the station then rightly refuses or votes no.
func CreateMemoryDirectory(t testing.TB) string {
	t.Helper()
	directory, err := os.MkdirTemp("/dev/shm", "gonogo-test-*")
	if err != nil {
		return t.TempDir()
	}
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return directory
}

// RunAtLowPriority is the TestMain of a package whose tests compute for minutes and never read the real clock.
// go test runs it beside packages that run stations in real time, which must not wait for a processor.
func RunAtLowPriority(m *testing.M) {
	const lowestPriority = 19
	// Linux has a priority for each thread, and a new thread inherits it. After an error the priority stays.
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = syscall.Setpriority(syscall.PRIO_PROCESS, id, lowestPriority)
		}
	}
	m.Run()
}
