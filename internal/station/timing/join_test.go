package timing

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/clockoffset"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// Both stations are in one tower, whose slow clocks date an earlier decision after the member's start.
func TestReplacedDiskJoinsAtOnceOnlyDecisionsAfterTheInitiatorsNewest(t *testing.T) {
	parsed, err := scenario.Parse([]byte("{duration: 1s, load: {rate: 0}, fleet: {stations: 6, towers: 2}}"))
	require.NoError(t, err)
	world, now := parsed.Expand(), clock.Now{Mono: time.Hour, Wall: time.Unix(1_800_000_000, 0)}
	stations, err := world.BuildFleet(func(station int) netip.AddrPort {
		return netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(7000+station))
	})
	require.NoError(t, err)
	tower := world.Towers[0].Stations
	members := []fleet.StationID{world.Stations[tower[0]].ID, world.Stations[tower[1]].ID}
	startMonitor := func(id fleet.StationID, disk DiskHistory) *Monitor {
		m := New(now, Config{Self: stations.FindByID(id), Fleet: stations, Clocks: &clockoffset.Estimator{}, ClockID: 1, MaxClockError: 400 * time.Millisecond})
		m.SetOrigin(Origin{Disk: disk})
		return m
	}
	buildInvitation := func(createdAfter time.Duration) *wire.Invitation {
		id := decision.NewID(now.Wall.Add(createdAfter), members[0], [decision.IDRandomBytes]byte{})
		return &wire.Invitation{Spec: &decision.Spec{ID: id, Members: members, Deadline: time.Minute}}
	}
	earlier, later := buildInvitation(5*time.Second), buildInvitation(6*time.Second)
	// An initiator with a replaced disk does not know its earlier decisions.
	for initiatorDisk, isLaterAdmitted := range map[DiskHistory]bool{DiskComplete: true, DiskReplaced: false} {
		initiator, member := startMonitor(members[0], initiatorDisk), startMonitor(members[1], DiskReplaced)
		initiator.Start(now, earlier.Spec)
		member.applyJoinReply(now, &rpc.Event{Peer: members[0], SentAt: now.Mono}, initiator.buildReply(now, members[1], &message{}))
		require.False(t, member.AdmitInvitation(now, earlier), "the earlier decision is admitted")
		require.Equal(t, isLaterAdmitted, member.AdmitInvitation(now, later), "the later decision is admitted")
	}
}
