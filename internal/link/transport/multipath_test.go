package transport

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// backupLayout says which sides have a backup link. Side 0 stands for a member, and side 1 for its relay.
type backupLayout struct {
	name         string
	hasBackup    [2]bool
	backupDelay  time.Duration
	isBehindNAT  bool
	isPrimaryNAT bool
}

var backupLayouts = []backupLayout{
	{name: "wired relay", hasBackup: [2]bool{true, false}, backupDelay: 45 * time.Millisecond},
	{name: "faster backup", hasBackup: [2]bool{true, false}, backupDelay: 2 * time.Millisecond},
	{name: "backup behind NAT", hasBackup: [2]bool{true, false}, backupDelay: 45 * time.Millisecond, isBehindNAT: true},
	{name: "both links behind NAT", hasBackup: [2]bool{true, false}, backupDelay: 45 * time.Millisecond, isBehindNAT: true, isPrimaryNAT: true},
	{name: "field relay", hasBackup: [2]bool{true, true}, backupDelay: 45 * time.Millisecond},
	{name: "field relay, backup behind NAT", hasBackup: [2]bool{true, true}, backupDelay: 45 * time.Millisecond, isBehindNAT: true},
}

func newLocalAddress(port int) netip.AddrPort {
	return netip.AddrPortFrom(netip.IPv6Loopback(), uint16(port))
}

func newBackedUpPair(t *testing.T, seed uint64, layout backupLayout) *pair {
	var backups [2]fleet.Uplink
	for side, hasBackup := range layout.hasBackup {
		if hasBackup {
			backups[side] = fleet.Uplink{Address: newLocalAddress(11 + side), Link: fleet.Link{Rate: 256_000, Delay: layout.backupDelay}}
		}
	}
	if layout.isBehindNAT {
		backups[0].Address = netip.AddrPort{}
	}
	p := newPairWithBackups(t, seed, cellularLink, backups, conditions{jitter: 10 * time.Millisecond})
	if layout.isBehindNAT {
		p.uplinks[0][fleet.Backup] = testUplink{address: newLocalAddress(101), natTimeout: 30 * time.Second}
	}
	if layout.isPrimaryNAT {
		p.uplinks[0][fleet.Primary] = testUplink{address: newLocalAddress(102), natTimeout: 30 * time.Second}
	}
	p.setCellRoles()
	return p
}

func (p *pair) setCellRoles() {
	for side, e := range p.ends {
		e.link.SetRole(p.now, Role{MeasuresLoss: true, KeepsBackupOpen: true, Keepalive: time.Duration(8+side) * time.Second})
	}
}

// expectMemberUplinks checks what both sides know of the links of side 0.
func (p *pair) expectMemberUplinks(primary, backup UplinkStatus, description string) {
	p.Helper()
	for side, e := range p.ends {
		require.Equal(p, UplinkStatuses{primary, backup}, e.GetUplinkStatuses(p.ends[0].self, p.now.Mono), "side %d, %s", side, description)
	}
}

// runLevels has side 1 send levels that side 0 echoes, for duration. It returns the longest round trip.
func (p *pair) runLevels(opened, accepted *Channel, duration time.Duration) (longest time.Duration) {
	p.Helper()
	for end := p.now.Mono + duration; p.now.Mono < end; {
		start, level := p.now.Mono, makeLevel(int(accepted.GetSent().Level+1)%10_000)
		accepted.Set(p.now, level, testDemand)
		p.advanceUntil("the level arrives", 10*time.Second, func() bool { return opened.in.value.Level == level.Level })
		opened.Set(p.now, level, testDemand)
		p.advanceUntil("its echo arrives", 10*time.Second, func() bool { return accepted.in.value.Level == level.Level })
		longest = max(longest, p.now.Mono-start)
	}
	return longest
}

func (p *pair) countBackupBytes() uint64 {
	counters := p.ends[0].GetCounters().Uplinks[fleet.Backup]
	return counters.BytesSent + counters.BytesReceived
}

