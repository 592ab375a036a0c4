package feed

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/action"
)

// Host is the engine, as a Station sees it. Only Station.Advance calls it. After
// decision.ErrPending, Station.RetryCalls must follow.
type Host interface {
	// Open and Resolve return a comparable handle, which Station.CompleteWrite must get later.
	Open(now clock.Now, request decision.Request) (handle any)
	Plan(now clock.Now, request decision.Request) (decision.PlanTable, error)
	Resolve(now clock.Now, id decision.ID, resolution *decision.Resolution) (handle any)
	Get(now clock.Now, id decision.ID) (decision.View, error)
	// FindKeyOwner returns a decision, other than a duplicate, that the station holds under one of tags, or zero.
	// maySwitch is false if that is NO-GO for the whole group.
	FindKeyOwner(tags []decision.Tag) (id decision.ID, maySwitch bool, err error)
	// LoadRecords returns the first limit stored records with IDs at or above from.
	LoadRecords(from decision.ID, limit int) ([]decision.Record, error)
	// LoadCancelledActions returns the stored states that have a cancellation from since on.
	LoadCancelledActions(since time.Time) ([]action.State, error)
	// GetHealth may leave Revision zero.
	GetHealth(now clock.Now) Health
	GetDiskHistory(now clock.Now) DiskHistory
	// DeclareDiskLost means that the disk may lack any write from before the start.
	DeclareDiskLost(now clock.Now)
}

// Config is what a Station starts from.
type Config struct {
	Self          fleet.StationID
	MaxClockError time.Duration
	// StartedAt is the start of the process, on the monotonic clock.
	StartedAt time.Duration
	Random    *rand.Rand
	RPC       *rpc.Endpoint
}

// unfinished is a decision whose record will change again.
type unfinished struct {
	entry *Entry
	// hasAlarmed means that an alarm was sent, so that its end is urgent too.
	hasAlarmed bool
	// holdTimer runs while entry is withheld in the expectation of a final one.
	holdTimer clock.Timer
}

// Station is a station's side of the protocol. It is a deterministic state machine, and is not safe
// for concurrent use. Call Advance after any other method, and at the time that it returns.
type Station struct {
	config  Config
	host    Host
	fleet   *fleet.Fleet
	timers  clock.Timers
	senders []*sender
	calls   callQueues

	unfinished  map[decision.ID]*unfinished
	equipment   equipmentTable
	actions     actionTable
	traffic     *Traffic
	health      Health
	healthTimer clock.Timer
	disk        DiskHistory
	// latestLostBefore is the highest disk.LostBefore, which a corrected clock can lower. lostBeforeAtCentre is a higher one that awaits pollDisk.
	latestLostBefore, lostBeforeAtCentre time.Time
	// isHealthStale means that health is from before the current fleet, or has never been read.
	isHealthStale      bool
	isDraining         bool
	isLivenessReported bool
}

// NewStation returns a Station that reports to the centres of stations.
func NewStation(now clock.Now, config Config, host Host, stations *fleet.Fleet) *Station {
	s := &Station{config: config, host: host, unfinished: map[decision.ID]*unfinished{}}
	s.calls = callQueues{writes: map[any]startedWrite{}}
	s.healthTimer.Fire = s.pollHealth
	s.SetFleet(now, stations)
	return s
}

// SetFleet starts and stops the reports to the centres that were added and removed.
func (s *Station) SetFleet(now clock.Now, stations *fleet.Fleet) {
	previous := s.senders
	s.fleet, s.senders = stations, nil
	for _, removed := range previous {
		if s.timers.Set(&removed.timer, clock.Never); stations.FindByID(removed.centre) == nil || !stations.FindByID(removed.centre).IsCentre {
			removed.withdrawReports()
		}
	}
	for _, centre := range stations.ListCentres() {
		var added *sender
		if index := slices.IndexFunc(previous, func(other *sender) bool { return other.centre == centre.ID }); index >= 0 {
			added = previous[index]
		} else {
			added = newSender(now, s, centre.ID)
		}
		added.urgentRetryInterval = minUrgentRetryInterval + 4*(stations.FindByID(s.config.Self).Link.Delay+centre.Link.Delay)
		added.fleetShareBytesPerSecond = min(fleetCatchUpBytesPerSecond, centreLinkShare*centre.Link.Rate.BytesPerSecond()) / float64(len(stations.Stations()))
		s.senders = append(s.senders, added)
	}
	// The poll wakes the senders.
	s.timers.Set(&s.healthTimer, now.Mono)
	s.isHealthStale = true
}

// SetLivenessReported takes in whether the station's relay tells the centres that it is alive. The next poll of the health applies it.
func (s *Station) SetLivenessReported(isReported bool) { s.isLivenessReported = isReported }

// HasBacklog reports whether a centre is behind, or has left a report unacknowledged for a heartbeat's interval.
func (s *Station) HasBacklog(now clock.Now) bool {
	return slices.ContainsFunc(s.senders, func(sender *sender) bool {
		return sender.isCatchingUp || sender.isUnreachable || now.Mono-HeartbeatInterval > sender.findAwaitedSince()
	})
}

func (s *Station) pollHealth(now clock.Now) {
	s.pollDisk(now)
	s.health, s.isHealthStale = s.host.GetHealth(now), false
	s.health.Revision = s.fleet.GetRevision()
	s.health.Version = TruncateText(s.health.Version, maxVersionBytes)
	s.health.NotReadyReason = TruncateText(s.health.NotReadyReason, maxReasonBytes)
	for _, sender := range s.senders {
		sender.wake(now)
	}
	s.timers.Set(&s.healthTimer, now.Mono+healthPollInterval)
}

