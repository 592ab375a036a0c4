package runner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

func TestLossShareIncludesTheDatagramsOfOtherHosts(t *testing.T) {
	traffic := &history.Traffic{Datagrams: 10, Drops: map[string]uint64{"loss": 15, "queue": 5}}
	require.InDelta(t, 0.2, computeLossShare(traffic, 80), 1e-9)
}