func TestLevelsMoveToTheBackupLinkAndBack(t *testing.T) {
	for _, layout := range backupLayouts {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(layout.name, seed), func(t *testing.T) {
				p := newBackedUpPair(t, seed, layout)
				opened, accepted := p.openChannel()
				// The outage begins on an idle link, after any NAT mapping of the start would have expired.
				p.advance(5*time.Minute + time.Duration(seed)*7*time.Second)
				p.expectMemberUplinks(UplinkUp, UplinkUp, "at the start")
				for _, isOutage := range []bool{true, false, true, false} {
					// A field relay shares its member's tower.
					p.uplinks[0][fleet.Primary].isDown, p.uplinks[1][fleet.Primary].isDown = isOutage, isOutage && layout.hasBackup[1]
					require.Less(t, p.runLevels(opened, accepted, 5*time.Second), time.Second)
					backupBytes := p.countBackupBytes()
					require.Less(t, p.runLevels(opened, accepted, 10*time.Second), 400*time.Millisecond)
					if isOutage {
						p.expectMemberUplinks(UplinkDown, UplinkUp, "in the outage")
					} else {
						p.expectMemberUplinks(UplinkUp, UplinkUp, "after the outage")
						require.Less(t, p.countBackupBytes()-backupBytes, uint64(500), "the traffic has not moved back")
					}
					require.True(t, p.ends[0].link.IsReachable() && p.ends[1].link.IsReachable())
				}
			})
		}
	}
}

// The peer acknowledges the frames of such a link, through the other one.
func TestPrimaryLinkThatOnlySendsIsDown(t *testing.T) {
	for _, layout := range backupLayouts {
		t.Run(layout.name, func(t *testing.T) {
			p := newBackedUpPair(t, 1, layout)
			opened, accepted := p.openChannel()
			p.advance(time.Minute)
			for _, expected := range []UplinkStatus{UplinkDown, UplinkUp} {
				p.uplinks[0][fleet.Primary].dropsInbound = expected == UplinkDown
				require.Less(t, p.runLevels(opened, accepted, 10*time.Second), time.Second)
				p.expectMemberUplinks(expected, UplinkUp, fmt.Sprint("the primary link is ", expected))
			}
		})
	}
}

func TestOppositeOneWayLinksCarryLevels(t *testing.T) {
	for _, layout := range []backupLayout{backupLayouts[0], backupLayouts[1], backupLayouts[4]} {
		for sending, source := range [...]Source{SourceBackup, SourceFleet} {
			t.Run(fmt.Sprint(layout.name, sending), func(t *testing.T) {
				p := newBackedUpPair(t, 1, layout)
				opened, accepted := p.openChannel()
				p.advance(time.Minute)
				p.handleEvent = func(side int, event Event) {
					require.NotEqual(t, EventReachability, event.Kind, "side %d suspects its peer", side)
				}
				p.uplinks[0][sending].dropsInbound, p.ends[0].isSourceDropped[source] = true, true
				require.Less(t, p.runLevels(opened, accepted, 10*time.Second), 1500*time.Millisecond)
				require.Less(t, p.runLevels(opened, accepted, 20*time.Second), 300*time.Millisecond)
			})
		}
	}
}

func TestOutageAddsLittleTraffic(t *testing.T) {
	const cloneProbeType, probeSpacing = 0x54, 200 * time.Millisecond
	p := newBackedUpPair(t, 1, backupLayouts[4])
	p.uplinks[0][fleet.Primary].isDown, p.uplinks[1][fleet.Primary].isDown = true, true
	backupCount := 0
	p.observe = func(side int, datagrams []Datagram) {
		copyCounts := map[string]int{}
		for _, datagram := range datagrams {
			copyCounts[string(datagram.Payload)]++
			require.LessOrEqual(t, copyCounts[string(datagram.Payload)], 2, "the paths of one datagram")
			require.NotEqual(t, byte(cloneProbeType), datagram.Payload[0], "a backup address of the fleet file is no sign of a clone")
			if side == 0 && (datagram.Source == SourceBackup || datagram.Address != p.uplinks[1][fleet.Primary].address) {
				backupCount++
			}
		}
	}
	opened, accepted := p.openChannel()
	p.runLevels(opened, accepted, 5*time.Second)
	p.uplinks[0][fleet.Primary].isDown, p.uplinks[1][fleet.Primary].isDown = false, false
	p.runLevels(opened, accepted, 10*time.Second)
	p.ends[0].isCut = true
	p.ends[0].SetProbeSpacing(probeSpacing)
	opened.Set(p.now, makeLevel(10_001), testDemand)
	p.advanceUntil("the peer is suspected", 5*time.Second, func() bool { return !p.ends[0].link.IsReachable() })
	backupCount = 0
	p.advance(20 * searchSpacingRatio * probeSpacing)
	require.InDelta(t, 20, backupCount, 5, "the copies to a silent peer")
}

