package daemon

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoredDataDirectoryGetsANewDefaultToken(t *testing.T) {
	t.Parallel()
	configs, _ := createFleet(t, 1)
	config := configs[0]
	config.API.TokenFile = ""
	const providedToken = "token-that-an-installer-has-provided"
	require.NoError(t, os.MkdirAll(config.DataDirectory, 0o700))
	require.NoError(t, os.WriteFile(config.GetTokenFile(), []byte(providedToken), 0o600))
	for range 2 {
		station := startStation(t, config)
		require.Equal(t, providedToken, station.token)
		station.stop(t)
	}
	copyDirectory := config.DataDirectory + ".copy"
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(config.DataDirectory)))
	config.DataDirectory = copyDirectory
	require.NoError(t, os.Chmod(config.GetTokenFile(), 0o600))
	require.NotEqual(t, providedToken, startStation(t, config).token)
}
