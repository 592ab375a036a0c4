package centre_test

import (
	"context"
	"maps"
	"slices"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/action"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/storage/store"
)

// virtualNode is an engine of a virtualFleet, with a disk and a controller. For a station it is an operatorAPI.
type virtualNode struct {
	fleet *virtualFleet
	row   fleet.Station
	disk  *virtualDisk
	// engine is nil while the process is stopped.
	engine    *engine.Engine
	handleRPC func(rpc.Event)
	wakeTimer clock.Timer
	// cutUntil is the end of a link outage. One of length cutAfterOpening starts when the station next opens a decision.
	cutUntil, cutAfterOpening time.Duration
	// partition is the same at the nodes that can reach each other.
	partition int
	// startedAt is the start of the process, and executedIDs has each decision for which the station got execute.
	startedAt   time.Time
	executedIDs []decision.ID
	// clockID is zero if each start of the process counts as a reboot.
	clockID decision.ClockID
	// clockOffset is the error of the wall clock.
	clockOffset time.Duration
	// extraSyncTime delays each write, which a stop of the process then loses.
	extraSyncTime time.Duration
	// isReadStalled leaves each read of the disk unanswered.
	isReadStalled bool
	// eventCounts covers all processes of the node.
	eventCounts map[decision.EventType]int
	// maxEndedCallCount is the most calls that one Advance has ended.
	maxEndedCallCount int
	// result is what the controller reports after each execute.
	result decision.Result
	// resultDelay is the time from execute to that report.
	resultDelay time.Duration
	// operateEquipment, unless nil, precedes that report.
	operateEquipment func(now clock.Now, action string)
	// vote is the answer of the controller to each proposal.
	vote         protocol.Vote
	awaitedCalls map[*engine.Call]chan<- *engine.Call
	// centre is nil at a station.
	centre *centre.Centre
	// backup is an earlier copy of disk, or nil.
	backup *virtualDisk
}

func (n *virtualNode) startProcess() {
	f := n.fleet
	now := f.getNow()
	now.Wall = now.Wall.Add(n.clockOffset)
	var err error
	n.engine, err = engine.New(now, engine.Config{
		Settings: engine.DefaultSettings(), Self: n.row.ID, Key: makeVirtualKey(n.row.ID), Fleet: f.fleet,
		Random: f.random, ThresholdRandom: f.random, Recovered: n.disk.recoverState(), ClockID: n.clockID,
	})
	require.NoError(f.t, err)
	n.startedAt, n.result = time.Now(), decision.ResultSwitched
	n.vote, n.awaitedCalls = protocol.VoteYes, map[*engine.Call]chan<- *engine.Call{}
	if n.row.IsCentre {
		n.engine.SetActionHistory(n)
	}
	n.wakeTimer.Fire = func(clock.Now) { n.scheduleInput(0, func(clock.Now) {}) }
	n.scheduleInput(0, func(now clock.Now) { n.engine.SetControllerConnected(now, true) })
}

// LoadActionState outlasts the replacement of a centre's database.
func (n *virtualNode) LoadActionState(id decision.ActionID) (action.State, error) {
	return n.centre.LoadActionState(id)
}

func (n *virtualNode) FindSpec(id decision.ID) (*decision.Spec, error) { return n.centre.FindSpec(id) }

func (n *virtualNode) stopProcess() { n.engine = nil }

func (n *virtualNode) replaceDisk() {
	n.disk = newVirtualDisk()
	n.startProcess()
}

func (n *virtualNode) cutLink(duration time.Duration) { n.cutUntil = n.fleet.getNow().Mono + duration }

func (n *virtualNode) isCutOff() bool { return n.fleet.getNow().Mono < n.cutUntil }

// scheduleInput runs input and then Advance, unless the present process has stopped by then.
func (n *virtualNode) scheduleInput(delay time.Duration, input func(clock.Now)) {
	process := n.engine
	n.fleet.timers.Set(&clock.Timer{Fire: func(now clock.Now) {
		if process != nil && process == n.engine {
			now.Wall = now.Wall.Add(n.clockOffset)
			input(now)
			n.handleOutput(process.Advance(now))
		}
	}}, n.fleet.getNow().Mono+delay)
}

