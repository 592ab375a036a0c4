package sim

import (
	"cmp"
	"flag"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/fleetsync"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// publishingRun is a started simulation whose last node is a centre.
type publishingRun struct {
	*Simulation
	t         *testing.T
	collector check.Collector
	// rows is the newest published revision, and serial its number.
	rows   []fleet.Station
	serial fleet.Serial
}

func startPublishingRun(t *testing.T, config Config) *publishingRun {
	r := &publishingRun{t: t}
	config.Sink = r.collector.NewPart(t.Name())
	var err error
	r.Simulation, err = New(config)
	require.NoError(t, err)
	t.Cleanup(r.closeCentres)
	require.NoError(t, r.EnablePublishing(fleet.SigningKey{1}))
	require.NoError(t, r.Start(t.Context()))
	require.Zero(t, r.GetStatistics().NotReadyCount)
	r.rows, r.serial = slices.Clone(r.GetFleet().Stations()), r.GetFleet().GetSerial()
	return r
}

// runWithEachRelayKind passes test idle, lossy fleets with no, one and several wired relays. Some stations are behind a NAT.
func runWithEachRelayKind(t *testing.T, test func(t *testing.T, config Config)) {
	for _, wiredCount := range []int{0, 1, 3} {
		t.Run(fmt.Sprint(wiredCount, " wired relays"), func(t *testing.T) {
			world := expandScenario(t, smallScenario, "fleet.centres=1", "network.loss=0.1", fmt.Sprint("seed=", *publishingSeed), fmt.Sprint("fleet.wired_relays=", wiredCount),
				"fleet.links=[{class: public, share: 0.6, delay: 20ms, rate: 1Mbit}, {class: nat, share: 0.4, delay: 45ms, rate: 200kbit, nat_timeout: 30s}]")
			world.Decisions = nil
			test(t, Config{World: world, Workers: 1})
		})
	}
}

func (r *publishingRun) publishRows() {
	r.serial++
	r.Publish(r.Now(), len(r.stations)-1, slices.Clone(r.rows))
}

func (r *publishingRun) removeStation(id fleet.StationID) {
	r.rows = slices.DeleteFunc(r.rows, func(row fleet.Station) bool { return row.ID == id })
	r.publishRows()
}

func (r *publishingRun) runFor(duration time.Duration) {
	require.NoError(r.t, r.RunUntil(r.t.Context(), r.Now()+duration))
}

// listLagging returns the indexes of the stations of the newest revision that lack it.
func (r *publishingRun) listLagging() (lagging []int) {
	for _, row := range r.rows {
		if index := scenario.ToIndex(row.ID); r.GetSerial(index) != r.serial {
			lagging = append(lagging, index)
		}
	}
	return lagging
}

func (r *publishingRun) expectSpreadWithin(timeout time.Duration) {
	r.t.Helper()
	startedAt := r.Now()
	for len(r.listLagging()) > 0 && r.Now() < startedAt+timeout {
		r.runFor(time.Second)
	}
	require.Empty(r.t, r.listLagging(), "stations without serial number %d after %v", r.serial, timeout)
	r.t.Logf("serial number %d took %v", r.serial, r.Now()-startedAt)
}

// listPlainMembers returns the indexes of the members of station 0's cell that are no field relay.
func (r *publishingRun) listPlainMembers() (cell *placement.Cell, members []int) {
	cell = placement.Get(r.GetFleet()).FindAreaCell(1)
	for _, member := range cell.Members {
		if field := placement.Get(r.GetFleet()).FindFieldCell(member.ID); member != field.Relay && member != field.SecondaryRelay {
			members = append(members, scenario.ToIndex(member.ID))
		}
	}
	return cell, members
}

// countInvitations opens a decision at the first of members, and returns how many of the others join it.
func (r *publishingRun) countInvitations(members ...int) (count int) {
	var call *engine.Call
	r.Call(r.Now(), members[0], func(now clock.Now, e Engine) {
		call = e.Open(now, decision.Request{Action: fmt.Sprint("open ", now.Mono), Members: r.world.GetStationNames(members), Rounds: 10, Test: true})
	})
	r.runFor(5 * time.Second)
	for _, member := range members[1:] {
		if _, found := r.ReadRecord(member, call.ID); found {
			count++
		}
	}
	return count
}

func TestRemovedKeyOpensNoDecisionAndKeepsNoSession(t *testing.T) {
	testutil.SkipIfShort(t)
	runWithEachRelayKind(t, func(t *testing.T, config Config) {
		r := startPublishingRun(t, config)
		_, members := r.listPlainMembers()
		require.Equal(t, 2, r.countInvitations(members[:3]...))
		removed := r.world.Stations[members[0]].ID
		r.removeStation(removed)
		r.expectSpreadWithin(10 * time.Second)
		require.Zero(t, r.countInvitations(members[:3]...))
		require.Equal(t, 2, r.countInvitations(members[1:4]...))
		for _, st := range r.stations {
			require.False(t, slices.ContainsFunc(st.readStatus(r.Now()).Peers, func(peer engine.PeerStatus) bool { return peer.Station == removed }))
		}
	})
}

// The relay keeps the previous revision and answers every poll, as one in a thief's hands would.
func TestRemovedRelayCannotWithholdARevision(t *testing.T) {
	testutil.SkipIfShort(t)
	runWithEachRelayKind(t, func(t *testing.T, config Config) {
		r := startPublishingRun(t, config)
		cell, members := r.listPlainMembers()
		r.Kill(members[0], time.Minute, scenario.DiskKeep)
		r.runFor(time.Second)
		r.removeStation(cell.Relay.ID.GetProcess())
		r.runFor(30 * time.Second)
		require.Equal(t, members[:1], r.listLagging())
		r.runFor(28 * time.Second)
		r.expectSpreadWithin(5 * time.Second)
	})
}

func TestPreviousRelayAnnouncesARevisionThatAddsTheNewOne(t *testing.T) {
	testutil.SkipIfShort(t)
	world := expandScenario(t, smallScenario, "fleet.centres=1", "fleet.wired_relays=2")
	world.Decisions = nil
	r := startPublishingRun(t, Config{World: world, Workers: 1})
	r.rows = slices.Delete(r.rows, 40, 42)
	r.publishRows()
	r.expectSpreadWithin(10 * time.Second)
	r.runFor(time.Minute)
	r.rows = slices.Clone(r.GetFleet().Stations())
	r.publishRows()
	r.expectSpreadWithin(10 * time.Second)
}

// The wired relays keep their previous keys and revision, and the stations know no other.
func TestRevisionThatRekeysEveryWiredRelayReachesTheStations(t *testing.T) {
	world := expandScenario(t, smallScenario, "fleet.centres=1", "fleet.wired_relays=2")
	world.Decisions = nil
	r := startPublishingRun(t, Config{World: world, Workers: 1})
	for _, index := range []int{40, 41} {
		r.rows[index].PublicKey = fleet.PrivateKey{8: byte(index)}.DerivePublicKey()
	}
	r.publishRows()
	r.runFor(10 * time.Second)
	require.Equal(t, []int{40, 41}, r.listLagging())
}

// The centre keeps the previous revision and answers every poll, as one in a thief's hands would.
func TestRevisionFromAnyStationRemovesTheOnlyCentre(t *testing.T) {
	testutil.SkipIfShort(t)
	runWithEachRelayKind(t, func(t *testing.T, config Config) {
		r := startPublishingRun(t, config)
		_, members := r.listPlainMembers()
		r.rows, r.serial = r.rows[:len(r.rows)-1], r.serial+1
		r.Publish(r.Now(), members[0], r.rows)
		r.expectSpreadWithin(2 * time.Minute)
	})
}

func TestDarkTowerCatchesUpOnItsReturn(t *testing.T) {
	testutil.SkipIfShort(t)
	runWithEachRelayKind(t, func(t *testing.T, config Config) {
		r := startPublishingRun(t, config)
		r.ApplyFault(scenario.Fault{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultTowerOutage, For: 5 * time.Minute}, Towers: []int{0}})
		for index := range 3 {
			r.runFor(time.Minute)
			r.removeStation(r.world.Stations[r.world.Towers[1].Stations[index]].ID)
		}
		r.runFor(2*time.Minute - time.Second)
		require.Equal(t, r.world.Towers[0].Stations, r.listLagging())
		r.expectSpreadWithin(time.Minute)
	})
}

