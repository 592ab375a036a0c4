package mux

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// A cell node may forward other stations' control messages, and each one costs its peer a link.
func TestOnlyAWiredRelayHasCellNodes(t *testing.T) {
	c := newCluster(t)
	falseCell := fleet.NewCellID(member, farAnchor)
	c.initiate(falseCell, homeCell)
	c.deliver(c.inFlight[0])
	require.Equal(t, member, c.getNode(homeCell).inbox[0].Peer, "sender of the initiation")
	c.settle()
	c.runNode(falseCell)
	require.Zero(t, c.countAccepted(falseCell, homeCell), "accepted frames of the default stream")
	require.Zero(t, c.countAccepted(falseCell, otherCell), "accepted frames of another stream")
	require.Equal(t, 1, c.countAccepted(member, homeCell), "accepted frames of the station itself")
}
