package main

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/pelham-grid/gonogo/internal/require"
	"github.com/pelham-grid/gonogo/internal/server/access"
)

func TestTokenCommandsChangeTheStationThatTheEnvironmentNames(t *testing.T) {
	directory := t.TempDir()
	_, path := writeLoneStation(t, directory)
	t.Setenv("GONOGO_CONFIG", path)
	requireCommand(t, 0, "Reload", "token", "create", "night shift", "--scopes", "operate")
	requireCommand(t, 0, "Reload", "token", "create", "prometheus", "--scopes", "observe")
	requireCommand(t, 0, "Reload", "token", "revoke", "night shift")
	require.Equal(t, "the revoked token is listed", strings.Contains(requireCommand(t, 0, "prometheus", "token", "list"), "night"), false)
	tokens, err := access.ReadFile(filepath.Join(directory, "tokens.yaml"))
	require.NoError(t, err)
	require.Equal(t, "token count", len(tokens), 1)
}
