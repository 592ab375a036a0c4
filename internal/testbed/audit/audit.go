// Package audit compares the control centres' records with what the stations told their controllers.
package audit

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

const (
	// Timeout is how long a run waits for a centre to catch up. A station holds the entry of an unfinished
	// decision for 30 s, and sends it with its next heartbeat, which it may have to repeat.
	Timeout = time.Minute
	// Interval is the time between two reads of a centre that has not caught up.
	Interval = 5 * time.Second
)

type memberKey struct {
	id      decision.ID
	station int
}

// ownRecord is what a station said of its own part.
type ownRecord struct {
	status decision.Status
	result decision.Result
	// isRecovered means that it lost its disk, after which no_go and abstained may replace each other.
	isRecovered bool
	// group is a settled one. lastingAlarm is one that only a resolution ends.
	group        protocol.Group
	lastingAlarm decision.EventType
	isCompleted  bool
}

type alarmKey struct {
	id    decision.ID
	alarm decision.EventType
}

// IsAlarm reports whether the audit times events of this type.
func IsAlarm(event decision.EventType) bool {
	return slices.Contains([]decision.EventType{decision.EventSplit, decision.EventMissed, decision.EventTimeUnverified, decision.EventFailed, decision.EventUnconfirmed, decision.EventUnsaved}, event)
}

// alarmTimes holds the first time of each alarm.
type alarmTimes map[alarmKey]time.Duration

func (t alarmTimes) addAlarm(entry *history.Entry) {
	key := alarmKey{entry.Decision, entry.Event}
	if first, isKnown := t[key]; !isKnown || entry.Time < first {
		t[key] = entry.Time
	}
}

// centreState is what the history says of one centre.
type centreState struct {
	decisions map[decision.ID]centreRecord
	isRead    bool
	readAt    time.Duration
	raisedAt  alarmTimes
}

// Audit is a history.Sink that takes the parts of one run in any order. It keeps nothing of a fleet
// with no centre. The zero value is ready, and it is safe for concurrent use.
type Audit struct {
	mutex   sync.Mutex
	names   []string
	indexes map[string]int
	centres map[int]*centreState
	records map[memberKey]ownRecord
	// votes has those that a station has accepted.
	votes         map[memberKey]protocol.Vote
	hasLostWrites map[int]bool
	faultsEndAt   time.Duration
	// raisedAt is when the first controller had an alarm.
	raisedAt alarmTimes
}

// Append implements history.Sink.
func (a *Audit) Append(entry *history.Entry) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if entry.Kind == history.KindHeader && a.names == nil {
		a.addHeader(entry.Header)
	}
	if len(a.centres) == 0 {
		return
	}
	switch centre := a.centres[entry.Station]; {
	case entry.Kind == history.KindFault:
		a.addFault(entry.Fault)
	case centre == nil:
		a.addMemberEntry(entry)
	case entry.Kind == history.KindCentreAlarm:
		centre.raisedAt.addAlarm(entry)
	case entry.Kind == history.KindCentreRecord:
		centre.decisions[entry.Decision] = newCentreRecord(entry)
	case entry.Kind == history.KindCentreRead:
		centre.isRead, centre.readAt = true, entry.Time
	}
}

func (a *Audit) addHeader(header *history.Header) {
	a.indexes, a.centres, a.records, a.raisedAt = map[string]int{}, map[int]*centreState{}, map[memberKey]ownRecord{}, alarmTimes{}
	a.votes, a.hasLostWrites = map[memberKey]protocol.Vote{}, map[int]bool{}
	for index, station := range header.Stations {
		if a.names, a.indexes[station.Name] = append(a.names, station.Name), index; station.IsCentre {
			a.centres[index] = &centreState{decisions: map[decision.ID]centreRecord{}, raisedAt: alarmTimes{}}
		}
	}
}

func (a *Audit) addMemberEntry(entry *history.Entry) {
	if entry.Kind == history.KindEvent && IsAlarm(entry.Event) {
		a.raisedAt.addAlarm(entry)
	}
	key := memberKey{entry.Decision, entry.Station}
	record := a.records[key]
	switch {
	case entry.Kind == history.KindVoted && entry.Error == "":
		a.votes[key] = entry.Vote
		return
	case entry.Kind == history.KindReported && entry.Error == "":
		record.result = entry.Result
	case (entry.Kind == history.KindEvent || entry.Kind == history.KindResult) && entry.View.Status.IsSaved():
		record.status, record.isRecovered = entry.View.Status, record.isRecovered || entry.View.Reason == decision.ReasonRecovered
		record.observeEntry(entry)
	default:
		return
	}
	a.records[key] = record
}

// Visitor takes a decision of a centre, and the type of one of its open alarms, which is empty if it has none.
type Visitor func(d *client.Decision, openAlarm client.AlarmType)

