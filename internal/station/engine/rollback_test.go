package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// snapshots holds the record that each station finds at its next start, in place of the one on its disk.
type snapshots map[int][]decision.Record

func (s snapshots) restoreRecords(station int, config *engine.Config) {
	if records, found := s[station]; found {
		config.Recovered.Unfinished = records
	}
}

func (s snapshots) saveRecords(f *testFleet, id decision.ID, stations ...int) {
	for _, station := range stations {
		record, _ := f.ReadRecord(station, id)
		s[station] = []decision.Record{record}
	}
}

func TestRollbackInsideWindowDoesNotRepeatExecute(t *testing.T) {
	runEachRestartKind(t, func(t *testing.T, kind restartKind) {
		for restarted := range 3 {
			saved := snapshots{}
			f := startFleet(t, 3, saved.restoreRecords)
			id := f.open(0, f.buildRequest(0, 1, 2))
			f.advanceToDeadline(id, -10*time.Millisecond)
			saved.saveRecords(f, id, restarted)
			f.advanceToDeadline(id, 500*time.Millisecond)
			f.requireExecuted(id, 0, 1, 2)
			kind.restartStations(f, 100*time.Millisecond, restarted)
			f.advance(10 * time.Second)
			require.Equal(t, 1, f.countEvents(restarted, id, decision.EventExecute), fmt.Sprint("execute events at station ", restarted))
			view := f.getView(restarted, id)
			require.Equal(t, decision.ResultSwitched, view.Result, "result")
			require.Equal(t, decision.ConfirmationCompleted, view.Confirmation, "confirmation")
		}
	})
}

func TestCentreRestoresGoAfterRollbackOfBothMembers(t *testing.T) {
	for _, outage := range []time.Duration{0, 7 * time.Second, time.Minute} {
		t.Run(fmt.Sprint("outage=", outage), func(t *testing.T) {
			saved := snapshots{}
			f := startFleetFrom(t, "stations: 6, towers: 1, centres: 1", saved.restoreRecords)
			_, others := f.splitByRole()
			members := others[:2]
			request := f.buildRequest(members...)
			request.CancelTime = new(3 * time.Second)
			id := f.open(members[0], request)
			f.advanceToCommit(id, -100*time.Millisecond)
			saved.saveRecords(f, id, members...)
			f.advanceToDeadline(id, 30*time.Second)
			f.requireExecuted(id, members...)
			outageEnd := f.Now() + outage
			f.dropDatagrams(func(sim.Datagram) bool { return f.Now() < outageEnd })
			f.rebootMachines(time.Second, members...)
			f.advance(outage + time.Minute)
			for _, member := range members {
				view := f.getView(member, id)
				require.Equal(t, "go switched\n", fmt.Sprintln(view.Status, view.Result), "status and result")
			}
		})
	}
}

func TestCentreRestoresGoAfterRollbackOfBothMembersToBeforeTheDecision(t *testing.T) {
	isRolledBack := false
	f := startFleetFrom(t, "stations: 6, towers: 1, centres: 1", func(_ int, config *engine.Config) {
		config.Recovered.DiskLost = config.Recovered.DiskLost && !isRolledBack
	})
	_, others := f.splitByRole()
	members := others[:2]
	id := f.decide(members...)
	f.advance(30 * time.Second)
	isRolledBack = true
	for _, member := range members {
		f.Kill(member, time.Second, scenario.DiskEmpty)
	}
	f.advance(10 * time.Second)
	for _, member := range members {
		f.getView(member, id)
		f.advance(10 * time.Second)
		require.Equal(t, decision.StatusGo, f.getView(member, id).Status, "status")
	}
}
