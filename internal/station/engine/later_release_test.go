package engine_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/session"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

// The peer sends one frame that uses every extension point of a link, and a request of an unknown kind behind them.
func TestStationSkipsWhatALaterReleaseAdds(t *testing.T) {
	var config engine.Config
	f := startFleet(t, 2, func(station int, started *engine.Config) {
		if station == 0 {
			config = *started
		}
	})
	self, peer := config.Fleet.FindByID(config.Self), &config.Fleet.Stations()[1]
	now := clock.Now{Wall: time.Unix(1_900_000_000, 0)}
	station, err := engine.New(now, config)
	require.NoError(t, err)
	sessions, err := session.New(peer.ID, f.world.Stations[1].Key, config.Fleet, rand.NewChaCha8([32]byte{}))
	require.NoError(t, err)
	endpoint := rpc.New(peer.ID, rand.New(rand.NewPCG(1, 1)))
	exchangeDatagram := func(datagram []byte) {
		station.Receive(now, peer.Address, datagram)
		for range 50 {
			now = clock.Now{Mono: now.Mono + 10*time.Millisecond, Wall: now.Wall.Add(10 * time.Millisecond)}
			for _, sent := range station.Advance(now).Datagrams {
				received, _ := sessions.Decrypt(now.Mono, self.Address, sent.Payload)
				var frame wire.Frame
				if frame.Decode(received.Payload) != nil {
					continue
				}
				for _, fragment := range frame.Fragments {
					envelope, err := wire.DecodeEnvelope(fragment.Body, self.ID, peer.ID)
					require.NoError(t, err)
					require.NoError(t, endpoint.Receive(now, self.ID, envelope.Body))
				}
			}
		}
	}
	exchangeDatagram(sessions.Initiate(now.Mono, self.ID, nil))

	const unknownKind, unknownRole = 60_000, 3
	extensions := codec.Fields("").With(60_000, []byte("later"))
	endpoint.Notify(now, self.ID, unknownKind, []byte("later"), rpc.PriorityUrgent)
	_, err = endpoint.Start(now, rpc.Call{Kind: unknownKind, Peers: []fleet.StationID{self.ID}, Priority: rpc.PriorityUrgent, Timeout: time.Minute})
	require.NoError(t, err)
	takeEnvelope := func() []byte {
		packet, _ := endpoint.TakePacket(now, rpc.PriorityUrgent)
		return (&wire.Envelope{Source: peer.ID, Destination: self.ID, Extensions: extensions, Body: packet.Payload}).Encode(peer.ID, self.ID)
	}
	frame := wire.Frame{
		Extensions: extensions, Advert: (&wire.Advert{Extensions: extensions}).Append(nil),
		Fragments: []wire.Fragment{
			{Sequence: 1, IsFirst: true, IsLast: true, IsOpening: true, Body: []byte{unknownRole, 0xff}},
			{Sequence: 2, IsFirst: true, IsLast: true, IsOpening: true, Body: (&wire.Opening{Role: wire.RolePeer, Extensions: extensions}).Encode()},
			{Sequence: 3, IsFirst: true, IsLast: true, Body: takeEnvelope()},
			{Sequence: 4, IsFirst: true, IsLast: true, Body: takeEnvelope()},
		},
	}
	// These bits are one entry for handle 0, of kind 29, with 3 bits of fields.
	exchangeDatagram(sessions.Encrypt(self.ID, nil, append(frame.Append(nil), 0x12, 0xfc, 0x73)))

	require.Zero(t, station.GetStatus(now).Counters.DatagramsInvalid)
	var statuses []rpc.Status
	for event, found := endpoint.TakeEvent(); found; event, found = endpoint.TakeEvent() {
		if event.Type == rpc.EventReply {
			statuses = append(statuses, event.Status)
		}
	}
	require.Equal(t, []rpc.Status{rpc.StatusUnsupported}, statuses)
}
