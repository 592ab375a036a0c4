package sim

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/linkmodel"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// recordCeilings records each decision's GO probability on idealized links: every member sends its
// level straight to every other, in the two links' nominal delays, and waits only for this run's fades,
// outages, partitions, crashes and pauses. A backup link costs nothing. ids is indexed like World.Decisions.
func (s *Simulation) recordCeilings(ids []decision.ID) {
	faultsByStation := make([][]*scenario.Fault, len(s.stations))
	for index := range s.faults {
		for _, station := range s.faults[index].Stations {
			faultsByStation[station] = append(faultsByStation[station], &s.faults[index])
		}
	}
	for _, faults := range faultsByStation {
		slices.SortFunc(faults, func(a, b *scenario.Fault) int { return cmp.Compare(a.At, b.At) })
	}
	ceilings := make([]float64, len(ids))
	var workers sync.WaitGroup
	for worker := range s.config.Workers {
		workers.Go(func() {
			for index := worker; index < len(ids); index += s.config.Workers {
				ceilings[index] = s.newIdealRun(&s.world.Decisions[index], ids[index], faultsByStation).computeCeiling()
			}
		})
	}
	workers.Wait()
	for index, ceiling := range ceilings {
		s.config.Sink.Append(&history.Entry{
			Kind: history.KindCeiling, Time: s.now - s.loadStart, Request: s.world.Decisions[index].GetRequestNumber(), Ceiling: ceiling,
		})
	}
}

// idealRun is one decision under the ideal protocol.
type idealRun struct {
	script  *scenario.Decision
	members []idealMember
	// submittedAt is before createdAt if the initiator was paused. deadline is zero if the product was
	// to choose it and did not.
	submittedAt, createdAt, deadline time.Duration
	// threshold is that of the real run, or zero if there was none.
	rounds, threshold int
}

type idealMember struct {
	link             linkmodel.Probe
	delay, voteDelay time.Duration
	// faults holds the station's process faults, in order of start.
	faults []*scenario.Fault
	// reachedAt is when the member reached the current level, and sentAt when that left its link.
	reachedAt, sentAt time.Duration
}

func (s *Simulation) newIdealRun(script *scenario.Decision, id decision.ID, faultsByStation [][]*scenario.Fault) *idealRun {
	r := &idealRun{script: script, submittedAt: s.loadStart + script.At, members: make([]idealMember, len(script.Members))}
	// Without a plan or a requested risk, the highest risk that a station accepts gives the highest GO rate.
	r.rounds = cmp.Or(script.Rounds, int(math.Ceil(1/cmp.Or(script.MaxRisk, s.config.Settings.RiskCeiling))))
	if !s.config.Protocol.HasBound() {
		r.rounds, r.threshold = 1, 1 // Such a protocol needs only that every member learns of every vote.
	}
	timeout := script.Deadline
	for index, station := range script.Members {
		m := &r.members[index]
		m.link, m.delay, m.faults = s.network.NewProbe(station), s.world.Stations[station].Link.Delay, faultsByStation[station]
		if declared := &s.world.Stations[station]; declared.HasBackup() {
			m.delay = min(m.delay, declared.BackupLink.Delay)
		}
		_, m.voteDelay = s.world.GetVote(script, station)
		if r.threshold > 0 {
			continue
		}
		if record, found := s.ReadRecord(station, id); found && record.Spec.Rounds > 0 {
			r.rounds, r.threshold, timeout = record.Spec.Rounds, int(record.Threshold), record.Spec.Deadline
		}
	}
	r.createdAt = r.getInitiator().skipFaults(r.submittedAt, scenario.FaultPause)
	if timeout > 0 {
		r.deadline = r.createdAt + timeout
	}
	return r
}

func (r *idealRun) getInitiator() *idealMember {
	return &r.members[slices.Index(r.script.Members, r.script.Initiator)]
}

// computeCeiling uses the real run's threshold where there is one, so that luck in the draws cannot put
// the real GO rate above the ceiling. Otherwise it averages over the thresholds.
func (r *idealRun) computeCeiling() float64 {
	if r.getInitiator().skipFaults(r.submittedAt, scenario.FaultKill, scenario.FaultControllerOutage) > r.submittedAt {
		return 0
	}
	if r.deadline == 0 {
		return 1
	}
	for index := range r.members {
		executeAt := r.members[index].skipFaults(r.deadline, scenario.FaultKill, scenario.FaultPause, scenario.FaultControllerOutage)
		if r.script.Timing != decision.TimingEarliest && executeAt > r.deadline+decision.ExecuteWindow {
			return 0
		}
	}
	if r.threshold > 0 {
		return float64(r.countLevels(r.threshold) / r.threshold)
	}
	return float64(r.countLevels(r.rounds)) / float64(r.rounds)
}

// countLevels returns the level, up to maxLevel, that every member holds at the deadline.
func (r *idealRun) countLevels(maxLevel int) int {
	initiator := r.getInitiator()
	offeredAt := initiator.crossLink(r.createdAt, r.deadline, r.script.Members)
	for index := range r.members {
		m := &r.members[index]
		if m.reachedAt = r.createdAt; m != initiator {
			m.reachedAt = m.crossLink(offeredAt, r.deadline, nil) + m.voteDelay
		}
	}
	for level := range maxLevel {
		var last, secondLast time.Duration
		for index := range r.members {
			m := &r.members[index]
			m.sentAt = m.crossLink(m.reachedAt, r.deadline, r.script.Members)
			last, secondLast = max(last, m.sentAt), max(secondLast, min(last, m.sentAt))
		}
		for index := range r.members {
			m, othersSentAt := &r.members[index], last
			if m.sentAt == last {
				othersSentAt = secondLast
			}
			if m.reachedAt = max(m.reachedAt, m.crossLink(othersSentAt, r.deadline, nil)); m.reachedAt > r.deadline {
				return level
			}
		}
	}
	return maxLevel
}

// crossLink returns when a message that is ready at the time at has crossed the member's link, or a
// time after limit.
func (m *idealMember) crossLink(at, limit time.Duration, receivers []int) time.Duration {
	for at <= limit {
		upAt := m.link.FindUpTime(m.skipFaults(at, scenario.FaultKill, scenario.FaultPause), limit, receivers)
		if upAt == at {
			return at + m.delay
		}
		at = upAt
	}
	return limit + 1
}

// skipFaults returns the first time from at on at which the station has no fault of kinds.
func (m *idealMember) skipFaults(at time.Duration, kinds ...scenario.FaultKind) time.Duration {
	for _, fault := range m.faults {
		if fault.At > at {
			break
		}
		if fault.GetEnd() > at && slices.Contains(kinds, fault.Kind) {
			at = fault.GetEnd()
		}
	}
	return at
}
