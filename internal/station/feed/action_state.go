package feed

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/action"
)

// maxListedDecisions of an ActionState leave a reply in one datagram. Interlocks let only one of them switch.
const maxListedDecisions = 8

// RepeatPeriod is how long after an action's last result or cancellation a command without an ID may be a repeat. It exceeds a
// SCADA master's usual timeout and reconnection.
const RepeatPeriod = 30 * time.Second

// maxResultDelay after its deadline, a decision can still get a result with the longest confirm_timeout.
const maxResultDelay = 12 * time.Minute

// ActionVersionField is the field of the conflict that answers a Call.ActionVersion which is out of date.
const ActionVersionField = "action_version"

// NormalizeAction makes texts equal that gonogo-controller takes for one action.
func NormalizeAction(text string) string {
	return norm.NFC.String(strings.Join(strings.Fields(strings.ToLower(text)), " "))
}

// ActionState is what a station knows, at one instant, of an action in its controller's report.
type ActionState struct {
	// Version starts at a random value in each process, and changes with each decision of the action that the station saves. It is not 0.
	Version uint64
	// Decisions has the one that last changed Version, Executed, the newest that are unfinished and, in the RepeatPeriod after
	// CompletedAt, the one of another action that the same group has executed last.
	Decisions []decision.ID
	// IsInPosition is that of the action's Item.
	IsInPosition bool

	// HasHistory is false at a station of release 0.5.0, which lacks the next fields, and Executed in Decisions.
	HasHistory bool
	// Executed is the decision with GO that executes last, or zero. CompletedAt is when the station first saved that every member
	// has switched in it, or zero.
	Executed    decision.ID
	CompletedAt time.Time
	// CancelledAt is the time of the latest cancellation of any decision of the action, or zero.
	CancelledAt time.Time
}

func (a *ActionState) codeFields(c *codec.Coder) {
	codec.Unsigned(c, &a.Version, math.MaxUint64)
	codec.Slice(c, &a.Decisions, maxListedDecisions, func(id *decision.ID) { c.Fixed(id[:]) })
	c.Flags(&a.IsInPosition)
	if c.IsDecoding() {
		a.HasHistory = c.HasInput()
	}
	if a.HasHistory {
		codeOptionalID(c, &a.Executed)
		c.Time(&a.CompletedAt)
		c.Time(&a.CancelledAt)
	}
}

// actionHistory is what the station has seen of an action. Its Decisions has only the one that last changed Version.
type actionHistory struct {
	ActionState
	// executed is the newest entry of ActionState.Executed, or nil.
	executed *Entry
}

// actionTable answers the questions of centres about actions.
type actionTable struct {
	// byText has each action of the controller's report.
	byText map[string]*actionHistory
	// cancellations are from the last RepeatPeriod, and are in no actionHistory yet, since only a stored record has their text.
	cancellations []savedCancellation
	// addedAt is when byText last gained an action. scanFrom is the next stored record that its history lacks, or zero.
	addedAt  clock.Now
	scanFrom decision.ID
	// lacksStoredCancellations means that those from before addedAt have not been read yet.
	lacksStoredCancellations bool
}

type savedCancellation struct {
	at time.Time
	// attempts are those whose record has not been read yet.
	attempts []action.Attempt
}

// replaceActions keeps the history of each action that items still has.
func (s *Station) replaceActions(now clock.Now, items []Item) {
	previous := s.actions.byText
	s.actions.byText = map[string]*actionHistory{}
	for _, item := range items {
		if item.Kind != ItemAction {
			continue
		}
		history := previous[item.Name]
		if history == nil {
			history = &actionHistory{ActionState: ActionState{Version: s.config.Random.Uint64()>>1 + 1, HasHistory: true}}
			s.actions.addedAt, s.actions.scanFrom = now, decision.GetLowestID(now.Wall.Add(-decision.MaxDeadline-maxResultDelay))
			s.actions.lacksStoredCancellations = true
		}
		history.IsInPosition = item.IsInPosition
		s.actions.byText[item.Name] = history
	}
}

// findHistory returns nil for a test, and unless the controller has reported the action.
func (t *actionTable) findHistory(spec *decision.Spec) *actionHistory {
	if len(t.byText) == 0 || spec.Test {
		return nil
	}
	return t.byText[NormalizeAction(spec.Action)]
}

// getLatestExecution returns the time by which the decision of entry, which has a spec, executes.
func getLatestExecution(entry *Entry) time.Time { return entry.Spec.ExecuteAt().Add(-entry.Lead) }

// observeEntry takes each change of a decision. isNew means that it was not unfinished before.
func (t *actionTable) observeEntry(now clock.Now, entry *Entry, isNew bool) {
	history := t.findHistory(entry.Spec)
	if history == nil {
		return
	}
	if isNew {
		history.Version, history.Decisions = history.Version+1, []decision.ID{entry.ID}
	}
	if entry.ID != history.Executed {
		hasGo := entry.Own.Status == decision.StatusGo || entry.Group == protocol.GroupAllGo || entry.Group == protocol.GroupSplit
		if !hasGo || history.executed != nil && getLatestExecution(entry).Before(getLatestExecution(history.executed)) {
			return
		}
		history.Executed, history.CompletedAt = entry.ID, time.Time{}
	}
	if history.executed = entry; entry.Confirmation == decision.ConfirmationCompleted && history.CompletedAt.IsZero() {
		history.CompletedAt = now.Wall
	}
}

// ObserveActions takes the action states of a batch that is on disk.
func (s *Station) ObserveActions(now clock.Now, saved []decision.SavedAction) {
	for _, encoded := range saved {
		state, _ := action.DecodeState(encoded.State) // This process has encoded it.
		s.actions.addCancellations(now, state)
	}
}

