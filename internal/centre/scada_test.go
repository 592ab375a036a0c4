package centre_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/otfabric/go-iec104/asdu"
	iec104client "github.com/otfabric/go-iec104/client"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/centre/catalogue"
	"github.com/pelham-grid/gonogo/internal/centre/scada"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

const (
	operatorAddress, observerAddress = "127.0.0.2", "127.0.0.3"

	tieCommand, unknownActionCommand, closeState, openState, unknownActionState, failedAlarm = 1, 2, 11, 12, 13, 21
)

var scadaConfig = scada.Config{
	ListenAddress: "127.0.0.1:0", CommonAddress: 7, Alarms: map[string]int{"failed": failedAlarm},
	Masters: []scada.Master{{Name: "ems", Address: operatorAddress, CanOperate: true}, {Name: "display", Address: observerAddress}},
	Actions: []scada.Action{
		{Action: "Close tie", Members: []string{"s3", "s1", "s2"}, Command: tieCommand, Value: "on", State: closeState, VoteTime: new(5 * time.Second)},
		{Action: "open tie", Members: []string{"s1", "s2", "s3"}, Command: tieCommand, Value: "off", State: openState},
		{Action: "close tie 2", Members: []string{"s1", "s2"}, Command: unknownActionCommand, Value: "on", State: unknownActionState},
	},
}

// pipeListener accepts in-memory connections, which the virtual clock needs.
type pipeListener struct {
	ctx         context.Context
	cancel      func()
	connections chan net.Conn
}

type pipeConnection struct {
	net.Conn
	remote string
}

func (c pipeConnection) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(c.remote), 1))
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.cancel()
	return nil
}

func (l *pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// scadaFleet has three stations whose controllers have the actions "close tie" and "open tie".
type scadaFleet struct{ *virtualFleet }

func runScadaFleet(t *testing.T, test func(f scadaFleet)) {
	require.NoError(t, scadaConfig.Validate())
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		for _, station := range f.stations {
			station.operateEquipment = func(now clock.Now, action string) {
				if station.result == decision.ResultSwitched && strings.HasSuffix(action, "tie") {
					station.engine.SetEquipment(now, station.describeBreaker(feed.NormalizeAction(action)))
				}
			}
			station.scheduleInput(0, func(now clock.Now) { station.engine.SetEquipment(now, station.describeBreaker("")) })
		}
		f.runFor(3 * time.Second)
		test(scadaFleet{f})
	})
}

// describeBreaker returns the equipment of a station whose breaker is in the position of lastAction.
func (n *virtualNode) describeBreaker(lastAction string) []feed.Item {
	var report client.EquipmentReport
	for _, action := range []string{"close tie", "open tie"} {
		report.Actions = append(report.Actions, client.ActionTemplate{Action: action, Members: []string{"s1", "s2", "s3"}, InPosition: action == lastAction})
	}
	items, err := catalogue.ConvertReport(n.fleet.fleet, report)
	require.NoError(n.fleet.t, err)
	return items
}

func (n *virtualNode) tripBreaker() {
	n.scheduleInput(0, func(now clock.Now) { n.engine.SetEquipment(now, n.describeBreaker("open tie")) })
}

// startServer stands for a new process, since a server has no state on disk.
func (f scadaFleet) startServer(centreIndex int) *pipeListener {
	ctx, cancel := context.WithCancel(f.t.Context())
	listener := &pipeListener{ctx, cancel, make(chan net.Conn, 1)}
	server := scada.New(scadaConfig, f.nodes[len(f.stations)+centreIndex].centre, time.Now, slog.New(slog.NewTextHandler(f.t.Output(), nil)))
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(f.t, server.Serve(ctx, listener)) })
	f.t.Cleanup(running.Wait)
	return listener
}

// master records what it receives.
type master struct {
	*iec104client.Client
	fleet      scadaFleet
	connection net.Conn

	mutex sync.Mutex
	// responses has those to commands, and values every value of each point.
	responses []string
	values    map[asdu.IOA][]string
}

