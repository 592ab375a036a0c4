package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
	"github.com/pelham-grid/gonogo/internal/storage/store"
)

const (
	testClockError     = 400 * time.Millisecond
	testRetention      = 90 * 24 * time.Hour
	testDeadline       = 10 * time.Second
	testThreshold      = 5
	testSyncDelay      = 5 * time.Millisecond
	testReadDelay      = 3 * time.Millisecond
	testConfirmTimeout = 10 * time.Second
	// This is the budget of a station with a 256 kbit/s link and an idle relay.
	testControlRate, testControlBurstBytes = 7100, 3600
)

var (
	testEpoch   = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	errDiskFull = errors.New("disk is full")
)

// testDisk is a decision.Archive that holds synced writes only.
type testDisk struct {
	records    map[decision.ID]decision.Record
	actions    map[decision.ActionID][]byte
	keys       map[string]decision.ID
	lostBefore time.Time
	isLost     bool
	// historyGap is nil unless the test covers the history check.
	historyGap *decision.HistoryGap
}

func newTestDisk() *testDisk {
	return &testDisk{records: map[decision.ID]decision.Record{}, actions: map[decision.ActionID][]byte{}, keys: map[string]decision.ID{}}
}

func (d *testDisk) FindRecord(id decision.ID) (decision.Record, bool, error) {
	record, found := d.records[id]
	return record, found, nil
}

func (d *testDisk) FindIdempotencyKey(key string) (decision.ID, bool, error) {
	id, found := d.keys[key]
	return id, found, nil
}

func (d *testDisk) FindAction(id decision.ActionID) ([]byte, []decision.ID, error) {
	records, err := d.ListTagged(decision.Tag(id))
	return d.actions[id], records, err
}

func (d *testDisk) ScanActions(visit func(state []byte) error) error {
	for _, state := range d.actions {
		if err := visit(state); err != nil {
			return err
		}
	}
	return nil
}

func (d *testDisk) ListTagged(tag decision.Tag) ([]decision.ID, error) {
	return slices.DeleteFunc(slices.SortedFunc(maps.Keys(d.records), decision.CompareIDs), func(id decision.ID) bool {
		return !slices.Contains(store.ListIndexTags(new(d.records[id])), tag)
	}), nil
}

func (d *testDisk) ScanRecords(from decision.ID, visit func(decision.Record) bool) error {
	for _, id := range slices.SortedFunc(maps.Keys(d.records), decision.CompareIDs) {
		if decision.CompareIDs(id, from) >= 0 && !visit(d.records[id]) {
			break
		}
	}
	return nil
}

type sentMessage struct {
	at       time.Duration
	from, to fleet.StationID
	payload  string
}

// testStation is a table of records and a reconciler, with a disk. Its reconciler is nil while it is down.
type testStation struct {
	cluster       *testCluster
	id            fleet.StationID
	disk          *testDisk
	records       *lifecycle.Table
	reconciler    *Reconciler
	endpoint      checkedEndpoint
	budget        scheduler.ControlBudget
	live          map[decision.ID]*lifecycle.Entry
	events        []decision.Event
	writeCount    int
	isDark        bool
	syncError     error
	hasFailedSync bool
	wakeTimer     clock.Timer
	// read is outstanding. It does not complete while isReadStalled.
	read          *lifecycle.Read
	isReadStalled bool
	// retryCount counts the signals to repeat a call.
	retryCount    int
	isRemoved     bool
	handOverCount int
}

// testCluster runs reconcilers on a virtual clock and a lossy, reordering network.
type testCluster struct {
	t          *testing.T
	random     *rand.Rand
	mono       time.Duration
	wallOffset time.Duration
	loss       float64
	timers     clock.Timers
	stations   []*testStation
	// sent has the packets, and stateRequests the calls of rpc.KindDecisionState.
	sent, stateRequests []sentMessage
}

func newTestCluster(t *testing.T, stationCount int, seed uint64) *testCluster {
	c := &testCluster{t: t, random: rand.New(rand.NewPCG(seed, 1))}
	for i := range stationCount {
		s := &testStation{cluster: c, id: fleet.StationID(i + 1), disk: newTestDisk(), live: map[decision.ID]*lifecycle.Entry{}}
		s.budget.SetRate(c.getNow(), testControlRate, testControlBurstBytes)
		s.wakeTimer.Fire = func(clock.Now) { s.advance() }
		c.stations = append(c.stations, s)
	}
	for _, s := range c.stations {
		s.start()
	}
	c.runFor(time.Second)
	return c
}

