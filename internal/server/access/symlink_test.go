package access

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUpdateChangesTheTargetOfASymbolicLink(t *testing.T) {
	target, link := filepath.Join(t.TempDir(), "shared.yaml"), filepath.Join(t.TempDir(), "tokens.yaml")
	token, _, err := GenerateToken("operator", []Scope{"operate"})
	addToken := func([]Token) ([]Token, error) { return []Token{token}, nil }
	require.NoError(t, errors.Join(err, UpdateFile(target, addToken), os.Symlink(target, link)))

	require.NoError(t, UpdateFile(link, func([]Token) ([]Token, error) { return nil, nil }))
	remaining, err := ReadFile(target)
	require.NoError(t, err)
	require.Zero(t, len(remaining), "token count of the target")

	require.NoError(t, os.Remove(target))
	require.ErrorContains(t, UpdateFile(link, addToken), "symbolic link")
}
