package centre_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

const virtualLinkDelay, virtualDiskDelay = 10 * time.Millisecond, time.Millisecond

var virtualLink = fleet.Link{Rate: fleet.Mbit, Delay: virtualLinkDelay / 2}

// isRaceBuild lets the sweeps run a sample of their cases, which use the same goroutines as the rest. The race detector makes
// each ten times slower, and CI runs them all without it.
var isRaceBuild = func() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}()

// virtualFleet runs real engines and two real centres on the virtual clock of testing/synctest. Only the test's
// goroutine runs the engines; the others pass them work through postInput. So that a run repeats, it calls synctest.Wait after
// each step that starts or wakes another goroutine.
type virtualFleet struct {
	t         *testing.T
	fleet     *fleet.Fleet
	random    *rand.ChaCha8
	startedAt time.Time
	timers    clock.Timers
	// nodes has the stations, and then the engines of the centres.
	nodes, stations []*virtualNode
	centres         []*centre.Centre
	// executed has each decision for which some station got execute.
	executed map[decision.ID]execution
	// hasGo has each decision that an event of some station has shown with GO.
	hasGo map[decision.ID]bool

	mutex  sync.Mutex
	posted []postedInput
	wakeUp chan struct{}
}

type execution struct {
	spec decision.Spec
	at   time.Time
}

type postedInput struct {
	// order makes the sequence of simultaneous inputs independent of the scheduling of goroutines.
	order int
	// callSite orders the inputs of one centre's goroutines.
	callSite uintptr
	run      func()
}

// operatorAPI is the part of api.Backend that an operator's commands use.
type operatorAPI interface {
	Open(ctx context.Context, request decision.Request) (view decision.View, isRepeat bool, err error)
	Cancel(ctx context.Context, id decision.ID, note, caller string) (decision.View, decision.CancelResult, error)
	Get(ctx context.Context, id decision.ID) (decision.View, error)
	ReadAction(ctx context.Context, id decision.ID) (decision.ActionStatus, error)
}

// runVirtualFleet calls test once the stations are ready.
func runVirtualFleet(t *testing.T, stationCount int, test func(f *virtualFleet)) {
	runNodes(t, stationCount, 2, virtualLink, test)
}

func runNodes(t *testing.T, stationCount, centreCount int, link fleet.Link, test func(f *virtualFleet)) {
	synctest.Test(t, func(t *testing.T) {
		f := &virtualFleet{t: t, random: rand.NewChaCha8([32]byte{}), startedAt: time.Now(), executed: map[decision.ID]execution{}, hasGo: map[decision.ID]bool{}, wakeUp: make(chan struct{}, 1)}
		rows := make([]fleet.Station, stationCount+centreCount)
		for index := range rows {
			id := fleet.StationID(index + 1)
			rows[index] = fleet.Station{
				ID: id, Name: fmt.Sprint("s", id), PublicKey: makeVirtualKey(id).DerivePublicKey(), Address: makeVirtualAddress(uint16(id)),
				Link: link, IsCentre: index >= stationCount, CanOperate: index >= stationCount,
			}
		}
		var err error
		f.fleet, err = fleet.New(rows)
		require.NoError(t, err)
		for _, row := range rows {
			node := &virtualNode{fleet: f, row: row, disk: newVirtualDisk(), eventCounts: map[decision.EventType]int{}}
			f.nodes = append(f.nodes, node)
			if node.startProcess(); row.IsCentre {
				f.startCentre(node)
			}
		}
		f.stations = f.nodes[:stationCount]
		f.runFor(5 * time.Second)
		test(f)
	})
}

func makeVirtualAddress(port uint16) netip.AddrPort {
	return netip.AddrPortFrom(netip.IPv6Loopback(), port)
}

func makeVirtualKey(id fleet.StationID) fleet.PrivateKey { return fleet.PrivateKey{1: byte(id), 2: 7} }