// ReadCentres converts the decisions that list visits at each of centres to history entries with no Time.
// isCaughtUp says whether all of them hold every record of a member that the audit has had so far, and agree with it.
// They are read together, because stations may add records while one is awaited.
func (a *Audit) ReadCentres(centres []int, list func(centre int, visit Visitor) error) (entries []history.Entry, isCaughtUp bool, err error) {
	states := make([]centreState, len(centres))
	for index, centre := range centres {
		decisions := map[decision.ID]centreRecord{}
		if err := list(centre, func(d *client.Decision, openAlarm client.AlarmType) {
			id, _ := decision.ParseID(d.ID) // An invalid ID makes the entry invalid.
			entry := history.Entry{
				Kind: history.KindCentreRecord, Station: centre, Decision: id, Members: a.convertMembers(d.MemberStates),
				Event: decision.EventType(openAlarm), View: history.View{Status: decision.Status(d.Outcome), Group: protocol.Group(d.Group)},
			}
			decisions[id], entries = newCentreRecord(&entry), append(entries, entry)
		}); err != nil {
			return nil, false, err
		}
		states[index].decisions, entries = decisions, append(entries, history.Entry{Kind: history.KindCentreRead, Station: centre})
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return entries, !slices.ContainsFunc(states, func(state centreState) bool {
		result := a.compareCentre(&state)
		return result.MissingCount > 0 || result.Disagreement != ""
	}), nil
}

func (a *Audit) convertMembers(states []client.MemberState) []history.MemberRecord {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	members := make([]history.MemberRecord, len(states))
	for index, state := range states {
		members[index] = history.MemberRecord{Station: a.indexes[state.Station], Vote: protocol.Vote(state.Vote), Result: decision.Result(state.Result)}
		if state.Outcome.IsSaved() {
			members[index].Status = decision.Status(state.Outcome)
		}
	}
	return members
}

// Result is the comparison of one centre. A record is one member's outcome and result in one decision.
type Result struct {
	Centre string `json:"name"`
	// IsRead is false, and the rest is zero, if the centre could not answer at the end of the run.
	IsRead bool `json:"read"`
	// DecisionCount is of the centre's decisions, and CompleteCount of those with every member's outcome.
	DecisionCount int `json:"decisions"`
	CompleteCount int `json:"complete_decisions"`
	// Of RecordCount records in the history, the centre lacks MissingCount and contradicts WrongCount.
	RecordCount     int      `json:"records"`
	MissingCount    int      `json:"missing_records"`
	WrongCount      int      `json:"wrong_records"`
	MissingStations []string `json:"missing_stations,omitempty"`
	// Disagreement describes one record whose group, vote or open alarms differ, if every fault had ended before the read.
	Disagreement string `json:"disagreement,omitempty"`
	// Of the members' AlarmCount alarms the centre raised RaisedCount, with these delays.
	AlarmCount     int     `json:"alarms"`
	RaisedCount    int     `json:"raised_alarms"`
	AlarmDelayP50S float64 `json:"alarm_delay_p50_s"`
	MaxAlarmDelayS float64 `json:"max_alarm_delay_s"`
}

// ListResults returns one result for each centre of the fleet.
func (a *Audit) ListResults() (results []Result) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, index := range slices.Sorted(maps.Keys(a.centres)) {
		var result Result
		if centre := a.centres[index]; centre.isRead {
			if result = a.compareCentre(centre); a.faultsEndAt != 0 && centre.readAt < a.faultsEndAt+healingTime {
				result.Disagreement = ""
			}
		}
		result.Centre = a.names[index]
		results = append(results, result)
	}
	return results
}

func (a *Audit) compareCentre(centre *centreState) Result {
	result := Result{IsRead: true, DecisionCount: len(centre.decisions), RecordCount: len(a.records), AlarmCount: len(a.raisedAt)}
	for _, record := range centre.decisions {
		if members := record.members; len(members) > 0 && !slices.ContainsFunc(members, func(m history.MemberRecord) bool { return m.Status == "" }) {
			result.CompleteCount++
		}
	}
	missingStations := map[string]bool{}
	for key, own := range a.records {
		var stored history.MemberRecord
		record := centre.decisions[key.id]
		members := record.members
		if index := slices.IndexFunc(members, func(m history.MemberRecord) bool { return m.Station == key.station }); index >= 0 {
			stored = members[index]
		}
		if text := own.describeDisagreement(&record, stored, a.votes[key]); text != "" && !a.hasLostWrites[key.station] {
			result.Disagreement = max(result.Disagreement, fmt.Sprintf("in decision %s, %s has %s", key.id, a.names[key.station], text))
		}
		switch {
		case own.contradicts(stored):
			result.WrongCount++
		case stored.Status == "" || stored.Result == "" && own.result != "":
			result.MissingCount++
			missingStations[a.names[key.station]] = true
		}
	}
	result.MissingStations = slices.Sorted(maps.Keys(missingStations))
	var delays []float64
	for key, memberAt := range a.raisedAt {
		centreAt, isRaised := centre.raisedAt[key]
		if !isRaised && key.alarm == decision.EventUnconfirmed {
			// A centre that knows of a failure raises that in its place.
			centreAt, isRaised = centre.raisedAt[alarmKey{key.id, decision.EventFailed}]
		}
		if isRaised {
			delays = append(delays, max(centreAt-memberAt, 0).Seconds())
		}
	}
	if slices.Sort(delays); len(delays) > 0 {
		result.RaisedCount, result.AlarmDelayP50S, result.MaxAlarmDelayS = len(delays), delays[len(delays)/2], delays[len(delays)-1]
	}
	return result
}

func (r *ownRecord) contradicts(stored history.MemberRecord) bool {
	isStatusReplaced := r.isRecovered && r.status != decision.StatusGo && stored.Status != decision.StatusGo
	return r.status != "" && stored.Status != "" && r.status != stored.Status && !isStatusReplaced ||
		r.result != "" && stored.Result != "" && r.result != stored.Result
}
