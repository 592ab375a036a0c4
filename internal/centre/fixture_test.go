package centre_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http/httptest"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/server/access"
	"github.com/pelham-grid/gonogo/internal/server/api"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

const (
	stationCount                 = 2000
	centreID     fleet.StationID = stationCount + 1
	testToken                    = "test-token"
)

// scriptedFleet is a real centre and its API, with 2,000 stations that the test plays.
type scriptedFleet struct {
	t      testing.TB
	fleet  *fleet.Fleet
	random *rand.Rand
	db     *database.Database
	disk   *sizedFS
	centre *centre.Centre
	hub    *api.Hub
	guard  *access.Guard
	server *httptest.Server
	client *client.Client

	startedAt time.Time

	mutex     sync.Mutex
	endpoints map[fleet.StationID]*rpc.Endpoint
	// cancellations are by the decision that they named.
	cancellations map[decision.ID][]decision.ActionCancellation
	// openedByKey is the members' memory of idempotency keys.
	openedByKey  map[string]*decision.Spec
	downStations []fleet.StationID
	// queuedReports has the report that a station sends when it gets feed.OperationGet.
	queuedReports map[fleet.StationID]centre.ReceivedReport
	// answerCall may replace the reply to any call but ping, or return nil to lose it.
	answerCall func(call *feed.Call, reply *feed.Reply) *feed.Reply
}

// sizedFS reports a disk that is empty or full.
type sizedFS struct {
	vfs.FS
	isFull atomic.Bool
}

func (f *sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const totalBytes = 1 << 40
	if f.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: 1 << 30}, nil
	}
	return vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: totalBytes}, nil
}

func formatStationName(id fleet.StationID) string { return fmt.Sprintf("Station <%d>", id) }

func startScriptedFleet(t testing.TB) *scriptedFleet { return startExtendedFleet(t, 0) }

// startExtendedFleet adds extraCount stations, on towers of 40, after the centre.
func startExtendedFleet(t testing.TB, extraCount int) *scriptedFleet {
	s := &scriptedFleet{t: t, random: rand.New(rand.NewPCG(1, 1)), hub: api.NewHub(time.Now), openedByKey: map[string]*decision.Spec{}, disk: &sizedFS{FS: vfs.Default}}
	s.startedAt, s.endpoints, s.cancellations = time.Now(), map[fleet.StationID]*rpc.Endpoint{}, map[decision.ID][]decision.ActionCancellation{}
	rows := make([]fleet.Station, stationCount+1+extraCount)
	for index := range rows {
		id := fleet.StationID(index + 1)
		rows[index] = fleet.Station{
			ID: id, Name: formatStationName(id), Address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(id)),
			PublicKey: fleet.PublicKey{9, byte(id), byte(id >> 8)}, Link: fleet.Link{Rate: fleet.Mbit},
			Location: fleet.Location{X: s.random.Float64(), Y: s.random.Float64()}, HasLocation: true,
		}
		if id > centreID {
			rows[index].Tower.Name = fmt.Sprint("tower ", index/40)
		}
	}
	rows[stationCount].Name, rows[stationCount].IsCentre, rows[stationCount].CanOperate = "North", true, true
	var err error
	s.fleet, err = fleet.New(rows)
	require.NoError(t, err)
	s.db, err = database.Open(database.Options{Directory: t.TempDir(), FS: s.disk})
	require.NoError(t, err)
	logger := slog.New(slog.DiscardHandler)
	s.centre = centre.New(centre.Config{Self: centreID, Node: s, Database: s.db, Settings: engine.DefaultSettings(), ReadClock: time.Now, Logger: logger})
	s.guard = access.NewGuard(logger, access.NewDefaultToken(testToken))
	server, err := api.NewServer(api.Config{Backend: s.centre, Hub: s.hub, Guard: s.guard, NameHistory: s.db, Logger: logger})
	require.NoError(t, err)
	s.server = httptest.NewServer(server.Handler)
	s.client, err = client.New(client.Config{Address: s.server.URL, Token: testToken})
	require.NoError(t, err)
	var running sync.WaitGroup
	running.Go(func() { s.centre.Run(t.Context()) })
	running.Go(func() {
		for ticks := rate.NewLimiter(rate.Every(50*time.Millisecond), 1); ticks.Wait(t.Context()) == nil; {
			s.UseRPC(func(clock.Now, *rpc.Endpoint) {})
		}
	})
	t.Cleanup(func() {
		s.hub.Close()
		s.server.Close()
		running.Wait()
		require.NoError(t, s.db.Close())
	})
	return s
}

func (s *scriptedFleet) GetFleet() *fleet.Fleet { return s.fleet }

func (s *scriptedFleet) GetStatus(context.Context) (engine.Status, error) {
	return engine.Status{}, nil
}

func (s *scriptedFleet) Drain(context.Context) error { return nil }

func (s *scriptedFleet) PublishEvents(events []decision.Event) { s.hub.Publish(events) }

