package daemon

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
)

func TestAlertRulesPassTheirTests(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	promtool, err := exec.LookPath("promtool")
	if err != nil {
		t.Skip(err)
	}
	if output, err := exec.CommandContext(t.Context(), promtool, "test", "rules", "../../../deploy/alerts_test.yaml").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

func TestEveryAlertIsTestedAndExplained(t *testing.T) {
	rules, err := os.ReadFile("../../../deploy/alerts.yaml")
	require.NoError(t, err)
	for _, path := range []string{"../../../deploy/alerts_test.yaml", "../../../docs/operating/alarms.md"} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(string(rules), -1) {
			require.True(t, strings.Contains(string(content), match[1]), match[1]+" is in "+path)
		}
	}
}
