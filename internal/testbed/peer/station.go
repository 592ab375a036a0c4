// Package peer runs a comparison protocol in the simulator, in place of the engine. It supplies what
// such protocols share: records, batched syncs, timers, routes, results and execution.
//
// Datagrams are padded by the engine's encryption overhead, but are not encrypted and need no
// handshake. There is no planner and no admission control.
package peer

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

const (
	defaultDeadline = 20 * time.Second
	// closeLead is the time before the deadline that is left for saving an outcome.
	closeLead         = 100 * time.Millisecond
	syncRetryInterval = 100 * time.Millisecond
)

// Participant is one member's protocol state for one decision.
type Participant interface {
	// Receive handles a message from the member at index from. Step follows.
	Receive(from int, message Message)
	// Step runs after each input and sync until the member closes. It returns its next timer, or clock.Never.
	Step(now time.Duration) time.Duration
}

// Station implements sim.Engine.
type Station struct {
	// calls have yet to appear in an output.
	calls          []*engine.Call
	config         engine.Config
	newParticipant func(*Decision) Participant
	random         *rand.Rand
	decisions      map[decision.ID]*Decision
	timers         clock.Queue[*Decision]
	output         engine.Output

	fleetRoutes
	keepaliveAt time.Duration

	// unsaved waits for the next batch. writing corresponds to batch.Records while isSyncing.
	unsaved, writing []*Decision
	batch            decision.Batch
	isSyncing        bool
	nextSyncAt       time.Duration

	lostBefore        time.Time
	isLostTimeUnsaved bool
	isDraining        bool
}

// NewStation starts a station that calls newParticipant for each of its decisions.
func NewStation(now clock.Now, config engine.Config, newParticipant func(*Decision) Participant) (*Station, error) {
	var seed [32]byte
	if _, err := io.ReadFull(config.Random, seed[:]); err != nil {
		return nil, fmt.Errorf("seed timer jitter: %w", err)
	}
	s := &Station{
		config: config, newParticipant: newParticipant, random: rand.New(rand.NewChaCha8(seed)),
		decisions: map[decision.ID]*Decision{}, lostBefore: config.Recovered.LostBefore,
		fleetRoutes: getFleetRoutes(config.Fleet),
	}
	if config.Recovered.DiskLost {
		s.lostBefore, s.isLostTimeUnsaved = now.Wall, true
	}
	for _, record := range config.Recovered.Unfinished {
		// A restored copy of a record may be behind what this station has told others.
		if !s.isLost(record.Spec.ID) {
			s.addDecision(now, record, true)
		}
	}
	return s, nil
}

func (s *Station) isLost(id decision.ID) bool { return id.CreatedAt().Before(s.lostBefore) }

func (s *Station) addDecision(now clock.Now, record decision.Record, isRestarted bool) *Decision {
	d := &Decision{Record: record, station: s, IsRestarted: isRestarted, CreatedAt: now.ToMono(record.Spec.ID.CreatedAt()), wakeAt: clock.Never}
	d.Self, _ = record.Spec.FindMember(s.config.Self)
	d.Initiator, _ = record.Spec.FindMember(record.Spec.ID.Initiator())
	if isRestarted {
		d.Saved, d.isStored = record.Durable, true
	} else {
		d.emitEvent(decision.EventProposed)
	}
	d.participant = s.newParticipant(d)
	s.decisions[record.Spec.ID] = d
	s.scheduleStep(d, now.Mono)
	return d
}

func (s *Station) scheduleStep(d *Decision, at time.Duration) {
	if at < d.wakeAt {
		d.wakeAt = at
		s.timers.Push(at, d)
	}
}

// Open implements sim.Engine.
func (s *Station) Open(now clock.Now, request decision.Request) *engine.Call {
	call := &engine.Call{}
	call.ID, call.Err = s.openDecision(now, request)
	s.calls = append(s.calls, call)
	return call
}

