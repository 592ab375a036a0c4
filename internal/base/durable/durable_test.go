package durable

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/pelham-grid/gonogo/internal/require"
)

func TestOnlyReplaceFileOverwritesAndNoTemporaryFileRemains(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "file")
	requireOnlyFile := func(expectedContent string, expectedMode fs.FileMode) {
		t.Helper()
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, "entry count, content and mode", []any{len(entries), string(content), info.Mode()}, []any{1, expectedContent, expectedMode})
	}
	require.NoError(t, CreateFile(path, []byte("first"), 0o600))
	require.ErrorIs(t, "the second CreateFile", CreateFile(path, []byte("second"), 0o644), fs.ErrExist)
	requireOnlyFile("first", 0o600)
	require.NoError(t, ReplaceFile(path, []byte("third"), 0o644))
	requireOnlyFile("third", 0o644)
}