func TestUntestedBackupLinkIsNotDown(t *testing.T) {
	p := newBackedUpPair(t, 1, backupLayouts[2])
	p.openChannel()
	for side, e := range p.ends {
		require.NotContains(t, e.GetUplinkStatuses(p.ends[0].self, p.now.Mono), UplinkDown, "side %d, just after the handshake", side)
	}
}

func TestSessionStartsAndRestartsOverTheBackupLink(t *testing.T) {
	for _, layout := range backupLayouts {
		t.Run(layout.name, func(t *testing.T) {
			p := newBackedUpPair(t, 1, layout)
			p.uplinks[0][fleet.Primary].isDown = true
			for _, restartedSide := range []int{0, 1, 0} {
				p.start(restartedSide)
				p.setCellRoles()
				p.advance(20 * time.Second)
				opened, accepted := p.openChannel()
				require.Less(t, p.runLevels(opened, accepted, 5*time.Second), time.Second)
				p.expectMemberUplinks(UplinkDown, UplinkUp, fmt.Sprint("after a restart of side ", restartedSide))
			}
		})
	}
}

func TestIdleBackupLinkIsTestedCheaply(t *testing.T) {
	const month, observed = 30 * 24 * time.Hour, time.Hour
	p := newBackedUpPair(t, 1, backupLayouts[2])
	p.advance(observed)
	require.Less(t, p.countBackupBytes()*uint64(month/observed), uint64(7e6))
	backup := &p.uplinks[0][fleet.Backup]
	for _, step := range []struct {
		name     string
		apply    func()
		expected UplinkStatus
	}{
		{"the link is dead", func() { backup.isDown = true }, UplinkDown},
		{"it returns with another address", func() { backup.isDown, backup.address = false, newLocalAddress(103) }, UplinkUp},
		{"the NAT changes the address", func() { backup.address = newLocalAddress(104) }, UplinkUp},
	} {
		step.apply()
		p.advance(backupProofInterval + 10*time.Second)
		p.expectMemberUplinks(UplinkUp, step.expected, step.name)
	}
	// A strict reverse-path filter drops the arrivals.
	backup.dropsInbound = true
	p.advance(backupProofInterval + 10*time.Second)
	require.Equal(t, UplinkStatuses{UplinkUp, UplinkDown}, p.ends[0].GetUplinkStatuses(p.ends[0].self, p.now.Mono))
}

func TestReplayFromAnotherAddressMovesNoPath(t *testing.T) {
	p := newBackedUpPair(t, 1, backupLayouts[2])
	opened, _ := p.openChannel()
	p.advance(time.Minute)
	relay, member := p.ends[1], p.ends[0]
	member.link.sendPathProbe(p.now.Mono, member.link.paths.all[1], wire.PathKeepalive)
	opened.Set(p.now, makeLevel(1), testDemand)
	datagrams, _ := member.Transmit(p.now)
	require.Len(t, datagrams, 2)
	for _, datagram := range datagrams {
		relay.ReceiveOn(p.now, fleet.Primary, p.uplinks[0][datagram.Source.GetUplink()].address, datagram.Payload)
		relay.ReceiveOn(p.now, fleet.Primary, newLocalAddress(999), datagram.Payload)
	}
	for id, path := range relay.link.paths.all {
		require.Equal(t, p.uplinks[0][id].address, path.address)
	}
	require.NotEqual(t, newLocalAddress(999), relay.link.paths.newest.from)
}

