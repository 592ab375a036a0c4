package engine_test

import (
	"fmt"
	"testing"

	"github.com/pelham-grid/gonogo/internal/require"
)

func TestKnownIssuePausedTowerWithHundredsOfDecisionsExecutesLate(t *testing.T) {
	var violation error
	if lateCount := countLateExecutionsAfterTowerPause(t, 400); lateCount > 0 {
		violation = fmt.Errorf("%d executions were after their windows, expected 0", lateCount)
	}
	require.KnownIssue(t, violation)
}