func TestRestartedCentreCompletesTheSpread(t *testing.T) {
	testutil.SkipIfShort(t)
	runWithEachRelayKind(t, func(t *testing.T, config Config) {
		r := startPublishingRun(t, config)
		r.removeStation(1)
		r.Schedule(r.Now(), func() { r.Kill(len(r.stations)-1, 10*time.Second, scenario.DiskKeep) })
		r.runFor(9 * time.Second)
		require.Len(t, r.listLagging(), len(r.rows)-1)
		r.expectSpreadWithin(10 * time.Second)
		r.Kill(len(r.stations)-1, time.Second, scenario.DiskEmpty)
		r.runFor(time.Second / 2)
		require.Len(t, r.listLagging(), 1)
		r.expectSpreadWithin(5 * time.Second)
	})
}

// slowVerifier withholds each update from its host while *isHeld.
type slowVerifier struct {
	*engine.Engine
	isHeld *bool
	update *fleetsync.Update
}

func (e *slowVerifier) Advance(now clock.Now) engine.Output {
	output := e.Engine.Advance(now)
	if e.update, output.FleetUpdate = cmp.Or(output.FleetUpdate, e.update), nil; !*e.isHeld {
		e.update, output.FleetUpdate = nil, e.update
	}
	return output
}

func TestOldDiskJoinsNoDecisionBeforeItHasCaughtUp(t *testing.T) {
	testutil.SkipIfShort(t)
	runWithEachRelayKind(t, func(t *testing.T, config Config) {
		isHeld := false
		config.NewEngine = func(_ int, now clock.Now, config engine.Config) (Engine, error) {
			e, err := engine.New(now, config)
			return &slowVerifier{Engine: e, isHeld: &isHeld}, err
		}
		r := startPublishingRun(t, config)
		_, members := r.listPlainMembers()
		removed, restored := members[0], members[1]
		r.removeStation(r.world.Stations[removed].ID)
		r.expectSpreadWithin(10 * time.Second)
		isHeld = true
		r.Kill(restored, time.Second, scenario.DiskEmpty)
		r.runFor(20 * time.Second)
		require.Equal(t, []int{restored}, r.listLagging())
		require.Contains(t, r.stations[restored].readStatus(r.Now()).NotReadyReason, "newer fleet file")
		require.Equal(t, 1, r.countInvitations(members[2], members[3], restored))
		isHeld = false
		r.expectSpreadWithin(30 * time.Second)
		r.runFor(5 * time.Second)
		require.Equal(t, 2, r.countInvitations(members[2], members[3], restored))
	})
}