// The planner needs the loss of one link, for the members that have no other.
func TestBackupLinkShortensFadesAndLeavesTheirEstimate(t *testing.T) {
	linkLoss := scheduler.Loss{Probability: 0.1, Fade: 300 * time.Millisecond}
	var estimates [2]scheduler.Loss
	var levelCounts [2]int
	for index, layout := range []backupLayout{{}, backupLayouts[0]} {
		p := newBackedUpPair(t, 1, layout)
		p.uplinkLoss = linkLoss
		for _, e := range p.ends {
			e.SetLoss(scheduler.Loss{Probability: 0.19, Fade: linkLoss.Fade})
		}
		opened, accepted := p.openChannel()
		p.runLevels(opened, accepted, 10*time.Minute)
		estimates[index], levelCounts[index] = p.ends[1].Transport.loss.estimate(), int(accepted.GetSent().Level)
	}
	require.InEpsilon(t, estimates[0].Probability, estimates[1].Probability, 0.2)
	require.InEpsilon(t, estimates[0].Fade, estimates[1].Fade, 0.3)
	require.Greater(t, levelCounts[1], levelCounts[0])
}

func TestShortDelaysOfAFastLinkCauseNoCopies(t *testing.T) {
	link := fleet.Link{Rate: 10_000_000, Delay: time.Millisecond}
	backups := [2]fleet.Uplink{{Address: newLocalAddress(11), Link: link}}
	p := newPairWithBackups(t, 1, link, backups, conditions{lateShare: 0.05, replayDelay: 35 * time.Millisecond})
	opened, accepted := p.openChannel()
	p.runLevels(opened, accepted, 20*time.Second)
	require.Zero(t, p.countBackupBytes())
}

// A host whose primary interface is down may route that link's datagrams through the backup one.
func TestLinkWithoutRoleStartsWhileThePrimaryLinkOnlySends(t *testing.T) {
	p := newBackedUpPair(t, 1, backupLayouts[2])
	p.uplinks[0][fleet.Primary].dropsInbound = true
	for _, e := range p.ends {
		e.link.SetRole(p.now, Role{})
	}
	hasAnswer := false
	p.handleEvent = func(side int, event Event) {
		if event.Kind == EventMessage && side == 1 {
			event.Link.SendMessage(p.now, []byte("answer"), testDemand, p.now.Mono+3*time.Second)
		}
		hasAnswer = hasAnswer || event.Kind == EventMessage && side == 0
	}
	p.ends[0].link.SendMessage(p.now, []byte("request"), testDemand, p.now.Mono+3*time.Second)
	p.advanceUntil("the answer arrives", 3*time.Second, func() bool { return hasAnswer })
}

func TestIdleBackupLinkThatOnlyReceivesIsDownInTime(t *testing.T) {
	for offset := range 4 {
		p := newBackedUpPair(t, 1, backupLayouts[0])
		p.advance(5*time.Minute + time.Duration(offset)*backupKeepalive)
		p.ends[0].isSourceDropped[SourceBackup] = true
		p.advance(backupProofInterval + 10*time.Second)
		require.Equal(t, UplinkStatuses{UplinkUp, UplinkDown}, p.ends[0].GetUplinkStatuses(p.ends[0].self, p.now.Mono), "offset %d", offset)
	}
}

func TestPeerLearnsANewBackupAddressAtOnce(t *testing.T) {
	p := newBackedUpPair(t, 1, backupLayouts[2])
	p.advance(time.Minute)
	p.uplinks[0][fleet.Backup].address = newLocalAddress(103)
	p.ends[0].AnnounceBackupAddress(p.now)
	p.advance(500 * time.Millisecond)
	require.Equal(t, newLocalAddress(103), p.ends[1].link.paths.all[1].address)
}