func (s *scriptedFleet) setAnswerCall(answerCall func(*feed.Call, *feed.Reply) *feed.Reply) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.answerCall = answerCall
}

func (s *scriptedFleet) setDownStations(stations ...fleet.StationID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.downStations = stations
}

func (s *scriptedFleet) setQueuedReports(reports map[fleet.StationID]centre.ReceivedReport) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queuedReports = reports
}

func (s *scriptedFleet) countOpened() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.openedByKey)
}

// UseRPC also runs the endpoint's timers, and answers the calls that it sends.
func (s *scriptedFleet) UseRPC(use func(clock.Now, *rpc.Endpoint)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, own := clock.Now{Mono: time.Since(s.startedAt), Wall: time.Now()}, s.ensureEndpoint(centreID)
	own.Advance(now)
	use(now, own)
	for _, priority := range rpc.Priorities {
		for packet, isFound := own.TakePacket(now, priority); isFound; packet, isFound = own.TakePacket(now, priority) {
			if !slices.Contains(s.downStations, packet.Peer) {
				s.answerPacket(now, &packet)
			}
		}
	}
	for event, isFound := own.TakeEvent(); isFound; event, isFound = own.TakeEvent() {
		s.centre.HandleEvent(event)
	}
}

func (s *scriptedFleet) ensureEndpoint(id fleet.StationID) *rpc.Endpoint {
	if s.endpoints[id] == nil {
		s.endpoints[id] = rpc.New(id, rand.New(rand.NewPCG(uint64(id), 0)))
	}
	return s.endpoints[id]
}

func (s *scriptedFleet) answerPacket(now clock.Now, packet *rpc.Packet) {
	station := s.ensureEndpoint(packet.Peer)
	assert.NoError(s.t, station.Receive(now, centreID, packet.Payload))
	for event, isFound := station.TakeEvent(); isFound; event, isFound = station.TakeEvent() {
		call, err := feed.DecodeCall(event.Body)
		if event.Kind != rpc.KindCentreCall || !assert.NoError(s.t, err) {
			continue
		}
		if queued, isQueued := s.queuedReports[packet.Peer]; isQueued && call.Operation == feed.OperationGet {
			s.centre.HandleEvent(newReportEvent(queued))
		}
		reply := s.serveCall(packet.Peer, call)
		if s.answerCall != nil && call.Operation != feed.OperationPing {
			reply = s.answerCall(call, reply)
		}
		switch {
		case reply == nil || event.Type != rpc.EventRequest:
		case reply.IsServed():
			station.Reply(now, event.Request, reply.Encode())
		default:
			station.Decline(now, event.Request, reply.Encode())
		}
	}
	for answer, isFound := station.TakePacket(now, packet.Priority); isFound; answer, isFound = station.TakePacket(now, packet.Priority) {
		assert.NoError(s.t, s.endpoints[centreID].Receive(now, packet.Peer, answer.Payload))
	}
}

// RunActionCall stands for a round in which every member that is up knows what the reports say.
func (s *scriptedFleet) RunActionCall(_ context.Context, start func(clock.Now, centre.ActionEngine) *engine.Call) (*engine.Call, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	call := start(clock.Now{}, scriptedRounds{s})
	return call, call.Err
}

type scriptedRounds struct{ *scriptedFleet }

func (r scriptedRounds) Cancel(_ clock.Now, subject engine.Subject, note, caller string) *engine.Call {
	confirmedBy := r.listUpMembers(subject.Spec)
	added := decision.ActionCancellation{ID: decision.CancellationID{byte(len(r.cancellations[subject.ID]) + 1)}, Caller: caller, Note: note}
	r.cancellations[subject.ID] = append(r.cancellations[subject.ID], added)
	if 2*len(confirmedBy) <= len(subject.Spec.Members) {
		return &engine.Call{Err: &decision.Error{Code: decision.CodeTimeout, Message: "incomplete", Cancellations: []decision.ActionCancellation{added}, ConfirmedBy: confirmedBy}}
	}
	return &engine.Call{Cancellation: decision.CancelResult{ID: added.ID, ConfirmedBy: confirmedBy}}
}

func (r scriptedRounds) ReadAction(_ clock.Now, subject engine.Subject) *engine.Call {
	if len(r.listUpMembers(subject.Spec)) == 0 {
		return &engine.Call{Err: decision.NewError(decision.CodeTimeout, "", "too few members answer")}
	}
	state, err := r.centre.LoadActionState(subject.Spec.GetActionID())
	call := &engine.Call{Action: decision.ActionStatus{Cancellations: r.cancellations[subject.ID]}, Err: err}
	for _, attempt := range state.Attempts {
		if !attempt.Status.IsVoid() {
			call.Action.MaySwitch, call.Action.Attempt = true, attempt.ID
		}
	}
	return call
}

func (scriptedRounds) ConfirmRefusal(_ clock.Now, _ decision.Request, _ *decision.Spec, refusal error) *engine.Call {
	return &engine.Call{Err: refusal}
}

