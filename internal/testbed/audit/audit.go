// Package audit compares a control centre's record with what the stations told their controllers.
package audit

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// A run waits up to Timeout after its last query for a centre to catch up, and checks at each Interval.
const (
	Timeout  = time.Minute
	Interval = 5 * time.Second
)

type memberKey struct {
	id      decision.ID
	station int
}

// fact is what a station said of its own part.
type fact struct {
	status decision.Status
	result decision.Result
}

type alarmKey struct {
	id    decision.ID
	alarm decision.EventType
}

var alarmTypes = []decision.EventType{decision.EventSplit, decision.EventMissed, decision.EventFailed, decision.EventUnconfirmed, decision.EventUnsaved}

// Audit is a history.Sink that follows one centre. It is safe for concurrent use.
type Audit struct {
	centre  string
	mutex   sync.Mutex
	indexes map[string]int
	facts   map[memberKey]fact
	// raisedAt is when the first controller had an alarm, and arrivedAt when the centre did.
	raisedAt, arrivedAt map[alarmKey]time.Duration
}

// New returns the audit of the centre with the given name.
func New(centre string) *Audit {
	return &Audit{
		centre: centre, indexes: map[string]int{}, facts: map[memberKey]fact{},
		raisedAt: map[alarmKey]time.Duration{}, arrivedAt: map[alarmKey]time.Duration{},
	}
}

// Append implements history.Sink.
func (a *Audit) Append(entry *history.Entry) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	key := memberKey{entry.Decision, entry.Station}
	switch {
	case entry.Kind == history.KindHeader:
		for index, station := range entry.Header.Stations {
			a.indexes[station.Name] = index
		}
	case entry.Kind == history.KindReported && entry.Error == "":
		a.facts[key] = fact{a.facts[key].status, entry.Result}
	case (entry.Kind == history.KindEvent || entry.Kind == history.KindResult) && entry.View.Status.IsSaved():
		a.facts[key] = fact{entry.View.Status, a.facts[key].result}
	}
	if entry.Kind == history.KindEvent {
		recordFirstAlarm(a.raisedAt, alarmKey{entry.Decision, entry.Event}, entry.Time)
	}
}

func recordFirstAlarm(times map[alarmKey]time.Duration, key alarmKey, at time.Duration) {
	if first, isKnown := times[key]; slices.Contains(alarmTypes, key.alarm) && (!isKnown || at < first) {
		times[key] = at
	}
}

// AddCentreEvent takes an event of the centre, at a time on the history's scale.
func (a *Audit) AddCentreEvent(id decision.ID, event decision.EventType, at time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	recordFirstAlarm(a.arrivedAt, alarmKey{id, event}, at)
}

// Result is the outcome of a comparison. A fact is one member's outcome and result in one decision.
type Result struct {
	Centre string
	// DecisionCount is of the centre's decisions, and CompleteCount of those with every member's outcome.
	DecisionCount, CompleteCount int
	// Of FactCount facts in the history, the centre lacks MissingCount and contradicts WrongCount.
	FactCount, MissingCount, WrongCount int
	// AlarmCount is of the members' alarms. AlarmDelays has, in order, the delays of those that the centre raised too.
	AlarmCount  int
	AlarmDelays []time.Duration
}

// Compare checks the decisions that list passes to its argument.
func (a *Audit) Compare(list func(visit func(*client.Decision)) error) (Result, error) {
	atCentre, result := map[memberKey]fact{}, Result{Centre: a.centre}
	err := list(func(d *client.Decision) {
		id, _ := decision.ParseID(d.ID) // An invalid ID matches no fact.
		savedCount := 0
		for _, state := range d.MemberStates {
			if state.Outcome.IsSaved() {
				atCentre[memberKey{id, a.indexes[state.Station]}] = fact{decision.Status(state.Outcome), decision.Result(state.Result)}
				savedCount++
			}
		}
		if result.DecisionCount++; savedCount > 0 && savedCount == len(d.Members) {
			result.CompleteCount++
		}
	})
	a.mutex.Lock()
	defer a.mutex.Unlock()
	result.FactCount, result.AlarmCount = len(a.facts), len(a.raisedAt)
	for key, told := range a.facts {
		switch stored, isStored := atCentre[key]; {
		case !isStored || stored.result == "" && told.result != "":
			result.MissingCount++
		case told.status != "" && stored.status != told.status || told.result != "" && stored.result != told.result:
			result.WrongCount++
		}
	}
	for key, raisedAt := range a.raisedAt {
		if arrivedAt, hasArrived := a.arrivedAt[key]; hasArrived {
			result.AlarmDelays = append(result.AlarmDelays, max(arrivedAt-raisedAt, 0))
		}
	}
	slices.Sort(result.AlarmDelays)
	return result, err
}

// Check fails if the centre contradicts a station. A fact may be missing for good reason: its station
// may still be down or cut off, or may have lost its disk.
func (r *Result) Check() error {
	if r.WrongCount > 0 {
		return fmt.Errorf("centre %s contradicts %d outcomes or results of members", r.Centre, r.WrongCount)
	}
	return nil
}

func (r *Result) String() string {
	text := fmt.Sprintf("Centre %s has %d decisions, %d with every member's outcome. Of %d members' records, %d are missing and %d differ.",
		r.Centre, r.DecisionCount, r.CompleteCount, r.FactCount, r.MissingCount, r.WrongCount)
	if count := len(r.AlarmDelays); count > 0 {
		text += fmt.Sprintf(" It raised %d of the members' %d alarms, after %v at the median and %v at most.",
			count, r.AlarmCount, r.AlarmDelays[count/2].Round(time.Millisecond), r.AlarmDelays[count-1].Round(time.Millisecond))
	} else if r.AlarmCount > 0 {
		text += fmt.Sprintf(" It raised none of the members' %d alarms.", r.AlarmCount)
	}
	return text
}
