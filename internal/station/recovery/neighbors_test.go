package recovery

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

func TestCatchUpMovesToNewNeighbors(t *testing.T) {
	c := newTestCluster(t, 4, 1)
	s := c.stations[0]
	s.isDark = true
	s.startOnLostDisk()
	s.reconciler.SetNeighbors(c.getNow(), []fleet.StationID{4})
	s.advance()
	c.runFor(time.Second)
	for index, sent := range c.sent {
		if expected := fleet.StationID(min(index+2, 4)); sent.to != expected {
			t.Errorf("request %d went to station %d, expected %d", index, sent.to, expected)
		}
	}
	if len(c.sent) < 3 {
		t.Errorf("%d requests, expected one to each old neighbor and one to the new", len(c.sent))
	}
}