func (r scriptedRounds) listUpMembers(spec *decision.Spec) []fleet.StationID {
	return slices.DeleteFunc(slices.Clone(spec.Members), func(member fleet.StationID) bool { return slices.Contains(r.downStations, member) })
}

func (s *scriptedFleet) serveCall(station fleet.StationID, call *feed.Call) *feed.Reply {
	switch request := &call.Request; call.Operation {
	case feed.OperationPing:
		return &feed.Reply{IsAvailable: true}
	case feed.OperationPlan:
		return &feed.Reply{Plans: &decision.PlanTable{Chosen: decision.Plan{Rounds: 50, Deadline: time.Hour, CommitAt: 50 * time.Minute, PredictedGo: 0.997}}}
	case feed.OperationOpen:
		spec, isRepeat := s.openedByKey[request.IdempotencyKey]
		if !isRepeat {
			spec = &decision.Spec{
				ID: decision.NewID(time.Now(), station, [6]byte{byte(len(s.openedByKey))}), Members: call.Members, Action: request.Action, Test: request.Test,
				Rounds: 50, VoteBy: 50 * time.Minute, CommitAt: 50 * time.Minute, Deadline: time.Hour,
			}
			s.openedByKey[request.IdempotencyKey] = spec
		}
		return &feed.Reply{IsRepeat: isRepeat, Progress: feed.Progress{IsLive: true}, Entry: feed.NewRecordEntry(&decision.Record{Spec: *spec, OpenedBy: request.OpenedBy}, station)}
	default:
		if cancellations := s.cancellations[call.Decision]; len(cancellations) > 0 {
			return &feed.Reply{Entry: &feed.Entry{
				ID: call.Decision, Own: decision.MemberState{Vote: protocol.VoteNo, Status: decision.StatusNoGo, Reason: decision.ReasonCancelled},
				GroupState: feed.GroupState{Group: protocol.GroupAllNoGo, Details: feed.Details{HeldUpBy: 1, Note: cancellations[0].Note, CancelledBy: cancellations[0].Caller}},
			}}
		}
		// A member knows the decisions that it has opened, so a refresh keeps their progress.
		for _, spec := range s.openedByKey {
			if spec.ID == call.Decision {
				return &feed.Reply{Progress: feed.Progress{IsLive: true}, Entry: feed.NewRecordEntry(&decision.Record{Spec: *spec}, station)}
			}
		}
		return &feed.Reply{Refusal: decision.NewError(decision.CodeNotFound, "id", "unknown")}
	}
}

// newRecord returns a completed decision of 5 to 40 stations.
func (s *scriptedFleet) newRecord(createdAt time.Time) decision.Record {
	members := make([]fleet.StationID, 5+s.random.IntN(36))
	for index, first := 0, s.random.IntN(stationCount-2*len(members)); index < len(members); index++ {
		members[index] = fleet.StationID(first + 2*index + 1 + s.random.IntN(2))
	}
	return decision.Record{
		Spec: decision.Spec{
			ID: decision.NewID(createdAt, members[0], [6]byte{byte(s.random.Uint32()), byte(s.random.Uint32())}), Members: members,
			Action: fmt.Sprint("open breaker ", s.random.IntN(1000)), Rounds: 50, Deadline: 20 * time.Second,
		},
		Threshold: 7, Durable: protocol.Durable{Vote: protocol.VoteYes, Level: 8, Outcome: protocol.OutcomeGo}, Group: protocol.GroupAllGo,
		Reason: decision.ReasonThresholdReached, Execution: decision.ExecutionExecuted, Result: decision.ResultSwitched,
		VotedAt: createdAt.Add(time.Second), ResultAt: createdAt.Add(20 * time.Second), Confirmation: decision.ConfirmationCompleted, Finished: true,
	}
}

func (s *scriptedFleet) newReport(station fleet.StationID, entries ...*feed.Entry) centre.ReceivedReport {
	health := feed.Health{IsReady: true, HasController: true, Revision: s.fleet.GetRevision(), Version: "v1"}
	return centre.ReceivedReport{From: station, Report: &feed.Report{Health: health, HasTexts: true, Entries: entries}}
}

func (s *scriptedFleet) saveReports(reports ...centre.ReceivedReport) {
	_, events, err := centre.SaveReports(s.db, time.Now(), reports)
	require.NoError(s.t, err)
	s.hub.Publish(events)
}

// saveRecord has every member but those in silent report record.
func (s *scriptedFleet) saveRecord(record *decision.Record, silent ...fleet.StationID) {
	var reports []centre.ReceivedReport
	for _, member := range record.Spec.Members {
		if !slices.Contains(silent, member) {
			reports = append(reports, s.newReport(member, feed.NewRecordEntry(record, member)))
		}
	}
	s.saveReports(reports...)
}

func newReportEvent(report centre.ReceivedReport) rpc.Event {
	return rpc.Event{Type: rpc.EventRequest, Kind: rpc.KindReport, Peer: report.From, Body: report.Encode()}
}