func TestRevisionWithWrongAddressesIsCorrectedWithoutAVisit(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, isWrong := range map[string]func(row *fleet.Station) bool{
		"relays and centre": func(row *fleet.Station) bool { return !row.CanBeMember() },
		"all nodes":         func(*fleet.Station) bool { return true },
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachRelayKind(t, func(t *testing.T, config Config) {
				r := startPublishingRun(t, config)
				for index := range r.rows {
					if isWrong(&r.rows[index]) {
						r.rows[index].Address = netip.AddrPortFrom(r.rows[index].Address.Addr(), stationPort+1)
					}
				}
				r.publishRows()
				r.expectSpreadWithin(2 * time.Minute)
				// A restart forgets the addresses that datagrams have come from.
				for index := range r.stations {
					r.Kill(index, time.Second, scenario.DiskKeep)
				}
				r.runFor(time.Minute)
				r.rows = slices.Clone(r.GetFleet().Stations())
				r.publishRows()
				r.expectSpreadWithin(time.Minute)
			})
		})
	}
}

func TestNodeWithoutSignersTakesNoRevisionAndBlocksNone(t *testing.T) {
	testutil.SkipIfShort(t)
	runWithEachRelayKind(t, func(t *testing.T, config Config) {
		declared, err := config.World.BuildFleet(GetAddress)
		require.NoError(t, err)
		relay := scenario.ToIndex(placement.Get(declared).FindAreaCell(1).Relay.ID.GetProcess())
		config.NewEngine = func(station int, now clock.Now, config engine.Config) (Engine, error) {
			if station == relay {
				config.Snapshot = nil
			}
			return engine.New(now, config)
		}
		r := startPublishingRun(t, config)
		_, members := r.listPlainMembers()
		r.removeStation(r.world.Stations[members[0]].ID)
		r.runFor(40 * time.Second)
		require.Equal(t, []int{relay}, r.listLagging())
	})
}

