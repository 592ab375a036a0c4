package main

import (
	"bufio"
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/fleet/fleettest"
)

func TestSignChangesSignersOnlyWithOneOfTheirKeys(t *testing.T) {
	directory := t.TempDir()
	files := fleettest.Create(t, directory, "alder", "birch")
	path, firstKey, secondKey := files.FleetFile, filepath.Join(directory, "first.key"), filepath.Join(directory, "second.key")
	first := strings.TrimSpace(requireCommand(t, 0, "", "keygen", "--signing", firstKey))
	second := strings.TrimSpace(requireCommand(t, 0, "", "keygen", "--signing", secondKey))
	requireCommand(t, 0, first, "keygen", "--signing", "--show", firstKey)
	requireCommand(t, exitCodeFailure, "keygen --signing", "fleet", "sign", path, "--key", files.KeyFiles[0])
	requireCommand(t, 0, "add a spare", "fleet", "sign", path, "--key", firstKey)
	requireCommand(t, 0, "signer "+first, "fleet", "check", path)
	requireCommand(t, exitCodeFailure, "sign with one of those", "fleet", "sign", path, "--key", secondKey)
	requireCommand(t, exitCodeFailure, "sign with another signer's key", "fleet", "sign", path, "--key", firstKey, "--remove-signer", first)
	requireCommand(t, exitCodeFailure, "none of the file's signers", "fleet", "sign", path, "--key", firstKey, "--remove-signer", second)
	requireCommand(t, exitCodeFailure, "--add-signer has 3 characters", "fleet", "sign", path, "--key", firstKey, "--add-signer", "abc")
	spare := strings.TrimSpace(requireCommand(t, 0, "", "keygen", "--signing", filepath.Join(directory, "spare.key")))
	requireCommand(t, 0, "added signer "+spare, "fleet", "sign", path, "--key", firstKey, "--add-signer", spare)
	requireCommand(t, exitCodeFailure, "needs --add-signer", "fleet", "sign", path, "--key", firstKey, "--remove-signer", spare)
	requireCommand(t, 0, "removed signer "+first, "fleet", "sign", path, "--key", secondKey, "--all-signers-lost")

	signed, err := fleet.Load(path)
	require.NoError(t, err)
	for text, isTrusted := range map[string]bool{first: false, second: true} {
		signer, err := fleet.ParseSigner(text)
		require.NoError(t, err)
		require.Equal(t, isTrusted, signed.GetSignedFile().Verify([]fleet.Signer{signer}) == nil)
	}
	require.NoError(t, os.WriteFile(path, bytes.Replace(signed.GetSignedFile().Encode(), []byte("alder"), []byte("elder"), 1), 0o644))
	requireCommand(t, exitCodeFailure, "has changed since it was signed", "fleet", "check", path)
}

func TestRemovalsNeedAYesOrTheirExactCount(t *testing.T) {
	for _, test := range []struct {
		input                        string
		removalCount, confirmedCount int
		isConfirmed                  bool
	}{{"", 0, 0, true}, {"", 2, 2, true}, {"Yes\r\n", 2, 0, true}, {"", 2, 0, false}, {"no\n", 2, 0, false}, {"yes\n", 2, 1, false}} {
		err := confirmChanges(new(bytes.Buffer), bufio.NewReader(strings.NewReader(test.input)), "removals", test.removalCount, test.confirmedCount)
		require.Equal(t, test.isConfirmed, err == nil, "%+v: %v", test, err)
	}
}