// TruncateText returns the whole characters in the first limit bytes of text.
func TruncateText(text string, limit int) string {
	return strings.ToValidUTF8(text[:min(len(text), limit)], "")
}

// HandleEvent takes each event of rpc.KindReport and rpc.KindCentreStart.
func (s *Station) HandleEvent(now clock.Now, event *rpc.Event) {
	if report, isOwn := event.Owner.(*sentReport); isOwn {
		report.sender.handleEvent(now, report, event)
	} else if sender := s.findSender(event.Peer); sender != nil && event.Kind == rpc.KindCentreStart && event.Type == rpc.EventRequest {
		s.config.RPC.Reply(now, event.Request, nil)
		sender.handleCentreStart(now)
	}
}

func (s *Station) findSender(centre fleet.StationID) *sender {
	if index := slices.IndexFunc(s.senders, func(other *sender) bool { return other.centre == centre }); index >= 0 {
		return s.senders[index]
	}
	return nil
}

// Advance does the pending work.
func (s *Station) Advance(now clock.Now) {
	if s.isHealthStale {
		s.pollHealth(now)
	}
	s.advanceCalls(now)
	s.timers.FireDue(now)
}

// GetWakeAt returns when Advance has to be called next.
func (s *Station) GetWakeAt(now clock.Now) time.Duration {
	if len(s.calls.unread)+len(s.calls.finished) > 0 {
		return now.Mono
	}
	return s.timers.GetNext()
}

// ObserveRecord takes a record that is on disk: each one of a saved batch, and each unfinished one at start.
func (s *Station) ObserveRecord(now clock.Now, record *decision.Record) {
	s.observeEntry(now, NewRecordEntry(record, s.config.Self), record.Finished)
}

// ObserveEvent takes each event of the engine.
func (s *Station) ObserveEvent(now clock.Now, event *decision.Event) {
	// A faulty disk withholds the record of an alarm, and the next saved one may be from after its end.
	state, isUnfinished := s.unfinished[event.View.Spec.ID]
	switch event.Type {
	case decision.EventUnsaved:
		s.observeEntry(now, newViewEntry(&event.View, s.config.Self), false)
	case decision.EventUnconfirmed, decision.EventFailed, decision.EventMissed, decision.EventTimeUnverified, decision.EventSplit:
		if isUnfinished {
			entry, saved := newViewEntry(&event.View, s.config.Self), state.entry
			entry.Own.HasLevel, entry.Own.Level, entry.Threshold = saved.Own.HasLevel, saved.Own.Level, saved.Threshold
			entry.Lead = max(entry.Lead, saved.Lead)
			s.observeEntry(now, entry, false)
		}
	}
}

// observeEntry sends most members' entries only once, when they are final. The initiator also
// reports the opening and the outcome.
func (s *Station) observeEntry(now clock.Now, entry *Entry, isFinished bool) {
	state, isKnown := s.unfinished[entry.ID]
	if !isKnown {
		state = &unfinished{entry: &Entry{}}
		state.holdTimer.Fire = func(now clock.Now) { s.offerEntry(now, state.entry.copyWithSpec(nil), priorityBulk) }
		s.unfinished[entry.ID] = state
	}
	s.actions.observeEntry(now, entry, !isKnown)
	previous := state.entry
	state.entry, state.hasAlarmed = entry, state.hasAlarmed || entry.IsAlarm() || entry.Resolution != nil
	isInitiator := entry.ID.Initiator() == s.config.Self
	holdUntil := clock.Never
	switch {
	case state.hasAlarmed:
		if entry.Own != previous.Own || entry.GroupState != previous.GroupState {
			s.offerEntry(now, entry, priorityUrgent)
		}
	case isInitiator && !isKnown:
		s.offerEntry(now, entry, priorityPrompt)
	case isInitiator && (isFinished || entry.Own.Status != previous.Own.Status), entry.Group == protocol.GroupUncertain, previous.Group == protocol.GroupUncertain:
		s.offerEntry(now, entry.copyWithSpec(nil), priorityPrompt)
	case isFinished || s.isDraining && entry.Own.Status != decision.StatusPending:
		s.offerEntry(now, entry.copyWithSpec(nil), priorityBulk)
	case entry.Own.Status != decision.StatusPending:
		holdUntil = now.Mono + min(max(entry.Spec.ExecuteAt().Sub(now.Wall)-entry.Lead, -holdTime), entry.Spec.Deadline) + holdTime
	}
	if s.timers.Set(&state.holdTimer, holdUntil); isFinished {
		delete(s.unfinished, entry.ID)
	}
}

func (s *Station) offerEntry(now clock.Now, entry *Entry, requested priority) {
	for _, sender := range s.senders {
		sender.offerEntry(now, entry, requested)
	}
}

// findOldestUnfinished returns the earlier of limit and the creation time of the oldest unfinished decision.
func (s *Station) findOldestUnfinished(now clock.Now, limit time.Time) time.Time {
	for id := range s.unfinished {
		if now.Wall.Sub(id.CreatedAt()) < maxUnfinishedAge {
			limit = getEarlier(limit, id.CreatedAt())
		}
	}
	return limit
}
