package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestLinksOfAFirstAttemptTakeAtMostTwoBits(t *testing.T) {
	for scope, expectedBits := range map[decision.KeyScope]int{decision.KeyScopeInitiator: 1, decision.KeyScopeCentres: 2} {
		var w bitWriter
		for range 8 {
			writeLinks(&w, &decision.Spec{KeyScope: scope})
		}
		require.Equal(t, expectedBits, len(w.finish()), "bytes for 8 specs")
	}
}