func (c *testCluster) getNow() clock.Now {
	return clock.Now{Mono: c.mono, Wall: testEpoch.Add(c.mono + c.wallOffset)}
}

func (c *testCluster) schedule(delay time.Duration, action func()) {
	c.timers.Set(&clock.Timer{Fire: func(clock.Now) { action() }}, c.mono+delay)
}

func (c *testCluster) runFor(duration time.Duration) {
	end := c.mono + duration
	for next := c.timers.FireDue(c.getNow()); next <= end; next = c.timers.FireDue(c.getNow()) {
		c.mono = next
	}
	c.mono = end
}

// newSpec returns a decision created now, with the first member as its initiator.
func (c *testCluster) newSpec(members ...*testStation) decision.Spec {
	spec := decision.Spec{Rounds: 10, VoteBy: time.Second, SettleAt: 8 * time.Second, CloseAt: 9 * time.Second, Deadline: testDeadline, Action: "open breaker"}
	var random [decision.IDRandomBytes]byte
	for i := range random {
		random[i] = byte(c.random.Uint32())
	}
	spec.ID = decision.NewID(c.getNow().Wall, members[0].id, random)
	for _, member := range members {
		spec.Members = append(spec.Members, member.id)
	}
	slices.Sort(spec.Members)
	return spec
}

func newOpenRecord(spec decision.Spec, level protocol.Level) decision.Record {
	return decision.Record{Spec: spec, Threshold: testThreshold, Durable: protocol.Durable{Vote: protocol.VoteYes, Level: level}}
}

// closeRecord does what the engine does to an open record by the end of its execution window.
func closeRecord(record decision.Record) decision.Record {
	record.Outcome, record.Group = protocol.OutcomeNoGo, record.InferGroup(record.Threshold)
	if record.Level >= record.Threshold {
		record.Outcome, record.Execution = protocol.OutcomeGo, decision.ExecutionExecuted
	}
	return record
}

// closeWithResult is closeRecord in a group that gathers results. The controller has reported result, which may be none.
func (s *testStation) closeWithResult(record decision.Record, result decision.Result) decision.Record {
	if record = closeRecord(record); record.Outcome == protocol.OutcomeGo {
		record.Confirmation = decision.ConfirmationPending
		_, _ = record.SetResult(s.id, result, record.Spec.ExecuteAt())
	}
	return record
}

func (s *testStation) reportResult(id decision.ID, result decision.Result) error {
	_, err := repeatCall(s, func(now clock.Now) (any, error) { return nil, s.reconciler.ReportResult(now, id, result) })
	return err
}

// decide closes a new decision of the first len(levels) stations at those levels, at its deadline.
func (c *testCluster) decide(levels ...protocol.Level) decision.ID {
	spec := c.newSpec(c.stations[:len(levels)]...)
	c.runFor(testDeadline)
	for i, level := range levels {
		c.stations[i].release(closeRecord(newOpenRecord(spec, level)))
	}
	return spec.ID
}

// release saves record and hands it over, as the engine does when a decision stops being live.
func (s *testStation) release(record decision.Record) {
	record.Finished = lifecycle.IsResolved(&record)
	s.applyEngineWrite(record)
	s.endLive(record.Spec.ID)
	if s.reconciler != nil && !record.Finished {
		s.reconciler.Track(s.cluster.getNow(), record)
		s.advance()
	}
}

// startLive saves record, and gives it a live entry.
func (s *testStation) startLive(record decision.Record) {
	s.applyEngineWrite(record)
	entry := &lifecycle.Entry{}
	s.records.StartLive(entry, &record, true, new(protocol.RestoreMember(record.Threshold, record.GetSchedule(), record.Durable)))
	if s.live[record.Spec.ID] = entry; record.Outcome != protocol.OutcomeNone {
		s.records.Publish(s.cluster.getNow(), entry)
	}
}

func (s *testStation) endLive(id decision.ID) {
	if entry := s.live[id]; entry != nil {
		s.records.EndLive(entry)
		delete(s.live, id)
	}
}

