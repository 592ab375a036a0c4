// Package check tests a history against the five promises, from the controllers' view only. The
// same pass gives the per-decision facts from which the report is computed.
package check

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/audit"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// Collector reduces entries to a few dozen bytes for each member of each decision. It judges
// nothing until Check, so parts and stations may arrive in any order. The zero value is ready.
type Collector struct {
	mutex     sync.Mutex
	header    *history.Header
	parts     []*part
	defects   []Violation
	requests  map[int]*request
	decisions map[decision.ID]*decisionState
	reasons   []decision.Reason
	faults    []Fault
	losses    []lossRecord
	// restartTimes, readyTimes and diskReadTimes are by station.
	restartTimes, readyTimes, diskReadTimes map[int][]time.Duration
	counters                                counters
	hasCeilings                             bool
	audit                                   audit.Audit
}

// NewPart returns the Sink for one part. name identifies it in messages.
func (c *Collector) NewPart(name string) history.Sink { return &part{collector: c, name: name} }

// ReadFile adds the parts in the file at path. A file that cannot be read becomes a violation.
func (c *Collector) ReadFile(path string) {
	if err := history.ReadFile(path, func() history.Sink { return c.NewPart(path) }); err != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.addDefect(RuleUnreadablePart, "%v", err)
	}
}

func (c *Collector) addDefect(rule Rule, format string, args ...any) {
	c.defects = append(c.defects, newViolation(rule, fmt.Sprintf(format, args...)))
}

// part is the record of one host from one start.
type part struct {
	collector    *Collector
	name         string
	host         int
	stationCount int
	// start is the time of the header, and last that of the latest entry.
	start, last   time.Duration
	isEnded       bool
	isRejected    bool
	hasOnlyDisks  bool
	hasTraffic    bool
	lastTrafficAt time.Duration
}

// Append implements history.Sink.
func (p *part) Append(entry *history.Entry) {
	c := p.collector
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if p.isRejected {
		return
	}
	if err := entry.Validate(p.stationCount); err != nil {
		c.addDefect(RuleUnreadablePart, "%s: %v", p.name, err)
		p.isRejected = true
		return
	}
	switch entry.Kind {
	case history.KindHeader:
		c.addHeader(p, entry)
	case history.KindEnd:
		p.isEnded = true
	case history.KindOpen:
		c.getOrCreateRequest(entry.Request).addOpen(entry)
	case history.KindLostOpen:
		if request := c.getOrCreateRequest(entry.Request); request.callCount == 0 {
			request.setTerms(entry)
		}
	case history.KindOpened:
		c.addOpened(entry)
	case history.KindVote, history.KindVoted:
		c.getOrCreateDecision(entry).addVote(entry)
	case history.KindCancel, history.KindCancelled:
		c.getOrCreateDecision(entry).addCancel(entry)
	case history.KindReport:
		c.getOrCreateDecision(entry).addReport(entry)
	case history.KindCeiling:
		c.getOrCreateRequest(entry.Request).ceiling, c.hasCeilings = entry.Ceiling, true
	case history.KindEvent, history.KindResult:
		c.getOrCreateDecision(entry).addAnswer(entry, c.internReason(entry.View.Reason))
	case history.KindDisk:
		c.getOrCreateDecision(entry).addNote(entry, noteDisk)
	case history.KindDiskRead:
		c.diskReadTimes[entry.Station] = append(c.diskReadTimes[entry.Station], entry.Time)
	case history.KindRestart:
		c.restartTimes[entry.Station] = append(c.restartTimes[entry.Station], entry.Time)
	case history.KindReady:
		c.readyTimes[entry.Station] = append(c.readyTimes[entry.Station], entry.Time)
	case history.KindFault:
		fault := Fault{Fault: *entry.Fault, Start: entry.Time}
		fault.Stations, fault.Towers = slices.Clone(fault.Stations), slices.Clone(fault.Towers)
		fault.End = min(max(fault.End, fault.Start), history.MaxTime)
		c.faults = append(c.faults, fault)
	case history.KindTraffic:
		c.counters.addTraffic(entry.Time, entry.Traffic)
		p.addLoss(entry)
	case history.KindHealth:
		c.counters.addHealth(entry.Health)
	case history.KindUsage:
		c.counters.addUsage(entry.Station, p.stationCount, entry.Usage)
	}
	if p.last = max(p.last, entry.Time); !p.isRejected {
		c.audit.Append(entry)
	}
}

