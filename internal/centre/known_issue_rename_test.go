package centre

import (
	"fmt"
	"testing"

	"github.com/pelham-grid/gonogo/internal/require"
)

func TestKnownIssueCentreThatMissesFleetChangesShowsCurrentNames(t *testing.T) {
	t.Parallel()
	for steps, expected := range map[string]string{"SS": "21", "USu": "122"} {
		var violation error
		if actual := runFleetChanges(t, steps); actual != expected {
			violation = fmt.Errorf("the names after the steps %s are %s, expected %s", steps, actual, expected)
		}
		require.KnownIssue(t, violation)
	}
}