func (n *virtualNode) handleOutput(output engine.Output) {
	n.fleet.timers.Set(&n.wakeTimer, output.WakeAt)
	for _, datagram := range output.Datagrams {
		if receiver, payload := n.fleet.findReceiver(datagram.Address), slices.Clone(datagram.Payload); receiver != nil && !n.isCutOff() && !receiver.isCutOff() && n.partition == receiver.partition {
			receiver.scheduleInput(n.row.Link.Delay+receiver.row.Link.Delay, func(now clock.Now) { receiver.engine.Receive(now, n.row.Address, payload) })
		}
	}
	for _, event := range output.CentreEvents {
		n.handleRPC(event)
		synctest.Wait()
	}
	for index := range output.Events {
		n.handleEvent(&output.Events[index])
	}
	n.maxEndedCallCount = max(n.maxEndedCallCount, len(output.Calls))
	for _, call := range output.Calls {
		if done, isAwaited := n.awaitedCalls[call]; isAwaited {
			done <- call
			delete(n.awaitedCalls, call)
			synctest.Wait()
		}
	}
	if batch := output.Batch; batch != nil {
		n.scheduleInput(virtualDiskDelay+n.extraSyncTime, func(now clock.Now) {
			n.writeBatch(batch)
			n.engine.CompleteSync(now, nil)
		})
	}
	if output.Read != nil && !n.isReadStalled {
		output.Read.Run(n.disk)
		n.scheduleInput(virtualDiskDelay, n.engine.CompleteRead)
	}
}

func (n *virtualNode) writeBatch(batch *decision.Batch) {
	for _, record := range batch.Records {
		id := record.Spec.ID
		if _, isStored := n.disk.records[id]; !isStored && id.Initiator() == n.row.ID && n.cutAfterOpening > 0 {
			n.cutLink(n.cutAfterOpening)
			n.cutAfterOpening = 0
		}
		if _, isStored := n.disk.records[id]; !isStored && record.IdempotencyKey != "" {
			n.disk.keys[record.IdempotencyKey] = id
		}
		n.disk.records[id] = record
	}
	for _, update := range batch.Levels {
		record := n.disk.records[update.ID]
		record.Level = update.Level
		n.disk.records[update.ID] = record
	}
	for _, saved := range batch.Actions {
		n.disk.actions[saved.ID] = saved.State
	}
	for _, binding := range batch.Keys {
		n.disk.keys[binding.Key] = binding.ID
	}
	if !batch.LostBefore.IsZero() {
		n.disk.lostBefore, n.disk.diskOrigin = batch.LostBefore, batch.DiskOrigin
	}
}

func (n *virtualNode) handleEvent(event *decision.Event) {
	id, action := event.View.Spec.ID, event.View.Spec.Action
	if n.eventCounts[event.Type]++; event.View.Status == decision.StatusGo {
		n.fleet.hasGo[id] = true
	}
	if event.Type == decision.EventProposed {
		n.scheduleInput(0, func(now clock.Now) {
			n.engine.CastVote(now, id, decision.Ballot{Vote: n.vote, MaxSkew: decision.MaxSkewLimit})
		})
	}
	if event.Type == decision.EventExecute {
		n.fleet.executed[id], n.executedIDs = execution{event.View.Spec, time.Now()}, append(n.executedIDs, id)
		n.scheduleInput(0, func(now clock.Now) {
			if n.engine.ConfirmExecute(now, id); n.operateEquipment != nil {
				n.operateEquipment(now, action)
			}
			if n.resultDelay == 0 {
				n.engine.ReportResult(now, id, n.result)
			} else {
				n.scheduleInput(n.resultDelay, func(now clock.Now) { n.engine.ReportResult(now, id, n.result) })
			}
		})
	}
}

// apiTimeout is the time that the API gives a call.
const apiTimeout = 10 * time.Second

// runEngineCall returns the call that start begins once it is done, as the daemon does.
func (n *virtualNode) runEngineCall(ctx context.Context, start func(clock.Now, *engine.Engine) *engine.Call) (*engine.Call, error) {
	done := make(chan *engine.Call, 1)
	n.fleet.postInput(int(n.row.ID), start, func() {
		n.scheduleInput(0, func(now clock.Now) { n.awaitedCalls[start(now, n.engine)] = done })
	})
	select {
	case call := <-done:
		return call, call.Err
	case <-ctx.Done():
		return &engine.Call{}, ctx.Err()
	case <-time.After(apiTimeout):
		return &engine.Call{}, context.DeadlineExceeded
	}
}

func (n *virtualNode) Open(ctx context.Context, request decision.Request) (view decision.View, isRepeat bool, err error) {
	call, err := n.runEngineCall(ctx, func(now clock.Now, e *engine.Engine) *engine.Call { return e.Open(now, request) })
	return call.View, call.IsRepeat, err
}

