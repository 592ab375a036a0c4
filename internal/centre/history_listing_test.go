package centre_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

func TestCentreListsEveryDecisionThatAStationHasStored(t *testing.T) {
	t.Parallel()
	const station, idBytes = 2, len(decision.ID{})
	s := startScriptedFleet(t)
	var expected, listed []decision.ID
	for index := range 60 {
		record := s.newRecord(time.Now().Add(time.Duration(index-100) * time.Hour))
		record.Spec.Members = []fleet.StationID{1, station}
		record.Spec.ID = decision.NewID(record.Spec.ID.CreatedAt(), 1, [decision.IDRandomBytes]byte{})
		isGo, isReported := index%2 == 0, index%3 == 0
		if !isGo {
			record = decision.Record{Spec: record.Spec, Durable: protocol.Durable{Outcome: protocol.OutcomeNoGo}, Group: protocol.GroupAllNoGo, Finished: true}
		}
		if isReported {
			s.saveRecord(&record)
		} else {
			s.saveRecord(&record, station)
		}
		if isGo || isReported {
			expected = append(expected, record.Spec.ID)
		}
	}
	for from, isDone := (decision.ID{}), false; !isDone; isDone = from.IsZero() {
		// A request is the cursor and the latest creation time. A page is a header byte, the next cursor and the IDs.
		page := centre.AnswerRecoveryRequest(s.db, &rpc.Event{Type: rpc.EventRequest, Kind: rpc.KindHistoryPage, Peer: station, Body: append(from[:], 0)})
		from = decision.ID(page[1:])
		for id := range slices.Chunk(page[1+idBytes:], idBytes) {
			listed = append(listed, decision.ID(id))
		}
	}
	require.Equal(t, expected, listed, "listed IDs")
}
