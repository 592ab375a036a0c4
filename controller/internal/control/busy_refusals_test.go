package control

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

const refusingReadTime = 300 * time.Millisecond

// refusingDriver is a device whose latest load fits a window only after requiredReadCount reads.
type refusingDriver struct {
	equipment.Driver
	hasRefusals                  bool
	readCount, requiredReadCount int
}

func (d *refusingDriver) ReadState(context.Context, equipment.Priority, bool) (equipment.State, error) {
	time.Sleep(refusingReadTime)
	d.readCount++
	return equipment.State{Position: "open"}, nil
}

func (d *refusingDriver) EstimateLoad(string) equipment.Load {
	return equipment.Load{Address: "gateway", ReadTime: refusingReadTime}
}

func (d *refusingDriver) EstimateLatestLoad(target string) equipment.Load {
	load := d.EstimateLoad(target)
	if load.HasRefusals = d.hasRefusals; d.readCount < d.requiredReadCount {
		load.ReadTime = 2 * commandBudget
	}
	return load
}

func TestVoteSamplesRefusalsUntilThePlanFitsOrItsTimeEnds(t *testing.T) {
	for name, test := range map[string]struct {
		driver            refusingDriver
		timeToVote        time.Duration
		expectedReadCount int
	}{
		"no refusal":      {refusingDriver{requiredReadCount: 2}, time.Minute, 0},
		"plan fits":       {refusingDriver{hasRefusals: true}, time.Minute, 0},
		"plan fits later": {refusingDriver{hasRefusals: true, requiredReadCount: 2}, time.Minute, 2},
		"plan never fits": {refusingDriver{hasRefusals: true, requiredReadCount: 100}, time.Minute, 3},
		"vote_by is near": {refusingDriver{hasRefusals: true, requiredReadCount: 100}, time.Second, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSubstation(t, "50ms")
			test.driver.Driver = s.switchgear.devices["Q1"].Driver
			s.switchgear.devices["Q1"] = equipment.Device{Driver: &test.driver}
			synctest.Test(t, func(t *testing.T) {
				s.stationClock.Store(&clockSample{scriptedTime, time.Now()})
				decision := client.Decision{ID: "close 1", VoteBy: scriptedTime.Add(test.timeToVote)}
				require.NoError(t, s.sampleRefusals(t.Context(), decision, config.Action{Set: map[string]string{"Q1": "closed"}}))
				require.Equal(t, test.expectedReadCount, test.driver.readCount)
			})
		})
	}
}