func (n *virtualNode) Cancel(ctx context.Context, id decision.ID, note, caller string) (decision.View, decision.CancelResult, error) {
	call, err := n.runEngineCall(ctx, func(now clock.Now, e *engine.Engine) *engine.Call {
		return e.Cancel(now, engine.Subject{ID: id}, note, caller)
	})
	return call.View, call.Cancellation, err
}

func (n *virtualNode) ReadAction(ctx context.Context, id decision.ID) (decision.ActionStatus, error) {
	call, err := n.runEngineCall(ctx, func(now clock.Now, e *engine.Engine) *engine.Call { return e.ReadAction(now, engine.Subject{ID: id}) })
	return call.Action, err
}

func (n *virtualNode) Get(ctx context.Context, id decision.ID) (decision.View, error) {
	var view decision.View
	_, err := n.runEngineCall(ctx, func(now clock.Now, e *engine.Engine) *engine.Call {
		return e.RunQuery(now, func(now clock.Now) (err error) {
			view, err = e.Get(now, id)
			return err
		})
	})
	if err != nil {
		return decision.View{}, err
	}
	return view, nil
}

// virtualDisk is a decision.Archive of synced writes.
type virtualDisk struct {
	records    map[decision.ID]decision.Record
	actions    map[decision.ActionID][]byte
	keys       map[string]decision.ID
	lostBefore time.Time
	diskOrigin decision.DiskOrigin
	// historyGap starts the history check, unless it is nil.
	historyGap *decision.HistoryGap
	// droppedUntil ends the creation times of a dropped block, which began with the first decision. As in the store, the read of an absent record in it fails.
	droppedUntil time.Time
	// prunedUntil is decision.Recovered.PrunedUntil.
	prunedUntil time.Time
}

func newVirtualDisk() *virtualDisk {
	return &virtualDisk{records: map[decision.ID]decision.Record{}, actions: map[decision.ActionID][]byte{}, keys: map[string]decision.ID{}}
}

func (d *virtualDisk) clone() *virtualDisk {
	copied := *d
	copied.records, copied.actions, copied.keys = maps.Clone(d.records), maps.Clone(d.actions), maps.Clone(d.keys)
	return &copied
}

func (d *virtualDisk) selectIDs(isSelected func(decision.Record) bool) []decision.ID {
	return slices.DeleteFunc(slices.SortedFunc(maps.Keys(d.records), decision.CompareIDs), func(id decision.ID) bool { return !isSelected(d.records[id]) })
}

func (d *virtualDisk) recoverState() decision.Recovered {
	recovered := decision.Recovered{DiskLost: d.lostBefore.IsZero(), LostBefore: d.lostBefore, DiskOrigin: d.diskOrigin, HistoryGap: d.historyGap, PrunedUntil: d.prunedUntil}
	for _, id := range d.selectIDs(func(record decision.Record) bool { return !record.Finished }) {
		recovered.Unfinished = append(recovered.Unfinished, d.records[id])
	}
	return recovered
}

func (d *virtualDisk) FindRecord(id decision.ID) (decision.Record, bool, error) {
	record, isFound := d.records[id]
	if !isFound && id.CreatedAt().Before(d.droppedUntil) {
		return record, false, store.ErrRecordsLost
	}
	return record, isFound, nil
}

func (d *virtualDisk) GetDroppedUntil() time.Time { return d.droppedUntil }

func (d *virtualDisk) FindIdempotencyKey(key string) (decision.ID, bool, error) {
	id, isFound := d.keys[key]
	return id, isFound, nil
}

func (d *virtualDisk) FindAction(id decision.ActionID) (state []byte, records []decision.ID, err error) {
	records, err = d.ListTagged(decision.Tag(id))
	return d.actions[id], records, err
}

func (d *virtualDisk) ScanActions(visit func(state []byte) error) error {
	for _, state := range d.actions {
		if err := visit(state); err != nil {
			return err
		}
	}
	return nil
}

func (d *virtualDisk) ListTagged(tag decision.Tag) ([]decision.ID, error) {
	return d.selectIDs(func(record decision.Record) bool { return slices.Contains(store.ListIndexTags(&record), tag) }), nil
}

func (d *virtualDisk) ScanRecords(from decision.ID, visit func(decision.Record) bool) error {
	for _, id := range d.selectIDs(func(record decision.Record) bool { return decision.CompareIDs(record.Spec.ID, from) >= 0 }) {
		if !visit(d.records[id]) {
			break
		}
	}
	return nil
}
