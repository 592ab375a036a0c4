package fleet

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/pelham-grid/gonogo/internal/require"
)

func TestSaveRefusesADanglingSymbolicLink(t *testing.T) {
	link := filepath.Join(t.TempDir(), "fleet")
	require.NoError(t, os.Symlink("absent", link))
	require.ErrorIs(t, "Save", Save(link, &Fleet{}), fs.ErrNotExist)
	target, err := os.Readlink(link)
	require.NoError(t, err)
	require.Equal(t, "target of the link", target, "absent")
}
