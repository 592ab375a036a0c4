package decision

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/codec"
)

func TestMergeKeepsEveryResolutionInAnyOrder(t *testing.T) {
	at := time.UnixMilli(1e12).UTC()
	expected := []Resolution{{By: "c", At: at.Add(time.Second), Switched: 2}, {By: "a", At: at}, {By: "a", At: at, Failed: 1}, {By: "b", At: at}}
	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		var merged *Resolution
		for _, index := range append(random.Perm(len(expected)), random.IntN(len(expected))) {
			merged = MergeResolutions(merged, &expected[index])
		}
		require.Equal(t, expected, merged.ListAll(), "resolutions")
		require.True(t, MergeResolutions(merged, merged.Next) == merged, "identity after a repetition")
	}
}

func TestResolutionAsSwitchedSurvivesTheLimitAndTheEncoding(t *testing.T) {
	var merged *Resolution
	for index := range int64(MaxResolutions) {
		merged = MergeResolutions(merged, &Resolution{At: time.UnixMilli(index).UTC(), KnownFailed: 1, KnownSwitched: 2, KnownReportedFailed: 3, KnownMissed: 4, KnownConflicting: 5})
	}
	merged = MergeResolutions(merged, &Resolution{At: time.UnixMilli(1e12).UTC(), Switched: 1})
	var encoder codec.Coder
	merged.Code(&encoder)
	decoder, decoded := codec.NewDecoder(encoder.Output), new(Resolution)
	decoded.Code(decoder)
	require.NoError(t, decoder.Finish())
	require.Equal(t, merged, decoded, "decoded list")
	require.True(t, decoded.HasSwitched(), "HasSwitched")
}