var (
	revocationScenario = flag.String("revocation-scenario", "", "scenario `file` for TestRevocationUnderLoad, which drops its faults and adds a centre")
	publishingSeed     = flag.Int("publishing-seed", 1, "seed of the tests of publishing")
)

// TestRevocationUnderLoad compares a run in which one station is removed with one in which none is.
func TestRevocationUnderLoad(t *testing.T) {
	testutil.SkipIfShort(t)
	text := []byte(`{duration: 12s, fleet: {stations: 120, towers: 3, wired_relays: 2}, network: {loss: 0.1},
	  load: {rate: 5, group_size: {min: 3, max: 8}, hotspot: {area: 0.3, share: 0.9}, rounds: 10, deadline: 10s}}`)
	if *revocationScenario != "" {
		var err error
		text, err = os.ReadFile(*revocationScenario)
		require.NoError(t, err)
	}
	const publishAt, timeout, maxBytes = 5 * time.Second, time.Minute, 2000
	var goRates [2]float64
	var byteCounts [2][]int
	for index, isPublished := range []bool{false, true} {
		world := expandScenario(t, string(text), "fleet.centres=1", "faults=[]", fmt.Sprint("seed=", *publishingSeed))
		// The removed station's own decisions would fail for the right reason.
		removed := world.Decisions[0].Initiator
		world.Decisions = slices.DeleteFunc(world.Decisions, func(d scenario.Decision) bool { return slices.Contains(d.Members, removed) })
		for index := range world.Decisions {
			world.Decisions[index].Index = index
		}
		r := startPublishingRun(t, Config{World: world})
		r.runFor(publishAt)
		if isPublished {
			r.removeStation(world.Stations[removed].ID)
		}
		for elapsed, previous := time.Second, 0; elapsed <= timeout; elapsed += time.Second {
			if r.runFor(time.Second); len(r.listLagging()) != previous {
				previous = len(r.listLagging())
				t.Logf("after %v, %d of %d nodes lag", elapsed, previous, len(r.rows))
			}
		}
		require.LessOrEqual(t, len(r.listLagging()), len(r.rows)/1000)
		// A decision's bytes vary between the two runs by more than the revocation's, so only stations that are in none count.
		isMember := map[int]bool{removed: true}
		for _, d := range world.Decisions {
			for _, member := range d.Members {
				isMember[member] = true
			}
		}
		for _, st := range r.stations[:world.Scenario.Fleet.Stations] {
			if isMember[st.index] {
				continue
			}
			sent, received := st.shard.model.TakeLinkBytes(st.index)
			byteCounts[index] = append(byteCounts[index], int(sent+received+st.loadUsage.BytesSent+st.loadUsage.BytesReceived))
		}
		require.NoError(t, r.Run(t.Context()))
		result, err := r.collector.Check(check.Options{})
		require.NoError(t, err)
		summary := report.New(result)
		require.Empty(t, summary.ViolationList)
		goRates[index] = *summary.GoRate
	}
	var added []int
	total := 0
	for index, count := range byteCounts[1] {
		added, total = append(added, count-byteCounts[0][index]), total+count-byteCounts[0][index]
	}
	slices.Sort(added)
	// The difference includes the chance of each keepalive's loss in both runs, which the 1st percentile shows.
	withinCount, _ := slices.BinarySearch(added, maxBytes)
	t.Logf("GO rate %.4f without and %.4f with the revocation; added bytes sent and received by %d stations: mean %d, 1st percentile %d, median %d, 90th %d, 99th %d, %d under %d",
		goRates[0], goRates[1], len(added), total/len(added), added[len(added)/100], added[len(added)/2], added[len(added)*9/10], added[len(added)*99/100], withinCount, maxBytes)
	require.GreaterOrEqual(t, goRates[1], goRates[0]-0.002)
	require.Less(t, total/len(added), maxBytes)
}
