package wire

import (
	"testing"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestLinksOfAFirstAttemptTakeAtMostTwoBits(t *testing.T) {
	for scope, expectedBits := range map[decision.KeyScope]int{decision.KeyScopeInitiator: 1, decision.KeyScopeCentres: 2} {
		var w bitWriter
		for range 8 {
			writeLinks(&w, &decision.Spec{KeyScope: scope})
		}
		require.Equal(t, "bytes for 8 specs", len(w.finish()), expectedBits)
	}
}