func (s *Station) openDecision(now clock.Now, request decision.Request) (decision.ID, error) {
	if s.isDraining {
		return decision.ID{}, decision.NewError(decision.CodeUnavailable, "", "the station is draining")
	}
	spec := decision.Spec{
		Members: []fleet.StationID{s.config.Self}, Action: request.Action, Test: request.Test,
		Rounds:   cmp.Or(request.Rounds, int(math.Ceil(1/cmp.Or(request.MaxRisk, s.config.DefaultRisk)))),
		Deadline: max(cmp.Or(request.Deadline, defaultDeadline), 2*closeLead).Truncate(time.Millisecond),
	}
	spec.CloseAt = spec.Deadline - closeLead
	spec.VoteBy, spec.SettleAt = spec.CloseAt, spec.CloseAt
	for _, name := range request.Members {
		member := s.config.Fleet.FindByName(name)
		if member == nil {
			return decision.ID{}, decision.NewError(decision.CodeInvalid, "members", "station %q is not in the fleet", name)
		}
		spec.Members = append(spec.Members, member.ID)
	}
	slices.Sort(spec.Members)
	spec.Members = slices.Compact(spec.Members)
	var suffix [decision.IDRandomBytes]byte
	if _, err := io.ReadFull(s.config.Random, suffix[:]); err != nil {
		return decision.ID{}, fmt.Errorf("draw decision ID: %w", err)
	}
	spec.ID = decision.NewID(now.Wall, s.config.Self, suffix)
	d := s.addDecision(now, decision.Record{Spec: spec}, false)
	d.IsEarliest = request.Timing == decision.TimingEarliest
	d.Save()
	return spec.ID, s.applyVote(now, spec.ID, request.Vote)
}

// Cancel implements sim.Engine. A comparison protocol commits from its start.
func (s *Station) Cancel(clock.Now, engine.Subject, string, string) *engine.Call {
	call := &engine.Call{Err: decision.NewError(decision.CodeTooLate, "", "this protocol has no cancellation")}
	s.calls = append(s.calls, call)
	return call
}

// ReportResult implements sim.Engine. A comparison protocol discards results.
func (s *Station) ReportResult(clock.Now, decision.ID, decision.Result) *engine.Call {
	return &engine.Call{IsDone: true}
}

// SetControllerConnected implements sim.Engine. A comparison protocol does not watch its controller.
func (s *Station) SetControllerConnected(clock.Now, bool) {}

// CastVote implements sim.Engine.
func (s *Station) CastVote(now clock.Now, id decision.ID, ballot decision.Ballot) *engine.Call {
	call := &engine.Call{ID: id, Err: s.applyVote(now, id, ballot.Vote)}
	s.calls = append(s.calls, call)
	return call
}

func (s *Station) applyVote(now clock.Now, id decision.ID, vote protocol.Vote) error {
	d := s.decisions[id]
	switch {
	case d == nil:
		return decision.NewError(decision.CodeNotFound, "id", "decision %v is not open at this station", id)
	case d.Vote == vote:
		return nil
	case d.Vote != protocol.VoteNone:
		return decision.NewError(decision.CodeConflict, "vote", "the vote is already %s", d.Vote)
	case d.Outcome != protocol.OutcomeNone:
		return decision.NewError(decision.CodeTooLate, "vote", "the outcome is already %s", d.Outcome)
	}
	d.Vote = vote
	if vote == protocol.VoteNo {
		d.Abort()
	}
	d.Save()
	s.scheduleStep(d, now.Mono)
	return nil
}

// ReceiveOn implements sim.Engine.
func (s *Station) ReceiveOn(now clock.Now, _ fleet.UplinkID, _ netip.AddrPort, payload []byte) {
	received, isValid := decodePacket(payload)
	if !isValid {
		return
	}
	if received.destination != s.config.Self {
		s.sendPacket(received.destination, &received)
		return
	}
	d := s.decisions[received.spec.ID]
	if d == nil {
		if !received.HasSpec || s.isLost(received.spec.ID) || now.ToMono(received.spec.ID.CreatedAt())+received.spec.CloseAt <= now.Mono {
			return
		}
		// A decision that executed early is finished before its CloseAt.
		if _, isFinished, err := s.config.Archive.FindRecord(received.spec.ID); isFinished || err != nil {
			return
		}
		d = s.addDecision(now, decision.Record{Spec: received.spec}, false)
	}
	if sender, isMember := d.Spec.FindMember(received.source); isMember && !d.isClosed {
		d.participant.Receive(sender, received.Message)
		s.scheduleStep(d, now.Mono)
	}
}

