package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestActionStateExtendsTheEncodingOfTheEarlierRelease(t *testing.T) {
	at, earlierEncoding := time.UnixMilli(1_800_000_000_000).UTC(), []byte{5, 0, 1}
	var earlier, decoded ActionState
	require.NoError(t, codec.DecodePrefix(earlierEncoding, earlier.codeFields))
	require.True(t, earlier.Version == 5 && earlier.IsInPosition && !earlier.HasHistory, "%+v", earlier)

	state := earlier
	state.HasHistory, state.Executed, state.CompletedAt, state.CancelledAt = true, decision.GetLowestID(at), at, at.Add(time.Second)
	encoded := codec.Encode(state.codeFields)
	require.Equal(t, earlierEncoding, encoded[:len(earlierEncoding)])
	require.NoError(t, codec.DecodePrefix(encoded, decoded.codeFields))
	require.Equal(t, state, decoded)
}
