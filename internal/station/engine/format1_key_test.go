package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/station/operations"
	"github.com/pelham-grid/gonogo/internal/storage/store"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// archiveWithRecords finds records under their actions before the station has written them.
type archiveWithRecords struct {
	decision.Archive
	records []decision.Record
}

func (a archiveWithRecords) FindAction(id decision.ActionID) (state []byte, ids []decision.ID, err error) {
	state, ids, err = a.Archive.FindAction(id)
	for _, record := range a.records {
		if slices.Contains(store.ListIndexTags(&record), decision.Tag(id)) && !slices.Contains(ids, record.Spec.ID) {
			ids = append(ids, record.Spec.ID)
		}
	}
	return state, ids, err
}

func (a archiveWithRecords) FindRecord(id decision.ID) (decision.Record, bool, error) {
	record, found, err := a.Archive.FindRecord(id)
	if index := slices.IndexFunc(a.records, func(record decision.Record) bool { return record.Spec.ID == id }); !found && index >= 0 {
		return a.records[index], true, nil
	}
	return record, found, err
}

// startFleetWithFormat1Key returns 3 stations that hold a GO decision as disk format 1 stored it: its ID ends in
// randomByte and zeros, and only its initiator, station 0, has the key "order-7". The decision is then about 2 minutes old.
func startFleetWithFormat1Key(t *testing.T, randomByte byte, deadline, rideThrough time.Duration, edits ...func(*decision.Record)) (*testFleet, decision.ID) {
	stored := map[int][]decision.Record{}
	f := startFleet(t, 3, func(station int, config *engine.Config) {
		if rideThrough > 0 {
			// Level K must be saved within the first minute of the long decision.
			fixThreshold(1)(station, config)
		}
		if !config.Recovered.DiskLost {
			config.Recovered.Unfinished, config.Archive = stored[station], archiveWithRecords{config.Archive, stored[station]}
		}
	})
	members := listIndexes(3)
	template := f.buildRequest(members...)
	template.Deadline, template.RideThrough = deadline, rideThrough
	templateID := f.open(0, template)
	f.advance(time.Minute)
	id := decision.NewID(templateID.CreatedAt(), templateID.Initiator(), [decision.IDRandomBytes]byte{randomByte})
	for _, member := range members {
		record, _ := f.ReadRecord(member, templateID)
		record.Spec.ID, record.Finished = id, false
		for _, edit := range edits {
			edit(&record)
		}
		stored[member] = []decision.Record{record}
	}
	stored[0][0].IdempotencyKey, stored[0][0].RequestDigest = "order-7", operations.DigestRequest(&template, stored[0][0].Spec.Members)
	f.restartStations(time.Second, members...)
	f.advance(time.Minute)
	return f, id
}

func TestKeyOfFormat1SwitchesNothingAgainAtAnotherMember(t *testing.T) {
	// The high bit is what ID.HasKey reads.
	for _, randomByte := range []byte{0x01, 0x81} {
		t.Run(fmt.Sprintf("randomByte=%#x", randomByte), func(t *testing.T) {
			f, firstID := startFleetWithFormat1Key(t, randomByte, testDeadline, 0)
			request := f.buildRequest(0, 1, 2)
			request.IdempotencyKey = "order-7"
			repeatID := f.open(1, request)
			f.advance(time.Minute)
			require.Zero(t, len(f.executeTimes[repeatID]), "executions of the repeat")
			f.requireNoGo(1, repeatID, decision.ReasonDuplicate, 0)

			switchingID := f.runCall(1, func(now clock.Now, e *engine.Engine) *engine.Call {
				return e.ReadAction(now, engine.Subject{ID: repeatID})
			}).Action.Attempt
			require.Equal(t, firstID, switchingID, "attempt that the caller is told has switched")
			require.Equal(t, firstID, f.open(0, request), "result of a later repeat at the first initiator")

			otherKey, otherAction := request, request
			otherKey.IdempotencyKey, otherAction.Action = "order-8", "open Q1"
			for _, distinct := range []decision.Request{otherKey, otherAction} {
				id := f.open(2, distinct)
				f.advance(time.Minute)
				f.requireExecuted(id, 0, 1, 2)
			}
		})
	}
}

func TestKeyOfFormat1SwitchesOnceIfItsDecisionIsStillLive(t *testing.T) {
	f, firstID := startFleetWithFormat1Key(t, 0x01, 5*time.Minute, 270*time.Second)
	require.Equal(t, decision.ExecutionScheduled, f.getView(0, firstID).Execution, "execution of the first decision")
	request := f.buildRequest(0, 1, 2)
	request.IdempotencyKey = "order-7"
	repeatID := f.open(1, request)
	f.advance(6 * time.Minute)
	f.requireExecuted(firstID, 0, 1, 2)
	require.Zero(t, len(f.executeTimes[repeatID]), "executions of the repeat")
}

func TestKeyOfFormat1OpensNothingWhileItsInitiatorIsDown(t *testing.T) {
	f, firstID := startFleetWithFormat1Key(t, 0x01, testDeadline, 0, func(record *decision.Record) { record.Spec.CommitAt = 0 })
	f.ApplyFault(scenario.Fault{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultKill, For: time.Minute, Disk: scenario.DiskKeep}, Stations: []int{0}})
	f.advance(30 * time.Second)
	request := f.buildRequest(0, 1, 2)
	request.IdempotencyKey = "order-7"
	_, err := f.tryOpen(1, request)
	requireCode(t, "a repeat while the initiator is down", err, decision.CodeTimeout)
	require.ErrorContains(t, err, "only its initiator has its key")

	f.advance(2 * time.Minute)
	require.Equal(t, firstID, f.open(1, request), "result of a repeat once the initiator answers")
	request.IdempotencyKey = "order-8"
	distinctID := f.open(1, request)
	f.advance(time.Minute)
	f.requireExecuted(distinctID, 0, 1, 2)
}

func TestKeyOfFormat1OpensNothingAfterItsInitiatorHasLostItsDisk(t *testing.T) {
	for station := range 2 {
		f, firstID := startFleetWithFormat1Key(t, 0x01, testDeadline, 0, func(record *decision.Record) { record.Spec.CommitAt = 0 })
		f.advance(20 * time.Minute)
		f.ApplyFault(scenario.Fault{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultKill, For: time.Second, Disk: scenario.DiskEmpty}, Stations: []int{0}})
		f.advance(30 * time.Second)
		request := f.buildRequest(0, 1, 2)
		request.IdempotencyKey = "order-7"
		_, err := f.tryOpen(station, request)
		requireCode(t, "a repeat", err, decision.CodeConflict)
		require.ErrorContains(t, err, firstID.String())

		request.IdempotencyKey, request.KeyUse = "generated", decision.KeyUseFirst
		distinctID := f.open(station, request)
		f.advance(time.Minute)
		f.requireExecuted(distinctID, 0, 1, 2)
	}
}

func TestVetoedKeyOfFormat1SwitchesNothingAtAnotherMember(t *testing.T) {
	f, _ := startFleetWithFormat1Key(t, 0x01, testDeadline, 0, func(record *decision.Record) {
		*record = decision.Record{Spec: record.Spec, Threshold: record.Threshold, Reason: decision.ReasonVetoed, Group: protocol.GroupAllNoGo}
		record.Vote, record.Outcome = protocol.VoteNo, protocol.OutcomeNoGo
	})
	request := f.buildRequest(0, 1, 2)
	request.IdempotencyKey = "order-7"
	repeatID := f.open(1, request)
	f.advance(time.Minute)
	f.requireNoGo(1, repeatID, decision.ReasonDuplicate, 0)
}