func (m *master) DialContext(context.Context, string, string) (net.Conn, error) {
	return m.connection, nil
}

func (m *master) HandleASDU(message *asdu.ASDU) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if message.Type.IsProcessCommand() {
		m.responses = append(m.responses, map[bool]string{false: "+", true: "-"}[message.Negative]+message.Cause.String())
	}
	for _, object := range message.Objects {
		switch point := object.(type) {
		case asdu.SinglePoint:
			m.values[point.IOA] = append(m.values[point.IOA], fmt.Sprint(point.Value, " ", point.Quality))
		case asdu.MeasuredScaled:
			m.values[point.IOA] = append(m.values[point.IOA], fmt.Sprint(point.Value, " ", point.Quality))
		}
	}
}

func (f scadaFleet) tryConnect(listener *pipeListener, address string) (m *master, err error) {
	own, other := net.Pipe()
	listener.connections <- pipeConnection{other, address}
	m = &master{fleet: f, connection: own, values: map[asdu.IOA][]string{}}
	f.runFor(time.Second)
	f.runCall(func(ctx context.Context) {
		if m.Client, err = iec104client.Dial(ctx, "pipe", iec104client.WithDialer(m), iec104client.WithHandler(m)); err == nil {
			f.t.Cleanup(func() { m.Close() })
			_, err = m.Interrogate(ctx, 7, asdu.QOIStation)
		}
	})
	return m, err
}

func (f scadaFleet) connectMaster(listener *pipeListener) *master {
	m, err := f.tryConnect(listener, operatorAddress)
	require.NoError(f.t, err)
	return m
}

func newCommand(state asdu.DoubleState, isSelect bool) *asdu.ASDU {
	return asdu.New(asdu.CauseActivation, 7, asdu.DoubleCommand{IOA: tieCommand, Value: state, Select: isSelect})
}

func newSelectAndExecute(state asdu.DoubleState) []*asdu.ASDU {
	return []*asdu.ASDU{newCommand(state, true), newCommand(state, false)}
}

// sendRequests lets no virtual time pass.
func (m *master) sendRequests(requests ...*asdu.ASDU) {
	for _, request := range requests {
		require.NoError(m.fleet.t, m.Send(m.fleet.t.Context(), request))
	}
}

const confirmed, refused, terminated, notSwitched = "+activation-con", "-activation-con", "+activation-term", "-activation-term"

func (m *master) countResponses() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.responses)
}

// requireResponses waits for as many responses as are expected, and a second for further ones.
func (m *master) requireResponses(expected ...string) {
	m.fleet.t.Helper()
	for deadline := time.Now().Add(3 * time.Minute); m.countResponses() < len(expected) && time.Now().Before(deadline); {
		m.fleet.runFor(100 * time.Millisecond)
	}
	m.fleet.runFor(time.Second)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	require.Equal(m.fleet.t, expected, m.responses)
	m.responses = nil
}

func (m *master) listValues(address asdu.IOA) []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.values[address])
}

func (m *master) requireLastValue(address asdu.IOA, expected any) {
	m.fleet.t.Helper()
	values := m.listValues(address)
	require.Equal(m.fleet.t, fmt.Sprint(expected, " good"), values[len(values)-1], values)
}

func (f scadaFleet) findLatestDecision() decision.View {
	views, err := f.centres[0].List(f.t.Context(), decision.ID{}, 1, true)
	require.NoError(f.t, err)
	return views[0]
}

