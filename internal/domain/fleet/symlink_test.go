package fleet

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSaveRefusesADanglingSymbolicLink(t *testing.T) {
	link := filepath.Join(t.TempDir(), "fleet")
	require.NoError(t, os.Symlink("absent", link))
	require.ErrorIs(t, Save(link, &Fleet{}), fs.ErrNotExist, "Save")
	target, err := os.Readlink(link)
	require.NoError(t, err)
	require.Equal(t, "absent", target, "target of the link")
}
