// Package testdir creates directories for tests.
package testdir

import (
	"os"
	"testing"
)

// CreateInMemory returns a directory in /dev/shm or, if that is not writable, t.TempDir. On a disk that other tests share,
// a write of state.json can take longer than planned, and the controller then rightly cancels.
func CreateInMemory(t *testing.T) string {
	t.Helper()
	directory, err := os.MkdirTemp("/dev/shm", "gonogo-test-*")
	if err != nil {
		return t.TempDir()
	}
	t.Cleanup(func() {
		if err := os.RemoveAll(directory); err != nil {
			t.Error(err)
		}
	})
	return directory
}
