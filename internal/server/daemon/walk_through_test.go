package daemon

import (
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/fleet/fleettest"
)

func TestCurlWalkThrough(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, program := range []string{"bash", "curl", "jq"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
	page, err := os.ReadFile("../../../docs/integrating/integration.md")
	require.NoError(t, err)
	script := "set -eo pipefail\n"
	for _, block := range regexp.MustCompile("(?s)```bash\n(.*?)```").FindAllSubmatch(page, -1) {
		script += string(block[1])
	}
	configs, declared := createFleet(t, 2)
	for index, name := range []string{"north", "east"} {
		configs[index].Station, declared[index].Name = name, name
	}
	fleettest.Save(t, configs[0].FleetFile, declared)
	stations := startReadyStations(t, configs)
	shell := exec.CommandContext(t.Context(), "bash", "-c", script)
	shell.Dir = t.TempDir()
	shell.Env = append(os.Environ(), "NORTH_API="+stations[0].apiAddress.String(), "NORTH_TOKEN_FILE="+configs[0].GetTokenFile(),
		"EAST_API="+stations[1].apiAddress.String(), "EAST_TOKEN_FILE="+configs[1].GetTokenFile())
	output, err := shell.CombinedOutput()
	t.Logf("%s", output)
	require.NoError(t, err)
	expected := regexp.MustCompile(`"predicted_go".*
(curl: .* 429
)*\{"vote":"yes",.*
\{"outcome":"go","split_bound":0.1}
proposed decided execute
completed
resumed: decided
resumed: completed
\d+
\{"station":"north","outcome":"go","result":"switched"}
\{"station":"east","outcome":"go","result":"switched"}
$`)
	if !expected.Match(output) {
		t.Errorf("output does not match:\n%s", expected)
	}
}