func (c *Collector) addHeader(p *part, entry *history.Entry) {
	if c.header == nil {
		header := *entry.Header
		header.Stations = slices.Clone(header.Stations)
		c.header = &header
		c.requests, c.decisions = map[int]*request{}, map[decision.ID]*decisionState{}
		c.restartTimes, c.readyTimes, c.diskReadTimes = map[int][]time.Duration{}, map[int][]time.Duration{}, map[int][]time.Duration{}
	} else if field := findDifference(c.header, entry.Header); field != "" {
		c.addDefect(RuleMismatchedPart, "%s is from another run than %s: its %s differs", p.name, c.parts[0].name, field)
		p.isRejected = true
		return
	}
	p.host, p.stationCount, p.start, p.last = entry.Header.Host, len(c.header.Stations), entry.Time, entry.Time
	p.hasOnlyDisks = entry.Header.HasOnlyDisks
	c.counters.machine.MemoryFileSystem = c.counters.machine.MemoryFileSystem || entry.Header.MemoryFileSystem
	c.parts = append(c.parts, p)
}

// findDifference names a field that all parts of a run share and in which a and b differ, if any.
func findDifference(a, b *history.Header) string {
	switch {
	case a.IsFormat1 != b.IsFormat1:
		return "format"
	case a.Mode != b.Mode:
		return "mode"
	case a.Protocol != b.Protocol:
		return "protocol"
	case a.Name != b.Name || a.Scenario != b.Scenario || a.Duration != b.Duration || a.Loss != b.Loss:
		return "scenario"
	case a.Seed != b.Seed:
		return "seed"
	case !a.Start.Equal(b.Start):
		return "start time"
	case a.HostCount != b.HostCount:
		return "host count"
	case a.MaxClockError != b.MaxClockError:
		return "max_clock_error"
	case !slices.Equal(a.Stations, b.Stations):
		return "station list"
	}
	return ""
}

func (c *Collector) getOrCreateRequest(number int) *request {
	found := c.requests[number]
	if found == nil {
		found = &request{number: number}
		c.requests[number] = found
	}
	return found
}

func (c *Collector) getOrCreateDecision(entry *history.Entry) *decisionState {
	state := c.decisions[entry.Decision]
	if state == nil {
		state = &decisionState{id: entry.Decision}
		c.decisions[entry.Decision] = state
	}
	if state.request == nil && entry.Request > 0 {
		state.request = c.getOrCreateRequest(entry.Request)
		state.request.decisions = append(state.request.decisions, state)
		state.members = slices.Grow(state.members, max(len(state.request.open.Members)-len(state.members), 0))
	}
	return state
}

func (c *Collector) addOpened(entry *history.Entry) {
	request := c.getOrCreateRequest(entry.Request)
	if entry.Error != "" {
		request.addFailure(entry)
		return
	}
	state := c.getOrCreateDecision(entry)
	request.admitted, request.predictedGo, request.hasUnreachable = state, entry.View.PredictedGo, entry.View.UnreachableCount > 0
	if !entry.View.CommitAt.IsZero() {
		request.commitAt = entry.View.CommitAt.Sub(entry.Decision.CreatedAt())
	}
	state.addAnswer(entry, c.internReason(entry.View.Reason))
	if request.open.Vote == protocol.VoteYes {
		initiator := state.getOrCreateMember(entry.Station)
		initiator.acceptedAt = min(initiator.acceptedAt, entry.Time)
	}
}

// reasonIndex is an index into Collector.reasons.
type reasonIndex uint8

const maxReasons = 256

func (c *Collector) internReason(reason decision.Reason) reasonIndex {
	index := slices.Index(c.reasons, reason)
	if index < 0 {
		if len(c.reasons) == maxReasons-1 {
			reason = "other"
		}
		if len(c.reasons) < maxReasons {
			c.reasons = append(c.reasons, reason)
		}
		index = len(c.reasons) - 1
	}
	return reasonIndex(index)
}
