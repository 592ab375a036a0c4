package durable

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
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
		require.Equal(t, []any{1, expectedContent, expectedMode}, []any{len(entries), string(content), info.Mode()}, "entry count, content and mode")
	}
	require.NoError(t, CreateFile(path, []byte("first"), 0o600))
	require.ErrorIs(t, CreateFile(path, []byte("second"), 0o644), fs.ErrExist, "the second CreateFile")
	requireOnlyFile("first", 0o600)
	require.NoError(t, ReplaceFile(path, []byte("third"), 0o644))
	requireOnlyFile("third", 0o644)
}
