package linkstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
)

func TestFewSamplesOfTheOwnClassDoNotHideTheJitterOfAnother(t *testing.T) {
	c := newCluster(t)
	relay, secondaryRelay := c.cells[0][0], c.cells[0][1]
	var stations []fleet.Station
	for _, s := range c.stations {
		station := *s.self
		relay.ensurePeer(station.ID).delay.usual = moments{variance: 0.05, weight: 16}
		if s != relay && s != secondaryRelay {
			station.Link.Class, relay.ensurePeer(station.ID).delay.usual.variance = "other", 0.023
		}
		stations = append(stations, station)
	}
	f, err := fleet.New(stations)
	require.NoError(t, err)
	relay.config.Transport.SetFleet(relay.self, f, nil)
	relay.conditions.Placement = placement.Get(f)
	if deviation := relay.measureClasses()[1].Deviation.Seconds(); deviation < 0.066 {
		t.Errorf("the deviation of the other class is %g s, expected at least the true 0.066 s", deviation)
	}
}