func TestMasterSwitchesAnActionAndItsReverse(t *testing.T) {
	runScadaFleet(t, func(f scadaFleet) {
		m, watcher := f.connectMaster(f.startServer(0)), f.connectMaster(f.startServer(1))
		for count, state := range []asdu.DoubleState{asdu.DoubleOn, asdu.DoubleOff, asdu.DoubleOn} {
			m.sendRequests(newSelectAndExecute(state)...)
			m.requireResponses(confirmed, confirmed, terminated)
			f.requireExecutionCount(count + 1)
		}
		require.Equal(t, []string{"0 good", "1 good", "2 good", "3 good", "1 good", "2 good", "3 good"}, m.listValues(closeState))
		require.Equal(t, []string{"0 IV"}, m.listValues(unknownActionState))
		require.Equal(t, "scada:ems@s4", f.findLatestDecision().OpenedBy)
		f.runFor(20 * time.Second)
		watcher.requireLastValue(openState, scada.StateSwitched)
		f.connectMaster(f.startServer(0)).requireLastValue(closeState, scada.StateSwitched)
	})
}

func TestRepeatedCommandSwitchesOnce(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, test := range map[string]struct {
		// startOther returns the server that gets the repeat, delay after the first command.
		startOther func(f scadaFleet, first *pipeListener) *pipeListener
		delay      time.Duration
	}{
		"another connection":           {func(_ scadaFleet, first *pipeListener) *pipeListener { return first }, 0},
		"the other centre at once":     {func(f scadaFleet, _ *pipeListener) *pipeListener { return f.startServer(1) }, 0},
		"the other centre a bit later": {func(f scadaFleet, _ *pipeListener) *pipeListener { return f.startServer(1) }, 600 * time.Millisecond},
		"a centre that gets no reports": {func(f scadaFleet, _ *pipeListener) *pipeListener {
			node := f.nodes[len(f.nodes)-1]
			node.handleRPC = func(event rpc.Event) {
				if event.Kind != rpc.KindReport {
					node.centre.HandleEvent(event)
				}
			}
			return f.startServer(1)
		}, 600 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runScadaFleet(t, func(f scadaFleet) {
				listener := f.startServer(0)
				first, second := f.connectMaster(listener), f.connectMaster(test.startOther(f, listener))
				first.sendRequests(append(newSelectAndExecute(asdu.DoubleOn), newCommand(asdu.DoubleOn, false))...)
				f.runFor(test.delay)
				second.sendRequests(newSelectAndExecute(asdu.DoubleOn)...)
				second.requireResponses(confirmed, confirmed, terminated)
				first.requireResponses(confirmed, confirmed, confirmed, terminated, terminated)

				// A master that has lost the termination repeats the command, also at a new process.
				for _, repeater := range []*master{second, f.connectMaster(f.startServer(0))} {
					repeater.sendRequests(newSelectAndExecute(asdu.DoubleOn)...)
					repeater.requireResponses(refused, refused)
				}
				f.runFor(time.Minute)
				for _, repeater := range []*master{first, second} {
					repeater.sendRequests(newSelectAndExecute(asdu.DoubleOn)...)
					repeater.requireResponses(refused, refused)
				}
				f.requireExecutionCount(1)
				f.stations[2].tripBreaker()
				first.sendRequests(newSelectAndExecute(asdu.DoubleOn)...)
				first.requireResponses(confirmed, confirmed, terminated)
				f.requireExecutionCount(2)
			})
		})
	}
}

// The first centre gets no report, and the first command arrives just before a full hour.
func TestCentreWithoutReportsSwitchesNoRepeat(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, delay := range []time.Duration{600 * time.Millisecond, 10 * time.Second, 5 * time.Minute, 2*time.Hour + time.Minute} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			runScadaFleet(t, func(f scadaFleet) {
				f.runFor(time.Until(time.Now().Truncate(time.Hour).Add(time.Hour - 10*time.Second)))
				first, second := f.connectMaster(f.startServer(1)), f.connectMaster(f.startServer(0))
				f.runFor(time.Until(time.Now().Round(time.Hour).Add(-300 * time.Millisecond)))
				f.dropReports()
				first.sendRequests(newSelectAndExecute(asdu.DoubleOn)...)
				f.runFor(delay)
				second.sendRequests(newSelectAndExecute(asdu.DoubleOn)...)
				f.requireExecutionCount(1)
				first.requireResponses(confirmed, confirmed, terminated)
				if delay < time.Second {
					second.requireResponses(confirmed, confirmed, terminated)
				} else {
					second.requireResponses(refused, refused)
				}
				for index, state := range []asdu.DoubleState{asdu.DoubleOff, asdu.DoubleOn} {
					second.sendRequests(newSelectAndExecute(state)...)
					second.requireResponses(confirmed, confirmed, terminated)
					require.Len(t, f.executed, 2+index)
				}
			})
		})
	}
}