func (f *virtualFleet) startCentre(node *virtualNode) { f.startCentreOnDisk(node, vfs.NewMem()) }

func (f *virtualFleet) startCentreOnDisk(node *virtualNode, disk vfs.FS) {
	f.startCentreOnSizedDisk(node, &sizedFS{FS: disk})
}

func (f *virtualFleet) startCentreOnSizedDisk(node *virtualNode, disk *sizedFS) {
	db, err := database.Open(database.Options{Directory: "centre", FS: disk})
	require.NoError(f.t, err)
	started := centre.New(centre.Config{
		Self: node.row.ID, Node: centreNode{node}, Database: db, Settings: engine.DefaultSettings(), ReadClock: time.Now, Logger: slog.New(slog.DiscardHandler),
	})
	f.centres, node.handleRPC = append(f.centres, started), started.HandleEvent
	node.centre = started
	var running sync.WaitGroup
	running.Go(func() { started.Run(f.t.Context()) })
	f.t.Cleanup(func() {
		running.Wait()
		synctest.Wait()
		require.NoError(f.t, db.Close())
	})
}

// findReceiver returns the newest node with address that runs, or nil.
func (f *virtualFleet) findReceiver(address netip.AddrPort) *virtualNode {
	for _, node := range slices.Backward(f.nodes) {
		if node.row.Address == address && node.engine != nil {
			return node
		}
	}
	return nil
}

func (f *virtualFleet) getNow() clock.Now {
	return clock.Now{Mono: time.Since(f.startedAt), Wall: time.Now().UTC()}
}

// postInput takes the function that the caller was given as origin.
func (f *virtualFleet) postInput(order int, origin any, run func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.posted = append(f.posted, postedInput{order, reflect.ValueOf(origin).Pointer(), run})
	select {
	case f.wakeUp <- struct{}{}:
	default:
	}
}

func (f *virtualFleet) takeInputs() (inputs []postedInput) {
	synctest.Wait()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	inputs, f.posted = f.posted, nil
	slices.SortStableFunc(inputs, func(a, b postedInput) int {
		return cmp.Or(cmp.Compare(a.order, b.order), cmp.Compare(a.callSite, b.callSite))
	})
	return inputs
}

func (f *virtualFleet) runFor(duration time.Duration) {
	for end := f.getNow().Mono + duration; f.getNow().Mono < end; {
		for _, input := range f.takeInputs() {
			input.run()
		}
		select {
		case <-time.After(min(f.timers.FireDue(f.getNow()), end) - f.getNow().Mono):
		case <-f.wakeUp:
		}
	}
	synctest.Wait()
}

// runCall runs the fleet until call, which may use an operatorAPI, has returned.
func (f *virtualFleet) runCall(call func(ctx context.Context)) {
	done := make(chan struct{}, 1)
	go func() {
		call(f.t.Context())
		done <- struct{}{}
	}()
	for f.runFor(virtualLinkDelay); len(done) == 0; {
		f.runFor(virtualLinkDelay)
	}
	<-done // Unlike len, this orders the call's writes before the caller's reads.
}

func (f *virtualFleet) tryOpen(node operatorAPI, request decision.Request) (view decision.View, err error) {
	f.runCall(func(ctx context.Context) { view, _, err = node.Open(ctx, request) })
	return view, err
}

func (f *virtualFleet) openDecision(node operatorAPI, request decision.Request) decision.ID {
	f.t.Helper()
	view, err := f.tryOpen(node, request)
	require.NoError(f.t, err)
	return view.Spec.ID
}

const cancellationNote = "crew still on the line"

func (f *virtualFleet) tryCancel(node operatorAPI, id decision.ID) (err error) {
	f.runCall(func(ctx context.Context) { _, _, err = node.Cancel(ctx, id, cancellationNote, "operator") })
	return err
}

func (f *virtualFleet) getView(node operatorAPI, id decision.ID) (view decision.View) {
	f.t.Helper()
	var err error
	f.runCall(func(ctx context.Context) { view, err = node.Get(ctx, id) })
	require.NoError(f.t, err)
	return view
}

