package access

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnquotedNumericNameKeepsItsDigits(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens.yaml")
	require.NoError(t, os.WriteFile(path, []byte("- {name: 0123, scopes: [operate], sha256: "+computeDigest("secret")+"}\n"), 0o600))
	tokens, err := ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "0123", tokens[0].Name, "name")
}