// applyLiveChanges saves the other members' results at once, and counts the requests for reconciliation.
func (s *testStation) applyLiveChanges() {
	for change := range s.records.TakeLiveChanges {
		record, latest := s.disk.records[change.Entry.GetID()], &change.Entry.Latest
		record.Switched, record.Failed = latest.Switched, latest.Failed
		if s.disk.records[record.Spec.ID] = record; change.Kind == lifecycle.ChangeNeedsReconciling {
			s.handOverCount++
		}
	}
}

func (s *testStation) isInputSaved(id decision.ID) bool {
	return s.records.GetEntry(id) == nil || s.records.GetEntry(id).IsInputSaved()
}

// start starts or restarts the station on its disk.
func (s *testStation) start() {
	c := s.cluster
	others := slices.DeleteFunc(slices.Clone(c.stations), func(other *testStation) bool { return other == s })
	getDistance := func(other *testStation) int { return max(int(other.id)-int(s.id), int(s.id)-int(other.id)) }
	slices.SortStableFunc(others, func(a, b *testStation) int { return cmp.Compare(getDistance(a), getDistance(b)) })
	config := Config{
		Config: lifecycle.Config{
			Self: s.id, ConfirmTimeout: testConfirmTimeout, Recovered: decision.Recovered{DiskLost: s.disk.isLost, LostBefore: s.disk.lostBefore, HistoryGap: s.disk.historyGap},
			MaxClockError: testClockError, Retention: testRetention, Dater: s,
		},
		Directory: s, Random: rand.New(rand.NewPCG(c.random.Uint64(), 2)),
	}
	s.endpoint = checkedEndpoint{rpc.New(s.id, config.Random), s, map[rpc.CallID]fleet.StationID{}, map[rpc.Request]decision.ID{}}
	config.RPC = s.endpoint
	for _, other := range others {
		config.Neighbors = append(config.Neighbors, other.id)
	}
	clear(s.live)
	// An alarm that a faulty disk kept from being saved is raised again.
	s.events = slices.DeleteFunc(s.events, func(event decision.Event) bool { return !s.isOnDisk(&event) })
	config.Records = lifecycle.New(c.getNow(), config.Config)
	s.records, s.reconciler, s.read = config.Records, New(c.getNow(), config), nil
	for _, record := range s.disk.RecoverState().Unfinished {
		s.reconciler.Track(c.getNow(), record)
	}
	s.advance()
}

// startOnLostDisk restarts the station with a disk that is known to be old and holds only records.
func (s *testStation) startOnLostDisk(records ...decision.Record) {
	s.disk = newTestDisk()
	s.disk.isLost = true
	for _, record := range records {
		s.disk.records[record.Spec.ID] = record
	}
	s.start()
}

func (s *testStation) advance() {
	c, reconciler := s.cluster, s.reconciler
	if reconciler == nil {
		return
	}
	if s.records.Reader.TakeRetrySignal(c.getNow()) {
		s.retryCount++
		reconciler.ResumeMessages(c.getNow())
	}
	s.endpoint.Advance(c.getNow())
	s.handleEvents()
	s.records.Advance(c.getNow())
	reconciler.Advance(c.getNow())
	for _, event := range s.records.TakeEvents() {
		s.checkEvent(event)
	}
	if read := s.records.Reader.TakeRead(c.getNow()); read != nil {
		// The result is fixed first, so that later writes can make it stale.
		read.Run(s.disk)
		s.read = read
		s.scheduleReadCompletion(read)
	}
	wakeAt := min(s.sendPackets(c.getNow()), reconciler.GetWakeTime(), s.records.GetWakeTime(c.getNow()))
	if wakeAt <= c.mono {
		c.t.Fatalf("station %d: Advance at %v returned wakeAt %v", s.id, c.mono, wakeAt)
	}
	c.timers.Set(&s.wakeTimer, min(wakeAt, s.endpoint.GetWakeTime()))
	batch := s.records.BuildBatch(c.getNow())
	if batch == nil {
		return
	}
	if reconciler.AppendWrites(batch); s.records.StartBatch(c.getNow()) == nil {
		return
	}
	c.schedule(testSyncDelay, func() {
		if s.reconciler != reconciler {
			return
		}
		if s.syncError == nil {
			s.applyBatch(batch)
		}
		s.hasFailedSync = s.syncError != nil
		s.records.CompleteSync(c.getNow(), s.syncError)
		reconciler.CompleteSync(c.getNow(), batch, s.syncError)
		s.advance()
	})
}

