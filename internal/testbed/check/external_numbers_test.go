package check

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHostIndexesAreDecimal(t *testing.T) {
	path := filepath.Join(t.TempDir(), "faults.yaml")
	require.NoError(t, os.WriteFile(path, []byte("- {kind: pause, hosts: [09, 010], at: 1799500000.25, for: 1s}\n"), 0o600))
	faults, err := ReadHostFaults(path)
	require.NoError(t, err)
	require.Equal(t, []any{[]int{9, 10}, "1799500000.25"}, []any{faults[0].Hosts, faults[0].At}, "hosts and at")
}
