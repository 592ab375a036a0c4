package centre_test

import (
	"testing"
	"time"

	"github.com/otfabric/go-iec104/asdu"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// decideAtStation opens a decision of the whole group at the last station, and returns once it has ended there.
func (f scadaFleet) decideAtStation(action string) decision.ID {
	f.t.Helper()
	id := f.openDecision(f.stations[2], decision.Request{Members: []string{"s1", "s2", "s3"}, Action: action, Deadline: 3 * time.Second, Rounds: 10})
	f.runFor(4 * time.Second)
	return id
}

func (f scadaFleet) vetoAtStation(action string) decision.ID {
	f.stations[1].vote = protocol.VoteNo
	defer func() { f.stations[1].vote = protocol.VoteYes }()
	return f.decideAtStation(action)
}

func (f scadaFleet) restartStations() {
	for _, station := range f.stations {
		station.startProcess()
		station.tripBreaker()
	}
	f.runFor(5 * time.Second)
}

func (f scadaFleet) setResults(result decision.Result) {
	for _, station := range f.stations {
		station.result = result
	}
}

// The master's centre has either every report or none, and answers alike.
func TestGuardFollowsWhatTheMembersKnow(t *testing.T) {
	switchAndTrip := func(f scadaFleet) {
		f.decideAtStation("close tie")
		f.stations[0].tripBreaker()
	}
	for name, test := range map[string]struct {
		prepare func(f scadaFleet)
		// refusedFor is how long a command is refused after prepare, to within 6 s.
		refusedFor time.Duration
	}{
		"switch and later NO-GO": {func(f scadaFleet) {
			switchAndTrip(f)
			f.vetoAtStation("close tie")
		}, 25 * time.Second},
		"switch and failed other action": {func(f scadaFleet) {
			switchAndTrip(f)
			f.setResults(decision.ResultFailed)
			f.decideAtStation("open tie")
			f.setResults(decision.ResultSwitched)
		}, 25 * time.Second},
		"switch and restart of every member": {func(f scadaFleet) {
			switchAndTrip(f)
			f.vetoAtStation("close tie")
			f.restartStations()
		}, 24 * time.Second},
		"cancellation and restart of every member": {func(f scadaFleet) {
			require.NoError(f.t, f.tryCancel(f.stations[2], f.vetoAtStation("close tie")))
			f.restartStations()
		}, 24 * time.Second},
		"cancellation, later NO-GO and restart of every member": {func(f scadaFleet) {
			id := f.vetoAtStation("close tie")
			f.vetoAtStation("close tie")
			f.runFor(time.Minute)
			require.NoError(f.t, f.tryCancel(f.stations[2], id))
			f.restartStations()
		}, 24 * time.Second},
		"old cancellation and restart of every member": {func(f scadaFleet) {
			require.NoError(f.t, f.tryCancel(f.stations[2], f.vetoAtStation("close tie")))
			f.runFor(30 * time.Second)
			f.restartStations()
		}, 0},
		"cancellation of another action and restart of every member": {func(f scadaFleet) {
			require.NoError(f.t, f.tryCancel(f.stations[2], f.vetoAtStation("open tie")))
			f.restartStations()
		}, 0},
		"switch and reverse": {func(f scadaFleet) {
			f.decideAtStation("close tie")
			f.decideAtStation("open tie")
		}, 0},
		"slow device": {func(f scadaFleet) {
			slowest := f.stations[1]
			slowest.resultDelay = 10 * time.Second
			switchAndTrip(f)
			f.runFor(slowest.resultDelay)
		}, 29 * time.Second},
		"old switch": {func(f scadaFleet) {
			switchAndTrip(f)
			f.runFor(time.Minute)
		}, 0},
		"cancellation and later NO-GO": {func(f scadaFleet) {
			id := f.vetoAtStation("close tie")
			f.vetoAtStation("close tie")
			require.NoError(f.t, f.tryCancel(f.stations[2], id))
		}, 29 * time.Second},
		"cancellation of a pending decision after a later NO-GO": {func(f scadaFleet) {
			f.stations[0].vote = protocol.VoteNone
			id := f.openDecision(f.stations[2], decision.Request{Members: []string{"s1", "s2", "s3"}, Action: "close tie", VoteTime: 15 * time.Second})
			f.runFor(time.Second)
			f.stations[0].vote = protocol.VoteYes
			f.vetoAtStation("close tie")
			require.NoError(f.t, f.tryCancel(f.stations[2], id))
			f.runFor(5 * time.Second)
		}, 24 * time.Second},
		"cancellation long after the NO-GO": {func(f scadaFleet) {
			id := f.vetoAtStation("close tie")
			f.vetoAtStation("close tie")
			f.runFor(2 * time.Minute)
			require.NoError(f.t, f.tryCancel(f.stations[2], id))
		}, 29 * time.Second},
		"cancellation that the first member has missed": {func(f scadaFleet) {
			id := f.vetoAtStation("close tie")
			f.vetoAtStation("close tie")
			f.runFor(time.Minute)
			f.stations[0].cutLink(5 * time.Second)
			require.NoError(f.t, f.tryCancel(f.stations[2], id))
		}, 28 * time.Second},
		"old cancellation": {func(f scadaFleet) {
			require.NoError(f.t, f.tryCancel(f.stations[2], f.vetoAtStation("close tie")))
			f.runFor(40 * time.Second)
		}, 0},
		"cancellation of another action": {func(f scadaFleet) {
			require.NoError(f.t, f.tryCancel(f.stations[2], f.vetoAtStation("open tie")))
		}, 0},
	} {
		for reports, hasReports := range map[string]bool{"with reports": true, "without reports": false} {
			t.Run(name+" "+reports, func(t *testing.T) {
				t.Parallel()
				runScadaFleet(t, func(f scadaFleet) {
					m := f.connectMaster(f.startServer(0))
					if !hasReports {
						f.dropReports()
					}
					test.prepare(f)
					preparedAt := time.Now()
					if test.refusedFor > 0 {
						for _, delay := range []time.Duration{0, test.refusedFor - 6*time.Second} {
							f.runFor(time.Until(preparedAt.Add(delay)))
							m.sendRequests(newSelectAndExecute(asdu.DoubleOn)...)
							m.requireResponses(refused, refused)
						}
						f.runFor(time.Until(preparedAt.Add(test.refusedFor + 2*time.Second)))
					}
					m.sendRequests(newSelectAndExecute(asdu.DoubleOn)...)
					m.requireResponses(confirmed, confirmed, terminated)
				})
			})
		}
	}
}

func TestIsolatedCentreJoinsNoDecision(t *testing.T) {
	runScadaFleet(t, func(f scadaFleet) {
		listener := f.startServer(0)
		first, second := f.connectMaster(listener), f.connectMaster(listener)
		first.sendRequests(newSelectAndExecute(asdu.DoubleOn)...)
		first.requireResponses(confirmed, confirmed)
		f.nodes[len(f.stations)].cutLink(time.Minute)
		second.sendRequests(newSelectAndExecute(asdu.DoubleOn)...)
		second.requireResponses(refused, refused)
	})
}

func TestIncidentOfAnyAgeRefusesACommand(t *testing.T) {
	runScadaFleet(t, func(f scadaFleet) {
		f.stations[1].result = decision.ResultFailed
		f.decideAtStation("close tie")
		f.runFor(time.Minute)
		for _, station := range f.stations {
			station.stopProcess()
		}
		f.runFor(2 * time.Hour)
		f.restartStations()
		f.runFor(30 * time.Second)
		m := f.connectMaster(f.startServer(0))
		m.sendRequests(newCommand(asdu.DoubleOn, true))
		m.requireResponses(refused)
		f.resolveDecision(f.nodes[len(f.stations)], f.findLatestDecision().Spec.ID, 0, true)
		m.sendRequests(newCommand(asdu.DoubleOn, true))
		m.requireResponses(confirmed)
	})
}

func TestResolutionDoesNotShortenTheGuard(t *testing.T) {
	runScadaFleet(t, func(f scadaFleet) {
		m := f.connectMaster(f.startServer(0))
		f.stations[1].result = decision.ResultFailed
		f.resolveDecision(f.nodes[len(f.stations)], f.decideAtStation("close tie"), 0, true)
		m.sendRequests(newCommand(asdu.DoubleOn, true))
		m.requireResponses(refused)
		f.runFor(30 * time.Second)
		m.sendRequests(newCommand(asdu.DoubleOn, true))
		m.requireResponses(confirmed)
	})
}

// Each select waits 3.5 s for the silent members, so the execute has used up its time before its turn.
func TestExecuteThatHasWaitedPastItsTimeOpensNothing(t *testing.T) {
	runScadaFleet(t, func(f scadaFleet) {
		m := f.connectMaster(f.startServer(0))
		m.sendRequests(newCommand(asdu.DoubleOn, true))
		m.requireResponses(confirmed)
		f.nodes[len(f.stations)].cutLink(11 * time.Second)
		selectOn := newCommand(asdu.DoubleOn, true)
		m.sendRequests(selectOn, selectOn, selectOn, selectOn, newCommand(asdu.DoubleOn, false))
		sentAt := time.Now()
		m.requireResponses(refused, refused, refused, refused, refused)
		require.Less(t, time.Since(sentAt), 12*time.Second)
		f.requireExecutionCount(0)
	})
}

func TestSlowSelectDelaysNoOtherAddress(t *testing.T) {
	runScadaFleet(t, func(f scadaFleet) {
		m := f.connectMaster(f.startServer(0))
		f.nodes[len(f.stations)].cutLink(time.Minute)
		m.sendRequests(newCommand(asdu.DoubleOn, true), asdu.New(asdu.CauseActivation, 7, asdu.SingleCommand{IOA: closeState, Select: true}))
		m.requireResponses("-" + asdu.CauseUnknownIOA.String())
		m.requireResponses(refused)
	})
}
