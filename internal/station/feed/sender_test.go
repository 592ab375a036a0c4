package feed

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
)

func TestOverdueHeartbeatNeedsNoSpareCapacity(t *testing.T) {
	now, station := clock.Now{Wall: testTime}, &Station{config: Config{Self: 1, Random: rand.New(rand.NewPCG(1, 1))}}
	s := newSender(now, station, operatingCentre)
	for _, expected := range []bool{false, true} {
		now.Mono += HeartbeatInterval * 3 / 4
		s.sendReport(now)
		require.Equal(t, expected, station.output[len(station.output)-1].IsUrgent, "IsUrgent")
	}
}
