package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// A station that has lost its disk may get the spec from a centre, and needs its max_skew.
func TestSpecKeepsItsExtensionsAtACentre(t *testing.T) {
	for _, lineage := range []decision.Lineage{{}, testSpec.Lineage} {
		var decoded decision.Spec
		spec := testSpec
		spec.Lineage = lineage
		spec.SetMaxSkew(time.Second)
		decoder := codec.NewDecoder(codec.Encode(func(c *codec.Coder) { CodeSpec(c, &spec, testID) }))
		CodeSpec(decoder, &decoded, testID)
		require.NoError(t, decoder.Finish())
		require.Equal(t, spec, decoded)
	}
}
