package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

type repairedDisk struct {
	decision.Archive
	droppedUntil time.Time
}

func (d repairedDisk) GetDroppedUntil() time.Time { return d.droppedUntil }

func TestStationThatDroppedABlockAsksTheMembersForAKey(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	s, other := c.stations[0], c.stations[1]
	spec := c.saveKeyedDecision(k+1, s, other)
	c.runFor(48 * time.Hour)
	s.disk = newTestDisk()
	s.start()
	s.reconciler.config.Archive = repairedDisk{s.disk, spec.ExecuteAt()}
	other.isDark = true
	_, err := s.findRepeat(testKey, spec.Members)
	require.Equal(t, decision.CodeTimeout, decision.GetErrorCode(err), "error code while the other member is silent")
	other.isDark = false
	c.runFor(time.Minute)
	s.assertRepeat(testKey, spec.Members, spec.ID)
	s.assertRepeat("another key", spec.Members, decision.ID{})
}
