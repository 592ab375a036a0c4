package centre_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/otfabric/go-iec104/asdu"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/centre/scada"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

var closeRequest = decision.Request{Action: "close tie", Deadline: 7 * time.Second}

func (m *master) requireInvalidValue(address asdu.IOA, expected any) {
	m.fleet.t.Helper()
	values := m.listValues(address)
	require.Equal(m.fleet.t, fmt.Sprint(expected, " IV"), values[len(values)-1], values)
}

// runPartialSwitch leaves an unresolved incident of "close tie".
func (f scadaFleet) runPartialSwitch() decision.ID {
	f.stations[1].result = decision.ResultFailed
	id := f.stations[0].openAttempt(closeRequest, f.stations...)
	f.runFor(orderDuration)
	return id
}

func TestStatePointKeepsAnIncidentAfterAnUnknownOutcomeBecomesNoGo(t *testing.T) {
	runScadaFleet(t, func(f scadaFleet) {
		m := f.connectMaster(f.startServer(0))
		id := f.runPartialSwitch()
		f.stations[1].vote = protocol.VoteNone
		f.stations[0].openAttempt(closeRequest, f.stations...)
		f.runFor(time.Second)
		f.nodes[3].cutLink(25 * time.Second)
		f.runFor(time.Minute)
		require.Contains(t, m.listValues(closeState), fmt.Sprint(scada.StateUnknown, " good"))
		m.requireLastValue(closeState, scada.StateFailed)
		f.resolveDecision(f.nodes[3], id, 0, true)
		f.runFor(time.Second)
		m.requireLastValue(closeState, scada.StateResolved)
	})
}

func TestStatePointShowsAnIncidentFromLongBeforeTheStart(t *testing.T) {
	runScadaFleet(t, func(f scadaFleet) {
		f.runPartialSwitch()
		time.Sleep(3 * time.Hour)
		f.runFor(time.Minute)
		f.connectMaster(f.startServer(0)).requireLastValue(closeState, scada.StateFailed)
	})
}

func TestStatePointFollowsASmallerGroup(t *testing.T) {
	runScadaFleet(t, func(f scadaFleet) {
		m := f.connectMaster(f.startServer(0))
		f.stations[0].runVetoedAttempt(closeRequest, f.stations...)
		m.requireLastValue(closeState, scada.StateNoGo)
		f.stations[0].runAttempt(closeRequest, f.stations[:2]...)
		f.runFor(orderDuration)
		m.requireInvalidValue(closeState, scada.StateSwitched)
	})
}

func TestStatePointIsValidOnlyWhileAMemberIsCurrent(t *testing.T) {
	testutil.SkipIfShort(t)
	runScadaFleet(t, func(f scadaFleet) {
		m := f.connectMaster(f.startServer(0))
		f.stations[0].runVetoedAttempt(closeRequest, f.stations...)
		valueCount := len(m.listValues(closeState))
		f.stations[0].cutLink(time.Hour)
		f.stations[1].cutLink(time.Hour)
		f.runFor(2 * time.Minute)
		require.Len(t, m.listValues(closeState), valueCount, "changes while one member reports")
		f.stations[2].cutLink(time.Minute)
		f.runFor(31 * time.Second)
		m.requireInvalidValue(closeState, scada.StateNoGo)
		m.requireInvalidValue(failedAlarm, false)
		f.runFor(time.Minute)
		m.requireLastValue(closeState, scada.StateNoGo)
		m.requireLastValue(failedAlarm, false)
	})
}

func TestStatePointIsInvalidWhileTheDiskIsNearlyFull(t *testing.T) {
	runScadaFleet(t, func(f scadaFleet) {
		disk := &sizedFS{FS: vfs.NewMem()}
		f.startCentreOnSizedDisk(f.nodes[3], disk)
		f.runFor(20 * time.Second)
		m := f.connectMaster(f.startServer(0))
		f.stations[0].runVetoedAttempt(closeRequest, f.stations...)
		disk.isFull.Store(true)
		f.runFor(20 * time.Second)
		f.stations[0].runAttempt(closeRequest, f.stations...)
		m.requireInvalidValue(closeState, scada.StateNoGo)
		disk.isFull.Store(false)
		f.runFor(time.Minute)
		m.requireLastValue(closeState, scada.StateSwitched)
	})
}

func TestStatePointIsValidAgainIfAnUnansweredCommandOpenedNothing(t *testing.T) {
	runScadaFleet(t, func(f scadaFleet) {
		m, member := f.connectMaster(f.startServer(0)), f.stations[0]
		// The first member opens the decision, is cut off before its reply, and loses it with its disk.
		member.cutAfterOpening = time.Minute
		m.sendRequests(newSelectAndExecute(asdu.DoubleOn)...)
		m.requireResponses(confirmed, confirmed, notSwitched)
		m.requireInvalidValue(closeState, scada.StateNone)
		member.replaceDisk()
		member.tripBreaker()
		f.runFor(2 * time.Minute)
		m.requireLastValue(closeState, scada.StateNone)
	})
}

func TestAcknowledgedIncidentIsCountedUntilItIsResolved(t *testing.T) {
	runScadaFleet(t, func(f scadaFleet) {
		m, id := f.connectMaster(f.startServer(0)), f.runPartialSwitch()
		_, err := f.centres[0].Alarms.AcknowledgeAlarms(f.t.Context(), id, nil, "alice")
		require.NoError(t, err)
		for _, expectedCount := range []int{1, 0} {
			f.runFor(time.Second)
			status, err := f.centres[0].GetStatus(f.t.Context())
			require.NoError(t, err)
			require.Equal(t, expectedCount, status.OpenAlarms[alarm.Failed], "the count of gonogo_open_alarms")
			m.requireLastValue(failedAlarm, expectedCount == 1)
			if expectedCount == 1 {
				f.resolveDecision(f.nodes[3], id, 0, true)
			}
		}
	})
}

func TestStatePointAsksNoMemberAboutAScheduledDecision(t *testing.T) {
	runScadaFleet(t, func(f scadaFleet) {
		m, sentCount := f.connectMaster(f.startServer(0)), 0
		f.nodes[3].handleRPC = func(event rpc.Event) {
			if f.centres[0].HandleEvent(event); event.Kind == rpc.KindCentreCall {
				sentCount++
			}
		}
		f.stations[0].openAttempt(decision.Request{Action: "close tie", Deadline: 30 * time.Minute}, f.stations...)
		f.runFor(30 * time.Second)
		m.requireLastValue(closeState, scada.StatePending)
		require.Zero(t, sentCount, "calls")
	})
}
