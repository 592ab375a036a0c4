package centre_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

const wiredMemberCount = 6

// livenessTest is an idle virtualFleet of two towers and two wired relays.
type livenessTest struct {
	*virtualFleet
	members, relays []*virtualNode
	// reportCount counts the members' reports to the first centre.
	reportCount int
	// dropsLiveness keeps the relays' lists from that centre.
	dropsLiveness bool
	// droppedMember, unless zero, is the member whose reports it does not get.
	droppedMember fleet.StationID
}

func runLivenessTest(t *testing.T, test func(l *livenessTest)) {
	runVirtualFleet(t, wiredMemberCount+2, func(f *virtualFleet) {
		rows := slices.Clone(f.fleet.Stations())
		for index := range f.stations {
			if rows[index].RelayOnly = index >= wiredMemberCount; rows[index].RelayOnly {
				rows[index].Link.Rate = 1000 * fleet.Mbit
			} else {
				rows[index].Tower = fleet.Tower{Name: []string{"north", "south"}[2*index/wiredMemberCount], Rate: fleet.Mbit}
			}
		}
		f.replaceFleet(rows, f.nodes)
		l := &livenessTest{virtualFleet: f, members: f.stations[:wiredMemberCount], relays: f.stations[wiredMemberCount:]}
		l.observeFirstCentre()
		f.runFor(time.Minute)
		test(l)
	})
}

func (l *livenessTest) observeFirstCentre() {
	node := l.nodes[len(l.stations)]
	node.handleRPC = func(event rpc.Event) {
		if event.Kind == rpc.KindReport && event.Peer <= wiredMemberCount {
			l.reportCount++
		}
		if (event.Kind != rpc.KindLiveness || !l.dropsLiveness) && event.Peer != l.droppedMember {
			node.centre.HandleEvent(event)
		}
	}
}

func (l *livenessTest) listAlarmed(alarmType client.AlarmType) (names []string) {
	for _, alarm := range l.nodes[len(l.stations)].centre.Stations.ListStationAlarms()[alarmType] {
		names = append(names, slices.DeleteFunc(slices.Clone(alarm.Stations), func(name string) bool { return name == "s7" || name == "s8" })...)
	}
	return names
}

// requireNoSilence returns the number of the members' reports in duration.
func (l *livenessTest) requireNoSilence(duration time.Duration) (reportCount int) {
	l.t.Helper()
	l.reportCount = 0
	for range duration / time.Second {
		l.runFor(time.Second)
		require.Empty(l.t, slices.Concat(l.listAlarmed(client.AlarmSilent), l.listAlarmed(client.AlarmTowerSilent)), "silent members")
	}
	return l.reportCount
}

func TestWiredRelayReportsLivenessInPlaceOfHeartbeats(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, test := range map[string]func(l *livenessTest){
		"idle members": func(l *livenessTest) {
			require.LessOrEqual(l.t, l.requireNoSilence(7*time.Minute), 2*wiredMemberCount, "heartbeats")
			require.NoError(l.t, l.centres[0].CheckHistory(decision.ID{}, decision.ID{}))
			require.WithinDuration(l.t, time.Now(), l.centres[0].Stations.DescribeFleet().Stations[0].LastContact, 35*time.Second, "a keepalive and the interval of the lists")
		},
		"a device moves": func(l *livenessTest) {
			report := newEquipmentReport(1)
			for _, report.Devices[0].Position = range []string{"open", "closed"} {
				l.members[0].reportEquipment(report)
				require.NotZero(l.t, l.requireNoSilence(16*time.Second), "reports")
				l.runFor(time.Minute)
			}
		},
		"one relay stops": func(l *livenessTest) {
			l.relays[0].stopProcess()
			l.requireNoSilence(time.Minute)
			require.LessOrEqual(l.t, l.requireNoSilence(time.Minute), wiredMemberCount, "heartbeats")
		},
		"both relays stop": func(l *livenessTest) {
			l.relays[0].stopProcess()
			l.relays[1].stopProcess()
			l.requireNoSilence(95 * time.Second)
		},
		"the centre gets no list": func(l *livenessTest) {
			l.dropsLiveness = true
			l.requireNoSilence(time.Minute)
		},
		"the centre restarts": func(l *livenessTest) {
			node := l.nodes[len(l.stations)]
			node.startProcess()
			l.startCentre(node)
			l.observeFirstCentre()
			l.requireNoSilence(time.Minute)
			require.LessOrEqual(l.t, l.requireNoSilence(time.Minute), wiredMemberCount, "heartbeats")
		},
		"a member stops": func(l *livenessTest) {
			l.members[1].stopProcess()
			l.runFor(time.Minute)
			require.Equal(l.t, []string{"s2"}, l.listAlarmed(client.AlarmSilent))
		},
		"a member's reports are lost": func(l *livenessTest) {
			l.droppedMember = l.members[1].row.ID
			l.members[1].reportEquipment(newEquipmentReport(1))
			l.runFor(time.Minute)
			require.Equal(l.t, []string{"s2"}, l.listAlarmed(client.AlarmSilent))
			l.droppedMember = 0
			l.runFor(20 * time.Second)
			l.requireNoSilence(2 * time.Minute)
		},
		"a tower goes dark": func(l *livenessTest) {
			for _, member := range l.members[:wiredMemberCount/2] {
				member.cutLink(time.Minute)
			}
			l.runFor(26 * time.Second)
			require.Equal(l.t, []string{"s1", "s2", "s3"}, l.listAlarmed(client.AlarmTowerSilent))
			l.runFor(55 * time.Second)
			l.requireNoSilence(time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) { runLivenessTest(t, test) })
	}
}

// The keepalives are longest after some minutes, and the offsets cover their phases.
func TestIdleFleetShowsTheTrueLastContactAndNoTowerSilentWithoutItsRelays(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, offset := range []time.Duration{4 * time.Second, 12 * time.Second, 20 * time.Second} {
		runLivenessTest(t, func(l *livenessTest) {
			l.runFor(3*time.Minute + offset)
			l.members[1].stopProcess()
			stoppedAt := time.Now()
			l.runFor(time.Minute)
			assert.WithinRange(l.t, l.centres[0].Stations.DescribeFleet().Stations[1].LastContact, stoppedAt.Add(-35*time.Second), stoppedAt.Add(2*time.Second), "last contact")
			l.members[1].startProcess()
			l.runFor(time.Minute)
			l.relays[0].stopProcess()
			l.relays[1].stopProcess()
			l.requireNoSilence(time.Minute)
		})
	}
}