func (s *testStation) scheduleReadCompletion(read *lifecycle.Read) {
	s.cluster.schedule(testReadDelay, func() {
		switch {
		case s.read != read || s.reconciler == nil:
		case s.isReadStalled:
			s.scheduleReadCompletion(read)
		default:
			s.records.Reader.CompleteRead(s.cluster.getNow())
			s.advance()
		}
	})
}

// repeatCall runs call as a driver does: again after each signal, while it returns decision.ErrPending.
func repeatCall[T any](s *testStation, call func(now clock.Now) (T, error)) (T, error) {
	c := s.cluster
	for timeoutAt := c.mono + time.Minute; ; {
		retryCount := s.retryCount
		result, err := call(c.getNow())
		if s.advance(); !errors.Is(err, decision.ErrPending) {
			return result, err
		}
		for s.retryCount == retryCount {
			if c.runFor(time.Millisecond); c.mono > timeoutAt {
				c.t.Fatalf("station %d: no signal to repeat a pending call", s.id)
			}
		}
	}
}

func (s *testStation) getView(id decision.ID) (decision.View, error) {
	return repeatCall(s, func(now clock.Now) (decision.View, error) { return s.reconciler.Get(now, id) })
}

func (s *testStation) inspectDecision(id decision.ID) (decision.Inspection, error) {
	return repeatCall(s, func(now clock.Now) (decision.Inspection, error) { return s.reconciler.Inspect(now, id) })
}

// applyEngineWrite saves record in a batch of the engine's, which the Reconciler sees.
func (s *testStation) applyEngineWrite(record decision.Record) {
	s.disk.records[record.Spec.ID] = record
	if s.reconciler != nil {
		s.records.Reader.InvalidateResults(&decision.Batch{Records: []decision.Record{record}})
	}
}

func (s *testStation) applyBatch(batch *decision.Batch) {
	for _, record := range batch.Records {
		id := record.Spec.ID
		if before := s.disk.records[id]; lifecycle.GetOutcome(&before) != protocol.OutcomeNone && lifecycle.GetOutcome(&before) != record.Outcome {
			s.cluster.t.Errorf("station %d: outcome of %s changed from %q to %q", s.id, id, lifecycle.GetOutcome(&before), record.Outcome)
		}
		if s.live[id] != nil {
			s.cluster.t.Errorf("station %d: wrote live decision %s", s.id, id)
		}
		s.writeCount++
	}
	s.disk.WriteBatch(batch)
}

// checkedEndpoint compares each state that the Reconciler hands over with the disk.
type checkedEndpoint struct {
	*rpc.Endpoint
	station *testStation
	// peers has the peer of each call, and requested the decision of each request that has arrived.
	peers     map[rpc.CallID]fleet.StationID
	requested map[rpc.Request]decision.ID
}

func (e checkedEndpoint) Start(now clock.Now, call rpc.Call) (rpc.CallID, error) {
	id, err := e.Endpoint.Start(now, call)
	if call.Kind == rpc.KindDecisionState {
		e.station.cluster.stateRequests = append(e.station.cluster.stateRequests, sentMessage{at: now.Mono, from: e.station.id, to: call.Peers[0]})
		e.peers[id] = call.Peers[0]
		e.SetBody(id, call.Body)
	}
	return id, err
}

func (e checkedEndpoint) SetBody(id rpc.CallID, body []byte) {
	e.station.checkStateIsSaved(&rpc.Event{Type: rpc.EventRequest, Kind: rpc.KindDecisionState, Peer: e.peers[id], Body: body})
	e.Endpoint.SetBody(id, body)
}

func (e checkedEndpoint) Reply(now clock.Now, request rpc.Request, body []byte) {
	if request.Kind == rpc.KindDecisionState {
		e.station.checkStateIsSaved(&rpc.Event{Type: rpc.EventReply, Kind: request.Kind, Peer: request.Peer, Body: body, Owner: stateRequest{id: e.requested[request]}})
	}
	e.Endpoint.Reply(now, request, body)
}

func (s *testStation) handleEvents() {
	for event, found := s.endpoint.TakeEvent(); found; event, found = s.endpoint.TakeEvent() {
		if event.Type == rpc.EventRequest && len(event.Body) >= idBytes {
			s.endpoint.requested[event.Request] = decision.ID(event.Body)
		}
		s.reconciler.HandleEvent(s.cluster.getNow(), &event)
		s.applyLiveChanges()
	}
}

