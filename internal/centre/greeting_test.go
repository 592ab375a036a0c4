package centre

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// greetedNode passes on the receiver of each call. Its other methods are nil.
type greetedNode struct {
	Node
	fleet       *fleet.Fleet
	observeCall func(fleet.StationID)
}

func (n greetedNode) GetFleet() *fleet.Fleet { return n.fleet }

func (n greetedNode) UseRPC(use func(clock.Now, *rpc.Endpoint)) {
	endpoint := rpc.New(fleet.MaxStationID, rand.New(rand.NewPCG(1, 1)))
	use(clock.Now{}, endpoint)
	for _, priority := range rpc.Priorities {
		if packet, isFound := endpoint.TakePacket(clock.Now{}, priority); isFound {
			n.observeCall(packet.Peer)
		}
	}
}

func TestGreetingsEndOnlyIfTooManyAreUnanswered(t *testing.T) {
	t.Parallel()
	rows := make([]fleet.Station, 5000)
	for index := range rows {
		id := fleet.StationID(index + 1)
		rows[index] = fleet.Station{
			ID: id, Name: fmt.Sprint("s", id), Address: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(id)),
			PublicKey: fleet.PublicKey{9, byte(id), byte(id >> 8)}, Link: fleet.Link{Rate: fleet.Mbit},
		}
	}
	stations, err := fleet.New(rows)
	require.NoError(t, err)
	// One station in deadInterval does not answer.
	for deadInterval, expectedCount := range map[fleet.StationID]int{1: 2048, 3: len(rows)} {
		synctest.Test(t, func(t *testing.T) {
			c, callCount := &Centre{contacts: &contactLog{}}, 0
			c.contacts.restoreSilence(nil)
			c.Node = greetedNode{fleet: stations, observeCall: func(station fleet.StationID) {
				if callCount++; station%deadInterval != 0 {
					c.contacts.recordContact(station, c.contacts.findEarliestArrival())
				}
			}}
			c.greetStations(t.Context())
			require.Equal(t, expectedCount, callCount, "greeted stations")
		})
	}
}
