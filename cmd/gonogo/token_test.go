package main

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/server/access"
)

func TestTokenCommandsChangeTheStationThatTheEnvironmentNames(t *testing.T) {
	directory := t.TempDir()
	_, path := writeLoneStation(t, directory)
	t.Setenv("GONOGO_CONFIG", path)
	requireCommand(t, 0, "Reload", "token", "create", "night shift", "--scopes", "operate")
	requireCommand(t, 0, "Reload", "token", "create", "prometheus", "--scopes", "observe")
	requireCommand(t, 0, "Reload", "token", "revoke", "night shift")
	require.False(t, strings.Contains(requireCommand(t, 0, "prometheus", "token", "list"), "night"), "the revoked token is listed")
	tokens, err := access.ReadFile(filepath.Join(directory, "tokens.yaml"))
	require.NoError(t, err)
	require.Equal(t, 1, len(tokens), "token count")
}