// receiveRequest delivers request as if the station from had sent it.
func (s *testStation) receiveRequest(from fleet.StationID, request item) {
	s.receiveBody(from, rpc.KindDecisionState, encodeStateRequest(&request))
}

func (s *testStation) receiveBody(from fleet.StationID, kind rpc.Kind, body []byte) {
	c := s.cluster
	sender := rpc.New(from, c.random)
	_, _ = sender.Start(c.getNow(), rpc.Call{Kind: kind, Peers: []fleet.StationID{s.id}, Body: body})
	if packet, found := sender.TakePacket(c.getNow(), rpc.PriorityNormal); found {
		require.NoError(c.t, s.endpoint.Receive(c.getNow(), from, packet.Payload))
	}
	s.advance()
}

// sendPackets returns when the budget allows the next packet.
func (s *testStation) sendPackets(now clock.Now) time.Duration {
	wakeAt := clock.Never
	for _, priority := range rpc.Priorities {
		getDelay, spend := s.budget.GetPacingDelay, s.budget.SpendPaced
		if priority != rpc.PriorityBulk {
			getDelay, spend = s.budget.GetDelay, func(now clock.Now, cost int) { s.budget.Spend(now, cost) }
		}
		for s.endpoint.HasPacket(priority) {
			if delay := getDelay(now); delay > 0 {
				wakeAt = min(wakeAt, now.Mono+delay)
				break
			}
			if packet, found := s.endpoint.TakePacket(now, priority); found {
				spend(now, len(packet.Payload)+packet.ReplyBytes)
				s.transmitMessage(packet.Peer, packet.Payload)
			}
		}
	}
	return wakeAt
}

func (s *testStation) transmitMessage(peer fleet.StationID, message []byte) {
	c := s.cluster
	payload := string(message)
	c.sent = append(c.sent, sentMessage{c.mono, s.id, peer, payload})
	if int(peer) > len(c.stations) {
		return
	}
	receiver := c.stations[peer-1]
	for isFirstCopy := true; isFirstCopy || c.random.Float64() < c.loss/4; isFirstCopy = false {
		if s.isDark || c.random.Float64() < c.loss {
			continue
		}
		c.schedule(40*time.Millisecond+time.Duration(c.random.Int64N(int64(90*time.Millisecond))), func() {
			if receiver.reconciler != nil && !receiver.isDark {
				require.NoError(c.t, receiver.endpoint.Receive(c.getNow(), s.id, []byte(payload)))
				receiver.advance()
			}
		})
	}
}

// checkStateIsSaved compares the report and the echo in event, whose Peer is the receiver, with the disk.
func (s *testStation) checkStateIsSaved(event *rpc.Event) {
	decoded, err := decodeMessage(event)
	if err != nil {
		s.cluster.t.Fatalf("station %d sent a malformed message: %v", s.id, err)
	}
	it, peer := decoded.item, event.Peer
	record := s.disk.records[it.id]
	if it.kind != itemState {
		return
	}
	saved := buildOwnReport(&record, 0)
	if !it.state.hasTimes {
		saved.VotedAt, saved.ResultAt = time.Time{}, time.Time{}
	}
	savedMemberStateSets := buildMemberStateSets(&record, s.id)
	if s.live[it.id] != nil {
		// The request that this answers may have added results.
		savedMemberStateSets.savedGo, savedMemberStateSets.switched = savedMemberStateSets.savedGo&it.state.memberStateSets.savedGo, savedMemberStateSets.switched&it.state.memberStateSets.switched
	}
	if savedMemberStateSets.progress = it.state.memberStateSets.progress; it.state.report != saved || it.state.memberStateSets != savedMemberStateSets {
		s.cluster.t.Errorf("station %d sent %+v, but the disk has %+v", s.id, it.state.report, record)
	}
	if echo := it.state.echo; echo != nil {
		if stored := findReport(&record, peer); stored == nil || stored.Durable != echo.Durable || stored.Execution != echo.Execution {
			s.cluster.t.Errorf("station %d echoed %+v, but the disk has %+v", s.id, *echo, record.Reports)
		}
	}
}

// checkEvent checks that the event's content is on disk. Only a faulty disk excuses an alarm from that.
func (s *testStation) checkEvent(event decision.Event) {
	s.events = append(s.events, event)
	isAlarm := slices.Contains([]decision.EventType{decision.EventSplit, decision.EventMissed, decision.EventFailed, decision.EventUnconfirmed}, event.Type)
	record := s.disk.records[event.View.Spec.ID]
	if event.View.Status.IsSaved() && lifecycle.GetOutcome(&record) != protocol.Outcome(event.View.Status) || !s.isOnDisk(&event) && (!isAlarm || !s.hasFailedSync) {
		s.cluster.t.Errorf("station %d: event %+v precedes its write; the disk has %+v", s.id, event, record)
	}
}

