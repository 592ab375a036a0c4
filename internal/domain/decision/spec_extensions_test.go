package decision

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/codec"
)

func TestOnlyAValidMaxSkewIsKnown(t *testing.T) {
	spec := Spec{CutoffSpan: time.Second}
	spec.SetMaxSkew(time.Millisecond - 1)
	require.Empty(t, spec.Extensions, "extensions with the default")
	spec.SetMaxSkew(MaxSkewLimit)
	require.Equal(t, MaxSkewLimit, spec.GetMaxSkew())
	require.False(t, spec.HasUnknownExtension())

	withValue := func(value ...byte) Spec {
		return Spec{CutoffSpan: time.Second, Extensions: codec.Fields("").With(tagMaxSkew, value)}
	}
	for name, unknown := range map[string]Spec{
		"fixed execution": {Extensions: spec.Extensions}, "empty": withValue(), "zero": withValue(0), "2001 ms": withValue(0xd1, 0x0f),
		"truncated": withValue(0x80), "a further byte": withValue(1, 1),
	} {
		require.Zero(t, unknown.GetMaxSkew(), name)
		require.True(t, unknown.HasUnknownExtension(), name)
	}
}