// A centre pauses between its question and its opening call, while other decisions of the action run.
func TestMemberOpensNothingOnAStateThatHasChanged(t *testing.T) {
	runScadaFleet(t, func(f scadaFleet) {
		var states []centre.MemberActionState
		f.runCall(func(ctx context.Context) {
			states, _ = f.centres[0].FetchActionStates(ctx, []fleet.StationID{1, 2, 3}, "close tie")
		})
		request := decision.Request{Members: []string{"s1", "s2", "s3"}, Action: "close tie"}
		f.openDecision(f.centres[1], request)
		f.requireExecutionCount(1)
		var err error
		f.runCall(func(ctx context.Context) { _, _, err = f.centres[0].OpenIfUnchanged(ctx, request, &states[0]) })
		f.requireCode(err, decision.CodeConflict)
		f.requireExecutionCount(1)
	})
}

func TestTerminationIsNegativeUnlessEveryMemberHasSwitched(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault   func(f scadaFleet)
		expectedState scada.State
		// expectedRepeat is the response to the next select.
		expectedRepeat string
	}{
		"veto":      {func(f scadaFleet) { f.stations[1].vote = protocol.VoteNo }, scada.StateNoGo, confirmed},
		"failed":    {func(f scadaFleet) { f.stations[1].result = decision.ResultFailed }, scada.StateFailed, refused},
		"no result": {func(f scadaFleet) { f.stations[1].result = "" }, scada.StateUnknown, refused},
		"cancelled": {func(f scadaFleet) {
			f.stations[1].vote = protocol.VoteNone
			f.runFor(time.Second)
			require.NoError(f.t, f.tryCancel(f.centres[0], f.findLatestDecision().Spec.ID))
		}, scada.StateNoGo, refused},
	} {
		t.Run(name, func(t *testing.T) {
			runScadaFleet(t, func(f scadaFleet) {
				m := f.connectMaster(f.startServer(0))
				m.sendRequests(newSelectAndExecute(asdu.DoubleOn)...)
				test.injectFault(f)
				m.requireResponses(confirmed, confirmed, notSwitched)
				m.requireLastValue(closeState, test.expectedState)
				m.requireLastValue(failedAlarm, test.expectedState == scada.StateFailed)
				m.sendRequests(newCommand(asdu.DoubleOn, true))
				m.requireResponses(test.expectedRepeat)
				if test.expectedState == scada.StateFailed {
					f.resolveDecision(f.nodes[len(f.stations)], f.findLatestDecision().Spec.ID, 0, true)
					f.runFor(feed.RepeatPeriod)
					m.sendRequests(newCommand(asdu.DoubleOn, true))
					m.requireResponses(confirmed)
					m.requireLastValue(closeState, scada.StateResolved)
					m.requireLastValue(failedAlarm, false)
				}
			})
		})
	}
}

