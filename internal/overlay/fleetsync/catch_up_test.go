package fleetsync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// The recovery after a start can keep bulk requests waiting beyond their timeouts, which equals their loss.
func TestStartIsNotHeldUpByBulkRequests(t *testing.T) {
	base := newSnapshot(t, 200)
	next := acceptRevision(t, base, 150)
	m := startMember(t, base)
	m.Filter = func(_ fleet.StationID, packet rpc.Packet) bool { return packet.Priority != rpc.PriorityBulk }
	m.startServer(relayID, next, nil)
	m.RunFor(pollTimeout)
	require.True(t, m.node.HasCaughtUp())
	require.Equal(t, next.digest, m.node.snapshot.digest)
}

func TestCentreWithAnotherFileOfTheSameSerialNumberHasAnotherRevision(t *testing.T) {
	stations := append([]fleet.Station(nil), newSnapshot(t, 12).Fleet.Stations()...)
	stations[0].IsCentre, stations[0].RelayOnly = true, false
	own, err := fleet.New(stations)
	require.NoError(t, err)
	n := &Node{snapshot: &Snapshot{Fleet: own}, centreClaims: map[fleet.StationID]centreClaim{}}
	n.recordCentreClaim(stations[0].ID, own.GetSerial(), senderStatus{revision: own.GetRevision() + 1})
	revision, isKnown := n.GetCentreRevision(stations[0].ID)
	require.Equal(t, []any{own.GetRevision() + 1, true}, []any{revision, isKnown})
}

func TestCentresAreAMinorityOfTheWitnesses(t *testing.T) {
	const centreCount = 3
	stations := append([]fleet.Station(nil), newSnapshot(t, 12).Fleet.Stations()...)
	for index := range stations {
		stations[index].IsCentre, stations[index].RelayOnly, stations[index].Tower = index < centreCount, false, fleet.Tower{}
	}
	f, err := fleet.New(stations)
	require.NoError(t, err)
	require.Len(t, chooseWitnesses(f), 2*centreCount+1)
}
