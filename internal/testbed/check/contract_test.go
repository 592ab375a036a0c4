package check_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// relay serves every member, and outsider has no part in the decision.
const relay, outsider = 3, 4

func setRelay(f *fixture) {
	f.header.Relays = [][]int{{relay}, {relay}, {relay}, {relay}, {outsider}}
	f.header.Stations[outsider].Tower = "t01"
}

func addFaultFrom(start time.Duration, fault history.Fault) step {
	return addEntries(history.Entry{Kind: history.KindFault, Time: start, Fault: &fault})
}

func addLoss(loss float64, start, end time.Duration) step {
	return addFaultFrom(start, history.Fault{Kind: history.FaultLoss, End: end, Loss: loss})
}

func addLasting(fault history.Fault) step {
	fault.End = end
	return addFaultFrom(0, fault)
}

func TestPromise2IsJudgedForEachDecision(t *testing.T) {
	setLossy := func(f *fixture) { f.header.Loss = 0.2 }
	setCancelled := editEntries(func(e *history.Entry) { e.View.Reason = decision.ReasonCancelled }, "decided")
	shortenVoteTime := editOpen(func(o *history.Open) { o.VoteTime = 100 * time.Millisecond })
	for name, test := range map[string]struct {
		isBroken bool
		steps    []step
	}{
		"killed outsider":              {true, []step{addFaultAt(outsider, history.FaultKill, 0)}},
		"wrong clock at an outsider":   {true, []step{addFaultAt(outsider, history.FaultClockSkew, 0)}},
		"killed relay":                 {false, []step{addFaultAt(relay, history.FaultKill, 0)}},
		"relay killed after the NO-GO": {true, []step{addFaultAt(relay, history.FaultKill, deadline)}},
		"another tower is dark":        {true, []step{addLasting(history.Fault{Kind: history.FaultTowerOutage, Towers: []string{"t01"}})}},
		"own tower is slow":            {false, []step{addLasting(history.Fault{Kind: history.FaultDelay, Towers: []string{"t00"}})}},
		"outage has just ended":        {true, []step{addFault(history.FaultStationOutage, -9*second, -1)}},
		"member restarted 2 s ago":     {false, []step{addKill(-4*second, history.DiskKeep), addRestart(-2 * second)}},
		"member restarted 3 s ago":     {true, []step{addKill(-5*second, history.DiskKeep), addRestart(-3 * second)}},
		"outsider is partitioned":      {true, []step{addFaultAt(outsider, history.FaultPartition, 0)}},
		"relay is partitioned":         {false, []step{addFaultAt(relay, history.FaultPartition, 0)}},
		"cut to an outsider":           {true, []step{addLasting(history.Fault{Kind: history.FaultLinkCut, Stations: []int{target, outsider}})}},
		"cut from the relay":           {false, []step{addLasting(history.Fault{Kind: history.FaultLinkCut, Stations: []int{relay, target}, OneWay: true})}},
		"cut of very few pairs":        {true, []step{addLasting(history.Fault{Kind: history.FaultLinkCut, Share: 1e-9, PairSeed: 1})}},
		"cut of all pairs":             {false, []step{addLasting(history.Fault{Kind: history.FaultLinkCut, Share: 1, PairSeed: 1})}},
		"loss begins":                  {false, []step{addLoss(0.1, 5*second, 6*second)}},
		"loss has ended":               {true, []step{setLossy, addLoss(0, -second, end)}},
		"loss returns":                 {false, []step{setLossy, addLoss(0, -second, 5*second)}},
		"later loss replaces none":     {false, []step{addLoss(0, -2*second, end), addLoss(0.1, -second, end)}},
		"none replaces earlier loss":   {true, []step{addLoss(0.1, -2*second, end), addLoss(0, -second, end)}},
		"drain cancels":                {false, []step{addFault(history.FaultDrain, second, 2*second), setCancelled}},
		"cancelled for no cause":       {true, []step{setCancelled}},
		"timely YES refused":           {true, []step{setReal, shortenVoteTime, refuseYes}},
		"YES delayed past vote_time":   {false, []step{setReal, shortenVoteTime, refuseYes, moveEntry("voted", 210*time.Millisecond)}},
	} {
		t.Run(name, func(t *testing.T) {
			result := checkSteps(t, append([]step{addAllNoGo, setLossless, setRelay}, test.steps...)...)
			require.Equal(t, test.isBroken, result.ViolationsByRule[check.RuleNotGoWithoutLoss] > 0, "a violation of promise 2")
			require.Equal(t, test.isBroken, result.LossFreeDecisions == 1, "promise 2 applied")
		})
	}
}