func TestLaterNoGoDoesNotHideTheDecisionThatHeldTheInterlocks(t *testing.T) {
	for result, expected := range map[decision.Result]struct {
		termination string
		state       scada.State
	}{decision.ResultSwitched: {terminated, scada.StateSwitched}, decision.ResultFailed: {notSwitched, scada.StateFailed}} {
		t.Run(string(result), func(t *testing.T) {
			runScadaFleet(t, func(f scadaFleet) {
				m, slowest := f.connectMaster(f.startServer(0)), f.stations[2]
				slowest.vote, slowest.result = protocol.VoteNone, result
				m.sendRequests(newSelectAndExecute(asdu.DoubleOn)...)
				m.requireResponses(confirmed, confirmed)
				id := f.findLatestDecision().Spec.ID
				f.stations[1].vote = protocol.VoteNo
				f.openDecision(f.centres[0], decision.Request{Members: []string{"s1", "s2", "s3"}, Action: "close tie", Deadline: 10 * time.Second, Rounds: 20})
				f.runFor(time.Second)
				m.requireLastValue(closeState, scada.StatePending)
				slowest.scheduleInput(0, func(now clock.Now) {
					slowest.engine.CastVote(now, id, decision.Ballot{Vote: protocol.VoteYes})
				})
				m.requireResponses(expected.termination)
				for _, repeater := range []*master{m, f.connectMaster(f.startServer(0))} {
					repeater.requireLastValue(closeState, expected.state)
					repeater.sendRequests(newCommand(asdu.DoubleOn, true))
					repeater.requireResponses(refused)
				}
				if result == decision.ResultSwitched {
					f.runFor(time.Minute)
					f.stations[0].tripBreaker()
					m.sendRequests(newSelectAndExecute(asdu.DoubleOn)...)
					m.requireResponses(confirmed, confirmed, notSwitched)
					m.requireLastValue(closeState, scada.StateNoGo)
				}
			})
		})
	}
}

func TestConcurrentActionOfTheGroupDoesNotMakeARepeatANewOrder(t *testing.T) {
	runScadaFleet(t, func(f scadaFleet) {
		m := f.connectMaster(f.startServer(0))
		m.sendRequests(newSelectAndExecute(asdu.DoubleOn)...)
		f.runFor(200 * time.Millisecond)
		f.openDecision(f.centres[0], decision.Request{Members: []string{"s1", "s2", "s3"}, Action: "close tie 3", Deadline: 5 * time.Second, Rounds: 20})
		m.requireResponses(confirmed, confirmed, terminated)
		f.stations[0].tripBreaker()
		f.runFor(20 * time.Second)
		m.sendRequests(newCommand(asdu.DoubleOn, true))
		m.requireResponses(refused)
	})
}

func TestCommandIsRefusedAfterACancellationThatNoReportHasYet(t *testing.T) {
	runScadaFleet(t, func(f scadaFleet) {
		m := f.connectMaster(f.startServer(0))
		f.stations[1].vote = protocol.VoteNo
		m.sendRequests(newSelectAndExecute(asdu.DoubleOn)...)
		m.requireResponses(confirmed, confirmed, notSwitched)
		restore := f.dropReports()
		require.NoError(t, f.tryCancel(f.stations[2], f.findLatestDecision().Spec.ID))
		f.stations[1].vote = protocol.VoteYes
		m.sendRequests(newSelectAndExecute(asdu.DoubleOn)...)
		m.requireResponses(refused, refused)
		restore()
		f.requireExecutionCount(0)
		f.runFor(time.Minute)
		m.sendRequests(newSelectAndExecute(asdu.DoubleOn)...)
		m.requireResponses(confirmed, confirmed, terminated)
	})
}

func TestCommandIsRefusedAfterTheCancellationOfARefusedDecision(t *testing.T) {
	for _, isCancelled := range []bool{false, true} {
		runScadaFleet(t, func(f scadaFleet) {
			m, initiator := f.connectMaster(f.startServer(0)), f.stations[0]
			initiator.extraSyncTime = 3 * time.Second
			_, err := f.tryOpen(initiator, decision.Request{Members: []string{"s1", "s2", "s3"}, Action: "close tie"})
			f.requireCode(err, decision.CodeUnavailable)
			initiator.extraSyncTime = 0
			f.runFor(15 * time.Second)
			view := f.findLatestDecision()
			require.Equal(t, decision.ReasonRefused, view.Reason)
			if isCancelled {
				require.NoError(t, f.tryCancel(initiator, view.Spec.ID))
				m.sendRequests(newSelectAndExecute(asdu.DoubleOn)...)
				m.requireResponses(refused, refused)
				f.requireExecutionCount(0)
				f.runFor(time.Minute)
			}
			m.sendRequests(newSelectAndExecute(asdu.DoubleOn)...)
			m.requireResponses(confirmed, confirmed, terminated)
		})
	}
}