// centreNode is the engine of a centre as its centre.Node.
type centreNode struct{ *virtualNode }

func (n centreNode) GetFleet() *fleet.Fleet {
	n.fleet.mutex.Lock()
	defer n.fleet.mutex.Unlock()
	return n.fleet.fleet
}

func (centreNode) GetStatus(context.Context) (engine.Status, error) { return engine.Status{}, nil }

func (centreNode) Drain(context.Context) error { return errors.ErrUnsupported }

func (centreNode) PublishEvents([]decision.Event) {}

func (n centreNode) UseRPC(use func(now clock.Now, endpoint *rpc.Endpoint)) {
	n.fleet.postInput(int(n.row.ID)<<8, use, func() {
		n.scheduleInput(0, func(now clock.Now) { use(now, n.engine.RPC()) })
	})
}

func (n centreNode) RunActionCall(ctx context.Context, start func(clock.Now, centre.ActionEngine) *engine.Call) (*engine.Call, error) {
	return n.runEngineCall(ctx, func(now clock.Now, e *engine.Engine) *engine.Call { return start(now, e) })
}

// orderDuration is the time from the opening of buildOrder's request until its results are known.
const orderDuration = 30 * time.Second

// buildOrder returns a request whose votes and cancellation can outlast a centre's timeout and a repeat.
func buildOrder(members ...*virtualNode) decision.Request {
	request := decision.Request{
		Action: "close tie 14", IdempotencyKey: "order-7", Rounds: 10, Deadline: 24 * time.Second, VoteTime: 18 * time.Second, CancelTime: new(18 * time.Second),
	}
	for _, member := range members {
		request.Members = append(request.Members, member.row.Name)
	}
	return request
}

func (f *virtualFleet) requireExecutionCount(expected int) {
	f.t.Helper()
	f.runFor(orderDuration)
	require.Equal(f.t, expected, len(f.executed), "number of executed decisions")
}

func (f *virtualFleet) requireCode(err error, expected decision.ErrorCode) {
	f.t.Helper()
	if decision.GetErrorCode(err) != expected {
		f.t.Fatalf("the error is %v, expected the code %s", err, expected)
	}
}

// runVetoedDecision returns once the veto of the last station has reached the others.
func (f *virtualFleet) runVetoedDecision(node operatorAPI, request decision.Request) decision.ID {
	f.t.Helper()
	last := f.stations[len(f.stations)-1]
	last.vote = protocol.VoteNo
	id := f.openDecision(node, request)
	f.runFor(time.Second)
	last.vote = protocol.VoteYes
	return id
}

// replaceFleet gives the centres and stations a fleet of rows.
func (f *virtualFleet) replaceFleet(rows []fleet.Station, stations []*virtualNode) {
	f.t.Helper()
	next, err := fleet.New(rows)
	require.NoError(f.t, err)
	f.mutex.Lock()
	f.fleet = next
	f.mutex.Unlock()
	for _, station := range stations {
		station.scheduleInput(0, func(now clock.Now) {
			_ = station.engine.SetFleet(now, next, makeVirtualKey(station.row.ID)) // A station that next removes or renames refuses it.
		})
	}
}

func buildExplicitRetry(previous decision.ID, members ...*virtualNode) decision.Request {
	retry := buildOrder(members...)
	retry.RetryOf, retry.IdempotencyKey = previous, "order-7-b"
	return retry
}

// dropReports keeps all reports from the first centre, until the returned function is called.
func (f *virtualFleet) dropReports() (restore func()) {
	node := f.nodes[len(f.stations)]
	node.handleRPC = func(event rpc.Event) {
		if event.Kind != rpc.KindReport {
			f.centres[0].HandleEvent(event)
		}
	}
	return func() { node.handleRPC = f.centres[0].HandleEvent }
}
