package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

type exitCodeSevenError struct{ error }

func (exitCodeSevenError) ExitCode() int { return 7 }

func TestRootExitCodes(t *testing.T) {
	for _, args := range [][]string{{"unknown"}, {"fleet", "unknown"}, {"keygen"}, {"version", "--unknown"}, {"fleet", "build", "list.csv"}} {
		requireCommand(t, exitCodeUsage, "--help", args...)
	}
	requireCommand(t, exitCodeFailure, "no such file", "fleet", "check", "missing")
	requireCommand(t, 0, "wire version 5", "version")
	root := newRootCommand()
	root.AddCommand(&cobra.Command{Use: "fail", RunE: func(*cobra.Command, []string) error {
		return fmt.Errorf("first\n%w", exitCodeSevenError{os.ErrClosed})
	}})
	requireRootCommand(t, root, 7, "gonogo: first; file already closed\n", "fail")
}

func TestFleetSetup(t *testing.T) {
	examplePath, err := filepath.Abs("../../examples/stations.csv")
	if err != nil {
		t.Fatal(err)
	}
	t.Chdir(t.TempDir())
	expectExit := func(code int, text, commandLine string) string {
		t.Helper()
		return requireCommand(t, code, text, strings.Fields(commandLine)...)
	}
	requireCommand(t, 0, "stations 7", "fleet", "build", examplePath, "--out", "fleet.csv")
	publicKey := expectExit(0, "", "keygen a.key")
	expectExit(1, "never overwritten", "keygen a.key")
	expectExit(0, publicKey, "keygen --show a.key")
	expectExit(1, "but the fleet lists", "fleet check fleet.csv --station alder --key a.key")
	if err := os.WriteFile("list.csv", []byte("name,address,public_key\nalder,127.0.0.1:1,"+publicKey), 0o600); err != nil {
		t.Fatal(err)
	}
	expectExit(1, "refusing to overwrite", "fleet build list.csv --out a.key")
	expectExit(0, "re-keyed alder (ID 1)", "fleet build list.csv --out fleet.csv --confirm-removals 6")
	expectExit(0, "is valid", "fleet check fleet.csv --station alder --key a.key")
}

// writeStationList gives each "name,address" in rows a distinct public key, and returns the list's path.
func writeStationList(t *testing.T, rows ...string) string {
	t.Helper()
	list := "name,address,public_key\n"
	for index, row := range rows {
		list += fmt.Sprintf("%s,%064x\n", row, index+1)
	}
	path := filepath.Join(t.TempDir(), "list.csv")
	require.NoError(t, os.WriteFile(path, []byte(list), 0o600))
	return path
}

func TestFleetBuildRefusesAFilteredListAndUndoesARemoval(t *testing.T) {
	var rows []string
	for index := range 100 {
		rows = append(rows, fmt.Sprintf("s%d,192.0.2.1:%[1]d", index+1))
	}
	fleetFile := filepath.Join(t.TempDir(), "fleet.csv")
	build := func(exitCode int, expected, list string, flags ...string) {
		t.Helper()
		requireCommand(t, exitCode, expected, append([]string{"fleet", "build", list, "--out", fleetFile}, flags...)...)
	}
	build(0, "serial 1", writeStationList(t, rows...))
	original, err := fleet.Load(fleetFile)
	require.NoError(t, err)
	filtered := writeStationList(t, rows[:4]...)
	build(exitCodeFailure, "would remove s5 (ID 5)", filtered)
	build(exitCodeFailure, "--confirm-removals 96", filtered, "--confirm-removals", "3")
	build(0, "removed s96 (ID 96)", writeStationList(t, rows[:95]...))
	build(0, "serial 3", filtered, "--confirm-removals", "91")

	backups, err := filepath.Glob(fleetFile + ".backups/*")
	require.NoError(t, err)
	require.Len(t, backups, 2)
	build(0, "restored s100 (ID 100)", backups[0])
	restored, err := fleet.Load(fleetFile)
	require.NoError(t, err)
	require.Equal(t, original.Stations(), restored.Stations())
}

func TestFleetBuildPrintsEveryErrorOnItsOwnLine(t *testing.T) {
	list := writeStationList(t, "Mill Lane,nowhere", "Dam (Lower),192.0.2.1:1", "Mill Lane,192.0.2.1:1")
	output := requireCommand(t, exitCodeFailure, "3 errors", "fleet", "build", list, "--out", list+".fleet")
	require.Equal(t, 3, strings.Count("\n"+output, "\n"+list+": line "), "lines that name a row")
	requireCommand(t, exitCodeFailure, "no such file", "fleet", "check", list+".fleet")
}

func TestFleetCheckFindsStationsThatCannotReachEachOther(t *testing.T) {
	for _, test := range []struct {
		address, expected       string
		exitCode, dualStackCode int
	}{
		{"192.0.2.2:1", "stations 2", 0, 0},
		{"[::ffff:192.0.2.2]:1", "stations 2", 0, 0},
		{"[2001:db8::2]:1", "IPv4 addresses (a) and those with IPv6 addresses (b) have no address family in common", 1, 0},
		{"127.0.0.1:1", "loopback addresses (b)", 1, 1},
	} {
		list := writeStationList(t, "a,192.0.2.1:1", "b,"+test.address)
		requireCommand(t, 0, test.expected, "fleet", "build", list, "--out", list+".fleet")
		requireCommand(t, test.exitCode, test.expected, "fleet", "check", list+".fleet")
		requireCommand(t, test.dualStackCode, "", "fleet", "check", list+".fleet", "--dual-stack")
	}
}

func TestFleetBuildRefusesTowersThatDifferOnlyInLetterCase(t *testing.T) {
	for tower, exitCode := range map[string]int{"north": 0, "North": exitCodeFailure} {
		list := filepath.Join(t.TempDir(), "list.csv")
		require.NoError(t, os.WriteFile(list, fmt.Appendf(nil, "name,address,public_key,tower\na,192.0.2.1:1,%064x,north\nb,192.0.2.2:1,%064x,%s\n", 1, 2, tower), 0o600))
		expected := map[int]string{0: "towers 1", exitCodeFailure: `line 3: tower "North" differs from "north" only in letter case`}[exitCode]
		requireCommand(t, exitCode, expected, "fleet", "build", list, "--out", list+".fleet")
	}
}