// With max_skew, the centre's execute_at is the latest time, which can follow every result.
func TestReverseActionRightAfterAnEarlySwitchPermitsTheCommand(t *testing.T) {
	runScadaFleet(t, func(f scadaFleet) {
		m := f.connectMaster(f.startServer(0))
		request := decision.Request{Members: []string{"s1", "s2", "s3"}, Action: "close tie", Timing: decision.TimingEarliest, MaxSkew: decision.MaxSkewLimit}
		closeID := f.openDecision(f.centres[0], request)
		for deadline := time.Now().Add(time.Minute); f.stations[0].getView(closeID).Confirmation != decision.ConfirmationCompleted; f.runFor(100 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "the decision has not completed")
		}
		request.Action = "open tie"
		openID := f.openDecision(f.centres[0], request)
		f.runFor(15 * time.Second)
		closed := f.getView(f.centres[0], closeID)
		require.Less(t, openID.CreatedAt(), closed.ExecuteAt())
		m.requireLastValue(openState, scada.StateSwitched)
		m.sendRequests(newSelectAndExecute(asdu.DoubleOn)...)
		m.requireResponses(confirmed, confirmed, terminated)
	})
}

// The state of the action's previous decision would say that every member has switched.
func TestStatePointIsInvalidAfterACommandWhoseDecisionIsUnknown(t *testing.T) {
	runScadaFleet(t, func(f scadaFleet) {
		m := f.connectMaster(f.startServer(0))
		for _, state := range []asdu.DoubleState{asdu.DoubleOn, asdu.DoubleOff} {
			m.sendRequests(newSelectAndExecute(state)...)
			m.requireResponses(confirmed, confirmed, terminated)
		}
		// The first member opens the decision, and is cut off before its reply.
		f.stations[0].cutAfterOpening = 2 * time.Minute
		m.sendRequests(newSelectAndExecute(asdu.DoubleOn)...)
		m.requireResponses(confirmed, confirmed, notSwitched)
		values := m.listValues(closeState)
		require.Equal(t, "3 IV", values[len(values)-1], values)
		f.runFor(3 * time.Minute)
		m.requireLastValue(closeState, scada.StateNoGo)
	})
}

// A master that has lost its connection gets no termination, and has only the state point.
func TestStatePointIsInvalidAfterAnUnknownDecisionOfAClosedConnection(t *testing.T) {
	runScadaFleet(t, func(f scadaFleet) {
		listener := f.startServer(0)
		m, observer := f.connectMaster(listener), f.connectMaster(listener)
		for _, state := range []asdu.DoubleState{asdu.DoubleOn, asdu.DoubleOff} {
			m.sendRequests(newSelectAndExecute(state)...)
			m.requireResponses(confirmed, confirmed, terminated)
		}
		f.stations[0].cutAfterOpening = 2 * time.Minute
		m.sendRequests(newSelectAndExecute(asdu.DoubleOn)...)
		m.requireResponses(confirmed, confirmed)
		require.NoError(t, m.Close())
		f.runFor(time.Minute)
		values := observer.listValues(closeState)
		require.Equal(t, "3 IV", values[len(values)-1], values)
		f.runFor(3 * time.Minute)
		observer.requireLastValue(closeState, scada.StateNoGo)
	})
}