func (s *testStation) isOnDisk(event *decision.Event) bool {
	record := s.disk.records[event.View.Spec.ID]
	switch event.Type {
	case decision.EventSplit:
		return record.Group == protocol.GroupSplit
	case decision.EventMissed:
		return slices.Contains(decision.NewView(&record, s.id).MissedBy, event.Member)
	case decision.EventUnconfirmed:
		return record.Confirmation != decision.ConfirmationPending
	case decision.EventCompleted, decision.EventFailed:
		return record.Confirmation == decision.Confirmation(event.Type)
	default:
		return true
	}
}

func (s *testStation) EstimateCreationTime(now clock.Now, spec *decision.Spec) time.Duration {
	return now.ToMono(spec.ID.CreatedAt())
}

func (s *testStation) HasStation(station fleet.StationID) bool {
	return station >= 1 && int(station) <= len(s.cluster.stations) && !s.cluster.stations[station-1].isRemoved
}

func (s *testStation) ListStations() []fleet.StationID { return s.reconciler.config.Neighbors }

func (s *testStation) ListRelayOnlyStations() []fleet.StationID { return nil }

func (s *testStation) countEvents(id decision.ID, eventType decision.EventType) (count int) {
	for _, event := range s.events {
		if event.Type == eventType && event.View.Spec.ID == id {
			count++
		}
	}
	return count
}

func getErrorCode(err error) decision.ErrorCode {
	if refusal, ok := errors.AsType[*decision.Error](err); ok {
		return refusal.Code
	}
	return ""
}

// formatAnswer calls Get and returns "status/group/execution", or the error code.
func (s *testStation) formatAnswer(id decision.ID) string {
	view, err := s.getView(id)
	if err != nil {
		return string(getErrorCode(err))
	}
	return fmt.Sprintf("%s/%s/%s", view.Status, view.Group, view.Execution)
}

func (s *testStation) assertAnswer(id decision.ID, expected string) {
	s.cluster.t.Helper()
	if actual := s.formatAnswer(id); actual != expected {
		s.cluster.t.Errorf("station %d at %v: Get = %q, expected %q", s.id, s.cluster.mono, actual, expected)
	}
}

func (s *testStation) assertEventCount(id decision.ID, eventType decision.EventType, expected int) {
	s.cluster.t.Helper()
	if actual := s.countEvents(id, eventType); actual != expected {
		s.cluster.t.Errorf("station %d: %d %s events, expected %d", s.id, actual, eventType, expected)
	}
}

// assertIdle checks that no station holds state or has a timer once client lookups have expired.
// Until then only open alarms may remain, and those cause no traffic.
func (c *testCluster) assertIdle() {
	c.t.Helper()
	c.runFor(2 * clientLookupTimeout)
	sentCount := len(c.sent)
	if c.runFor(alarmLifetime); len(c.sent) != sentCount {
		c.t.Errorf("%d messages after the work had ended", len(c.sent)-sentCount)
	}
	for _, s := range c.stations {
		r := s.reconciler
		if len(r.tracked)+len(r.finder.lookups)+len(r.requests)+r.timers.Len() != 0 || s.endpoint.GetWakeTime() != clock.Never || r.CountUnresolved() != 0 || r.finder.confirmedLookupCount != 0 {
			c.t.Errorf("station %d is not idle: %d entries (%d unresolved), %d lookups, %d requests, %d timers",
				s.id, len(r.tracked), r.CountUnresolved(), len(r.finder.lookups), len(r.requests), r.timers.Len())
		}
		for id, record := range s.disk.records {
			if !record.Finished {
				c.t.Errorf("station %d: record %s is unfinished: %+v", s.id, id, record)
			}
		}
	}
}

// countBytesSent returns the bytes, with headers, that station sent in the interval [from, until).
func (c *testCluster) countBytesSent(station fleet.StationID, from, until time.Duration) (total int) {
	for _, sent := range c.sent {
		if sent.from == station && sent.at >= from && sent.at < until {
			total += len(sent.payload) + scheduler.FrameBytes
		}
	}
	return total
}