// addCancellations takes a state that was saved no later than savedAt.
func (t *actionTable) addCancellations(savedAt clock.Now, state action.State) {
	var latest time.Time
	for _, cancellation := range state.Cancellations {
		// Its time is unknown while the station has only the ID, and is by another node's clock.
		if at := getEarlier(cmp.Or(cancellation.At, savedAt.Wall), savedAt.Wall); at.After(latest) {
			latest = at
		}
	}
	t.cancellations = append(t.cancellations, savedCancellation{latest, state.Attempts})
	t.expireCancellations(savedAt)
}

// loadCancellations adds the stored ones from the RepeatPeriod before an action was reported, as after a restart. They can concern
// a decision of any age. It can return decision.ErrPending, and after any error the station cannot vouch that there are none.
func (s *Station) loadCancellations(now clock.Now) error {
	t := &s.actions
	if !t.lacksStoredCancellations || now.Mono-t.addedAt.Mono >= RepeatPeriod {
		return nil
	}
	states, err := s.host.LoadCancelledActions(t.addedAt.Wall.Add(-RepeatPeriod))
	for _, state := range states {
		t.addCancellations(t.addedAt, state)
	}
	t.lacksStoredCancellations = err != nil
	return err
}

// loadHistories adds the stored decisions from before an action was reported, as after a restart, while those can be from the last
// RepeatPeriod. It returns false while it waits for a read. After an error the centre's reports have to suffice.
func (s *Station) loadHistories(now clock.Now) (isDone bool) {
	t := &s.actions
	for !t.scanFrom.IsZero() && now.Mono-t.addedAt.Mono < RepeatPeriod {
		records, err := s.host.LoadRecords(t.scanFrom, scanRecordCount)
		if errors.Is(err, decision.ErrPending) {
			return false
		}
		for index := range records {
			if history, id := t.findHistory(&records[index].Spec), records[index].Spec.ID; history != nil {
				if len(history.Decisions) == 0 || decision.CompareIDs(id, history.Decisions[0]) > 0 {
					history.Decisions = []decision.ID{id}
				}
				// A record lacks the time of its completion, and a later one than addedAt has been observed.
				t.observeEntry(t.addedAt, NewRecordEntry(&records[index], s.config.Self), false)
			}
		}
		if t.scanFrom = (decision.ID{}); len(records) == scanRecordCount {
			t.scanFrom = records[scanRecordCount-1].Spec.ID.GetNext()
		}
	}
	return true
}

func (t *actionTable) expireCancellations(now clock.Now) {
	t.cancellations = slices.DeleteFunc(t.cancellations, func(held savedCancellation) bool {
		return len(held.attempts) == 0 || now.Wall.Sub(held.at) >= RepeatPeriod
	})
}

// matchCancellations moves each cancellation to the history of its action. It can return decision.ErrPending.
func (s *Station) matchCancellations(now clock.Now) (err error) {
	t := &s.actions
	t.expireCancellations(now)
	for index := range t.cancellations {
		for held := &t.cancellations[index]; len(held.attempts) > 0; held.attempts = held.attempts[1:] {
			records, loadErr := s.host.LoadRecords(held.attempts[0].ID, 1)
			if err = cmp.Or(err, loadErr); loadErr != nil {
				break
			}
			if len(records) > 0 && records[0].Spec.ID == held.attempts[0].ID {
				if history := t.findHistory(&records[0].Spec); history != nil && held.at.After(history.CancelledAt) {
					history.CancelledAt = held.at
				}
			}
		}
	}
	return err
}

// findSuccessor returns the decision that the group of history.executed has executed last, of any action.
func (t *actionTable) findSuccessor(history *actionHistory) decision.ID {
	latest := history.executed
	for _, other := range t.byText {
		if entry := other.executed; entry != nil && decision.CompareIDs(entry.ID, latest.ID) > 0 && slices.Equal(entry.Spec.Members, latest.Spec.Members) {
			latest = entry
		}
	}
	return latest.ID
}

// getVersion returns ActionState.Version, or 0 unless the controller has reported the action.
func (t *actionTable) getVersion(text string) uint64 {
	if history := t.byText[NormalizeAction(text)]; history != nil {
		return history.Version
	}
	return 0
}

// describeAction answers a ping with the normalized text. Like describeError, it returns nil while it waits for a read.
func (s *Station) describeAction(now clock.Now, text string) *Reply {
	history := s.actions.byText[text]
	if history == nil {
		return &Reply{IsAvailable: true}
	}
	if !s.loadHistories(now) {
		return nil
	} else if err := s.loadCancellations(now); err != nil {
		return describeError(err)
	} else if err := s.matchCancellations(now); err != nil {
		return describeError(err)
	}
	state := history.ActionState
	ids := append(slices.Clone(state.Decisions), state.Executed)
	if history.executed != nil && (state.CompletedAt.IsZero() || now.Wall.Sub(state.CompletedAt) < RepeatPeriod) {
		ids = append(ids, s.actions.findSuccessor(history))
	}
	var unfinishedIDs []decision.ID
	for id, held := range s.unfinished {
		if s.actions.findHistory(held.entry.Spec) == history && !slices.Contains(ids, id) {
			unfinishedIDs = append(unfinishedIDs, id)
		}
	}
	slices.SortFunc(unfinishedIDs, decision.CompareIDs)
	ids = append(ids, unfinishedIDs[max(len(ids)+len(unfinishedIDs)-maxListedDecisions, 0):]...)
	slices.SortFunc(ids, decision.CompareIDs)
	state.Decisions = slices.DeleteFunc(slices.Compact(ids), decision.ID.IsZero)
	return &Reply{IsAvailable: true, ActionState: &state}
}
