package cellhost

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/clockoffset"
	"github.com/pelham-grid/gonogo/internal/link/mux"
	"github.com/pelham-grid/gonogo/internal/link/session"
)

const relayID, otherRelayID fleet.StationID = 1, 2

func makeKey(id fleet.StationID) fleet.PrivateKey { return fleet.PrivateKey{1: byte(id)} }

// buildFleet has two wired relays, and members on one tower.
func buildFleet(t *testing.T, members ...fleet.StationID) *fleet.Fleet {
	var rows []fleet.Station
	for _, id := range append([]fleet.StationID{relayID, otherRelayID}, members...) {
		row := fleet.Station{
			ID: id, Name: fmt.Sprint("s", uint32(id)), PublicKey: makeKey(id).DerivePublicKey(), RelayOnly: id <= otherRelayID,
			Address: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(id)), Link: fleet.Link{Rate: 100 * fleet.Mbit},
		}
		if !row.RelayOnly {
			row.Tower, row.Link.Rate = fleet.Tower{Name: "north", Rate: fleet.Mbit}, fleet.Mbit
		}
		rows = append(rows, row)
	}
	f, err := fleet.New(rows)
	require.NoError(t, err)
	return f
}

func newSessions(t *testing.T, id fleet.StationID, f *fleet.Fleet) *mux.Mux {
	sessions, err := session.New(id, makeKey(id), f, rand.NewChaCha8([32]byte{byte(id)}))
	require.NoError(t, err)
	return mux.New(sessions)
}

func newHost(t *testing.T, f *fleet.Fleet) *Host {
	return New(clock.Now{}, Config{Self: f.FindByID(relayID), Fleet: f, Sessions: newSessions(t, relayID, f), Clocks: new(clockoffset.Estimator)})
}

// sendToCells opens a session from sender to h, and sends a frame to cellCount cells whose anchors start at firstAnchor.
func sendToCells(t *testing.T, h *Host, sender, firstAnchor fleet.StationID, cellCount int) {
	f := h.config.Fleet
	endpoint, address := newSessions(t, sender.GetProcess(), f).NewEndpoint(sender), f.FindByID(sender).Address
	reply := h.sessions.Receive(0, address, endpoint.Initiate(0, relayID, nil))[0].Reply
	require.NoError(t, endpoint.Receive(0, f.FindByID(relayID).Address, reply)[0].Err)
	for index := range fleet.StationID(cellCount) {
		h.Receive(clock.Now{}, address, endpoint.Encrypt(fleet.NewCellID(relayID, firstAnchor+index), nil, []byte{0}), 0)
	}
}

func TestStationStartsFewUnassignedCells(t *testing.T) {
	h := newHost(t, buildFleet(t, 10, 11))
	require.Len(t, h.cells, 1)
	sendToCells(t, h, 10, 1000, maxCellCount)
	require.Equal(t, 1+maxCellsPerStation, len(h.cells))
	sendToCells(t, h, 11, 100, 1)
	require.Equal(t, 2+maxCellsPerStation, len(h.cells), "cells after a frame of another station")
}

func TestAssignedCellStartsAboveTheLimit(t *testing.T) {
	h := newHost(t, buildFleet(t, 10, 11))
	sendToCells(t, h, fleet.NewCellID(otherRelayID, 10), 1000, maxCellCount+1)
	require.Equal(t, maxCellCount, len(h.cells))
	assigned := listAssignedCells(h.config.Self, buildFleet(t, 11, 12))
	h.assignCells(assigned)
	require.NotNil(t, h.byID[assigned[0].ID], "newly assigned cell")
}

func TestCellThatIsNoLongerAssignedEndsOnceItIsIdle(t *testing.T) {
	h, next := newHost(t, buildFleet(t, 10, 11)), buildFleet(t, 11, 12)
	h.SetFleet(clock.Now{}, next.FindByID(relayID), next, makeKey(relayID))
	for _, test := range []struct {
		now           time.Duration
		expectedCount int
	}{{idleCellLifetime / 2, 2}, {time.Hour, 1}} {
		for worker := h.NewWorker(); worker.RunCell(clock.Now{Mono: test.now}); {
		}
		require.Len(t, h.cells, test.expectedCount, "cells at %v", test.now)
	}
}