// A paused centre, or one behind a network outage, receives the execute and the end of the connection together.
func TestExecuteOfAClosedConnectionOpensNothing(t *testing.T) {
	runScadaFleet(t, func(f scadaFleet) {
		m := f.connectMaster(f.startServer(0))
		m.sendRequests(newCommand(asdu.DoubleOn, true))
		m.requireResponses(confirmed)
		m.sendRequests(newCommand(asdu.DoubleOn, false))
		synctest.Wait()
		require.NoError(t, m.Close())
		f.runFor(time.Minute)
		f.requireExecutionCount(0)

		m = f.connectMaster(f.startServer(0))
		m.sendRequests(newSelectAndExecute(asdu.DoubleOn)...)
		m.requireResponses(confirmed, confirmed)
		require.NoError(t, m.Close())
		f.runFor(time.Minute)
		f.requireExecutionCount(1)
	})
}

func TestOnlyAListedOperatorsSelectedCommandOpensADecision(t *testing.T) {
	runScadaFleet(t, func(f scadaFleet) {
		listener := f.startServer(0)
		_, err := f.tryConnect(listener, "127.0.0.4")
		require.Error(t, err)
		observer, err := f.tryConnect(listener, observerAddress)
		require.NoError(t, err)
		observer.sendRequests(newSelectAndExecute(asdu.DoubleOn)...)
		observer.requireResponses(refused, refused)

		m, other := f.connectMaster(listener), f.connectMaster(listener)
		selectOn, executeOn := newCommand(asdu.DoubleOn, true), newCommand(asdu.DoubleOn, false)
		edit := func(change func(*asdu.ASDU)) *asdu.ASDU {
			edited := *executeOn
			change(&edited)
			return &edited
		}
		newOther := func(object asdu.InformationObject) *asdu.ASDU { return asdu.New(asdu.CauseActivation, 7, object) }
		for _, test := range []struct {
			requests []*asdu.ASDU
			expected []string
		}{
			{[]*asdu.ASDU{executeOn}, []string{refused}},
			{[]*asdu.ASDU{newCommand(asdu.DoubleOff, true), executeOn}, []string{confirmed, refused}},
			{[]*asdu.ASDU{selectOn, selectOn.Reply(asdu.CauseDeactivation, false), executeOn}, []string{confirmed, "+deactivation-con", refused}},
			{[]*asdu.ASDU{selectOn, edit(func(a *asdu.ASDU) { a.Test = true })}, []string{confirmed, refused}},
			{[]*asdu.ASDU{selectOn, edit(func(a *asdu.ASDU) { a.CommonAddr = 0xFFFF })}, []string{confirmed, "-unknown-common-address"}},
			{[]*asdu.ASDU{selectOn, newOther(asdu.DoubleCommand{IOA: tieCommand, Value: asdu.DoubleOn, Time: asdu.At(time.Now().Add(-time.Minute))})}, []string{confirmed, refused}},
			{[]*asdu.ASDU{newCommand(asdu.DoubleIntermediate, true)}, []string{refused}},
			{[]*asdu.ASDU{newOther(asdu.SingleCommand{IOA: unknownActionCommand, Value: true, Select: true})}, []string{refused}},
			{[]*asdu.ASDU{newOther(asdu.SingleCommand{IOA: unknownActionCommand, Select: true})}, []string{refused}},
			{[]*asdu.ASDU{newOther(asdu.SingleCommand{IOA: closeState, Value: true, Select: true})}, []string{"-" + asdu.CauseUnknownIOA.String()}},
			{[]*asdu.ASDU{selectOn}, []string{confirmed}},
		} {
			m.sendRequests(test.requests...)
			m.requireResponses(test.expected...)
		}
		other.sendRequests(executeOn)
		other.requireResponses(refused)
		f.runFor(31 * time.Second)
		m.sendRequests(executeOn)
		m.requireResponses(refused)
		views, err := f.centres[0].List(t.Context(), decision.ID{}, 1, true)
		require.NoError(t, err)
		require.Empty(t, views)

		// A master must not take an operator's scheduled decision for its own.
		f.openDecision(f.centres[0], decision.Request{Members: []string{"s1", "s2", "s3"}, Action: "close  TIE", Deadline: 10 * time.Minute, Rounds: 20})
		m.sendRequests(selectOn)
		m.requireResponses(refused)
	})
}