// Advance implements sim.Engine.
func (s *Station) Advance(now clock.Now) engine.Output {
	for s.timers.GetNextTime() <= now.Mono {
		// An entry is stale if an earlier step has replaced it.
		if at, d := s.timers.Pop(); at == d.wakeAt {
			d.wakeAt = clock.Never
			s.scheduleStep(d, d.step(now.Mono))
		}
	}
	s.calls = slices.DeleteFunc(s.calls, func(call *engine.Call) bool {
		if call.IsDone = call.Err != nil || s.isSaved(call.ID); call.IsDone && call.Err == nil {
			call.View, call.Err = s.Get(now, call.ID)
		}
		if call.IsDone {
			s.output.Calls = append(s.output.Calls, call)
		}
		return call.IsDone
	})
	keepaliveAt := s.sendKeepalives(now.Mono)
	output := s.output
	s.output = engine.Output{}
	output.WakeAt = min(s.timers.GetNextTime(), keepaliveAt)
	switch {
	case s.isSyncing || len(s.unsaved) == 0 && !s.isLostTimeUnsaved:
	case now.Mono < s.nextSyncAt:
		output.WakeAt = min(output.WakeAt, s.nextSyncAt)
	default:
		output.Batch = s.buildBatch()
	}
	return output
}

func (s *Station) buildBatch() *decision.Batch {
	s.isSyncing, s.writing, s.unsaved = true, s.unsaved, s.writing[:0]
	s.batch = decision.Batch{Records: s.batch.Records[:0], LostBefore: s.lostBefore}
	for _, d := range s.writing {
		d.isQueued = false
		s.batch.Records = append(s.batch.Records, d.Record)
	}
	return &s.batch
}

// CompleteSync implements sim.Engine.
func (s *Station) CompleteSync(now clock.Now, err error) {
	s.isSyncing = false
	if err != nil {
		s.nextSyncAt = now.Mono + syncRetryInterval
		for _, d := range s.writing {
			d.Save()
		}
		return
	}
	s.isLostTimeUnsaved = false
	for i, d := range s.writing {
		record := &s.batch.Records[i]
		d.Saved, d.isStored = record.Durable, true
		if record.Finished {
			delete(s.decisions, record.Spec.ID)
		} else {
			s.scheduleStep(d, now.Mono)
		}
	}
}

// CompleteRead implements sim.Engine. A Station reads its archive directly.
func (s *Station) CompleteRead(clock.Now) {}

func (s *Station) isSaved(id decision.ID) bool {
	d := s.decisions[id]
	return d == nil || d.isStored && d.Saved.Vote == d.Vote
}

// Get implements sim.Engine.
func (s *Station) Get(_ clock.Now, id decision.ID) (decision.View, error) {
	if d := s.decisions[id]; d != nil {
		return d.getView(), nil
	}
	record, found, err := s.config.Archive.FindRecord(id)
	switch {
	case err != nil:
		return decision.View{}, fmt.Errorf("read decision %v: %w", id, err)
	case found:
		return decision.NewView(&record, s.config.Self), nil
	case s.isLost(id):
		return decision.View{Spec: decision.Spec{ID: id}, Status: decision.StatusUnknown, Reason: decision.ReasonDiskLost}, nil
	default:
		return decision.View{}, decision.NewError(decision.CodeNotFound, "id", "this station has no record of decision %v", id)
	}
}

// ConfirmExecute implements sim.Engine.
func (s *Station) ConfirmExecute(now clock.Now, id decision.ID) bool {
	d := s.decisions[id]
	if d == nil || now.Mono > d.CreatedAt+d.GetExecuteTime()+decision.ExecuteWindow {
		return false
	}
	d.Execution = decision.ExecutionExecuted
	s.scheduleStep(d, now.Mono)
	return true
}

// Drain implements sim.Engine.
func (s *Station) Drain(clock.Now) { s.isDraining = true }

// IsDrained implements sim.Engine.
func (s *Station) IsDrained() bool { return s.isDraining && len(s.decisions) == 0 }

// GetStatus implements sim.Engine.
func (s *Station) GetStatus(clock.Now) engine.Status {
	return engine.Status{Ready: !s.isDraining && !s.isLostTimeUnsaved, Draining: s.isDraining, LiveDecisions: len(s.decisions)}
}
