package check_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/history/historytest"
)

const (
	second   = time.Second
	deadline = historytest.Deadline
	end      = 90 * second
	// target is the station whose entries a test changes.
	target = 2
)

// subject is submitted at time 0, so its relative and absolute times are equal.
var subject = historytest.Decision{Request: 1, Members: []int{0, 1, target}}

// fixture is a history under construction.
type fixture struct {
	header  *history.Header
	entries []history.Entry
}

// step is one change to a fixture.
type step func(*fixture)

func addEntries(entries ...history.Entry) step {
	return func(f *fixture) { f.entries = append(f.entries, entries...) }
}

// addRun adds a run whose members get an alarm, so that a test can take any execution away.
func addRun(goCount int) step {
	return func(f *fixture) {
		entries, _ := subject.NewRunInParts(goCount)
		f.entries = append(f.entries, entries...)
		for _, station := range subject.Members[:min(goCount, target)] {
			f.entries = append(f.entries, subject.NewEvent(decision.EventUnconfirmed, station, deadline+12*second, decision.StatusGo, ""))
		}
	}
}

var addAllGo, addSplit, addAllNoGo = addRun(3), addRun(2), addRun(0)

// matchesAny reports whether entry is the target's and has one of names as its kind or event type.
func matchesAny(entry *history.Entry, names []string) bool {
	return entry.Station == target && (slices.Contains(names, string(entry.Kind)) || slices.Contains(names, string(entry.Event)))
}

func removeEntries(names ...string) step {
	return func(f *fixture) {
		f.entries = slices.DeleteFunc(f.entries, func(e history.Entry) bool { return matchesAny(&e, names) })
	}
}

func editEntries(edit func(*history.Entry), names ...string) step {
	return func(f *fixture) {
		for i := range f.entries {
			if matchesAny(&f.entries[i], names) {
				edit(&f.entries[i])
			}
		}
	}
}

func moveEntry(name string, to time.Duration) step {
	return editEntries(func(e *history.Entry) { e.Time = to }, name)
}

func setGroup(group protocol.Group) step {
	return editEntries(func(e *history.Entry) { e.View.Group = group }, "decided")
}

func editOpen(edit func(*history.Open)) step { return func(f *fixture) { edit(f.entries[0].Open) } }

func failOpen(code decision.ErrorCode) step {
	return func(f *fixture) { f.entries[1] = subject.NewRefused(code, 0)[1] }
}

func addFault(kind history.FaultKind, start, end time.Duration) step {
	return addEntries(history.Entry{Kind: history.KindFault, Time: start, Fault: &history.Fault{Kind: kind, End: end, Stations: []int{target}}})
}

func addKill(start time.Duration, disk history.Disk) step {
	return addEntries(history.Entry{Kind: history.KindFault, Time: start, Fault: &history.Fault{
		Kind: history.FaultKill, End: start + 2*second, Stations: []int{target}, Disk: disk,
	}})
}

// addLastingPartition separates side from the other stations for the whole run.
func addLastingPartition(side ...int) step {
	return addLasting(history.Fault{Kind: history.FaultPartition, Stations: side})
}

func addRestart(at time.Duration) step {
	return addEntries(history.Entry{Kind: history.KindRestart, Station: target, Time: at})
}

func addSkew(offset time.Duration) step {
	return addEntries(history.Entry{Kind: history.KindFault, Fault: &history.Fault{Kind: history.FaultClockSkew, End: end, Stations: []int{target}, Offset: offset}})
}

func addResult(at time.Duration, status decision.Status) step {
	return addEntries(subject.NewResult(target, at, status, protocol.GroupUncertain))
}

func addNotFound(at time.Duration) step {
	entry := subject.NewEntry(history.KindResult, target, at)
	entry.Error = decision.CodeNotFound
	return addEntries(entry)
}

func addDiskRead(at time.Duration, status decision.Status) step {
	entry := subject.NewEntry(history.KindDisk, target, at)
	entry.View.Status = status
	return addEntries(entry, history.Entry{Kind: history.KindDiskRead, Station: target, Time: at})
}

func addExecute(at time.Duration, idSuffix string) step {
	entry := subject.NewEvent(decision.EventExecute, target, at, decision.StatusGo, "")
	entry.EventID += idSuffix
	return addEntries(entry)
}

func addVote(kind history.Kind, vote protocol.Vote, code decision.ErrorCode) step {
	entry := subject.NewEntry(kind, target, second)
	entry.Vote, entry.Error = vote, code
	return addEntries(entry)
}

func setLossless(f *fixture) { f.header.Loss = 0 }
func setFormat1(f *fixture)  { f.header.IsFormat1, f.header.RefusalTimeout = true, 0 }
func setFormat2(f *fixture)  { f.header.IsFormat2 = true }
func setReal(f *fixture)     { f.header.Mode = history.ModeReal }

var (
	removeOutcome  = removeEntries("decided", "execute")
	setNoVote      = editEntries(func(e *history.Entry) { e.Vote = protocol.VoteNo }, "vote", "voted")
	refuseYes      = editEntries(func(e *history.Entry) { e.Error = decision.CodeTooLate }, "voted")
	removeProposal = removeEntries("proposed", "vote", "voted", "decided")
	addUnsaved     = addEntries(subject.NewEvent(decision.EventUnsaved, target, deadline, decision.StatusUnsaved, ""))
)

func checkSteps(t *testing.T, steps ...step) *check.Result {
	t.Helper()
	f := fixture{header: historytest.NewHeader(5)}
	for _, apply := range steps {
		apply(&f)
	}
	var collector check.Collector
	historytest.AppendPart(collector.NewPart("test"), f.header, f.entries, end)
	return checkCollector(t, &collector)
}

func checkCollector(t testing.TB, collector *check.Collector, faults ...check.HostFault) *check.Result {
	t.Helper()
	result, err := collector.Check(check.Options{Tolerance: check.DefaultTolerance, HostFaults: faults})
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func assertRules(t *testing.T, result *check.Result, expected ...check.Rule) {
	t.Helper()
	if actual := slices.Sorted(maps.Keys(result.ViolationsByRule)); !slices.Equal(actual, expected) {
		t.Errorf("broken rules are %v, expected %v: %v", actual, expected, result.Violations)
	}
}

func TestViolationsAreCaught(t *testing.T) {
	for _, test := range []struct {
		name    string
		promise int
		rule    check.Rule
		steps   []step
	}{
		{"GO after a NO", 1, check.RuleGoWithoutConsent, []step{addAllGo, setNoVote}},
		{"GO with no vote", 1, check.RuleGoWithoutConsent, []step{addAllGo, removeEntries("vote", "voted")}},
		{"GO after a refused YES", 1, check.RuleGoWithoutConsent, []step{addAllGo, editEntries(func(e *history.Entry) { e.Error = decision.CodeTooLate }, "voted")}},
		{"GO after a YES refused as unavailable", 1, check.RuleGoWithoutConsent, []step{addAllGo, editEntries(func(e *history.Entry) { e.Error = decision.CodeUnavailable }, "voted")}},
		{"GO after a cancelled repeat", 1, check.RuleGoAfterCancel, []step{addAllNoGo, addCancel(""), convertToRepeat, addCompleted}},
		{"NO-GO that a cancellation follows", 2, check.RuleNotGoWithoutLoss, []step{addAllNoGo, setLossless, addCancel(""), moveEntry("cancel", deadline), moveEntry("cancelled", deadline)}},
		{"NO-GO with loss that dropped nothing", 2, check.RuleNotGoWithoutLoss, []step{addAllNoGo, addLostDatagrams(0)}},
		{"NO-GO with loss at a non-member", 2, check.RuleNotGoWithoutLoss, []step{setSharedRelay, addAllNoGo, addLostDatagrams(1, history.Path{relay, outsider})}},
		{"second switch", 4, check.RuleActionRepeated, []step{addCompleted, convertToRepeat, addCompleted}},
		{"missed although all switched", 4, check.RuleFalseAlarm, []step{addCompleted, addAlarm(decision.EventMissed, 1, 40*second)}},
		{"GO after the initiator's NO", 1, check.RuleGoWithoutConsent, []step{addAllGo, editOpen(func(o *history.Open) { o.Vote = protocol.VoteNo })}},
		{"GO after an accepted NO and a YES", 1, check.RuleGoWithoutConsent, []step{addAllGo, addVote(history.KindVoted, protocol.VoteNo, "")}},
		{"decision that nobody opened", 1, check.RuleUnrequested, []step{addResult(deadline, decision.StatusGo)}},
		{"GO on disk that nobody opened", 1, check.RuleUnrequested, []step{addDiskRead(second, decision.StatusGo)}},
		{"result outside the group", 1, check.RuleUnrequested, []step{addAllGo, addEntries(subject.NewResult(3, second, decision.StatusGo, ""))}},

		{"NO-GO with no loss", 2, check.RuleNotGoWithoutLoss, []step{addAllNoGo, setLossless}},
		{"YES within vote_time refused", 2, check.RuleNotGoWithoutLoss, []step{addAllNoGo, setLossless, refuseYes, moveEntry("vote", 1100*time.Millisecond)}},
		{"YES never asked for", 2, check.RuleNotGoWithoutLoss, []step{addAllNoGo, setLossless, removeProposal}},
		{"NO by the station", 2, check.RuleNotGoWithoutLoss, []step{addAllNoGo, setLossless, editEntries(func(e *history.Entry) { e.Error = decision.CodeConflict }, "voted")}},
		{"NO-GO after drops from a queue", 2, check.RuleNotGoWithoutLoss, []step{addAllNoGo, setLossless,
			addEntries(history.Entry{Kind: history.KindTraffic, Traffic: &history.Traffic{Datagrams: 9, Drops: map[string]uint64{"tower_up_queue": 5}}})}},
		{"NO-GO long after the last fault", 2, check.RuleNotGoWithoutLoss, []step{addAllNoGo, setLossless, addLoss(0.5, -50*second, -40*second)}},
		{"NO-GO with no loss during a drain", 2, check.RuleNotGoWithoutLoss, []step{addAllNoGo, setLossless, addFault(history.FaultDrain, second, 2*second)}},
		{"abstained after a drain", 4, check.RuleUncleanDrain, []step{addAllNoGo, removeOutcome, addFault(history.FaultDrain, second, 2*second), addResult(deadline, decision.StatusAbstained)}},
		{"no execute after a drain", 4, check.RuleUncleanDrain, []step{addAllGo, removeEntries("execute"), addFault(history.FaultDrain, second, 2*second)}},
		{"NO-GO before the first fault", 2, check.RuleNotGoWithoutLoss, []step{addAllNoGo, setLossless, addLoss(0.5, 40*second, 50*second)}},

		{"result 1 ns late in simulation", 3, check.RuleLateResult, []step{addAllNoGo, moveEntry("decided", deadline+1)}},
		{"result beyond the tolerance", 3, check.RuleLateResult, []step{addAllNoGo, setReal, moveEntry("decided", deadline+second)}},
		{"no result", 3, check.RuleLateResult, []step{addAllNoGo, removeOutcome}},
		{"no result while dark", 3, check.RuleLateResult, []step{addAllNoGo, removeOutcome, addFault(history.FaultStationOutage, 0, end)}},
		{"late after an early pause", 3, check.RuleLateResult, []step{addAllNoGo, moveEntry("decided", deadline+second), addFault(history.FaultPause, second, 5*second)}},
		{"late after a later kill", 3, check.RuleLateResult, []step{addAllNoGo, removeOutcome, addKill(40*second, history.DiskKeep)}},
		{"unsaved with a working disk", 3, check.RuleLateResult, []step{addAllNoGo, removeOutcome, addUnsaved}},
		{"silence under a disk fault", 3, check.RuleLateResult, []step{addAllNoGo, removeOutcome, addFault(history.FaultDiskStall, second, end)}},
		{"recovering forever with a current disk", 3, check.RuleLateResult, []step{addAllNoGo, removeOutcome, addKill(second, history.DiskKeep), addResult(40*second, decision.StatusRecovering)}},
		{"pending for over the full duration while dark", 3, check.RuleLateResult, []step{
			addAllNoGo, removeOutcome, addKill(second, history.DiskKeep), addFault(history.FaultStationOutage, 0, end), addResult(40*second, decision.StatusPending),
		}},
		{"recovering while only another member is partitioned", 3, check.RuleLateResult, []step{
			setRelay, addAllNoGo, removeOutcome, addKill(15*second, history.DiskKeep), addLastingPartition(1), addResult(30*second, decision.StatusRecovering),
		}},
		{"uncertain result released early", 3, check.RuleEarlyResult, []step{addSplit, moveEntry("decided", 5*second)}},
		{"bound that is not 1/rounds", 3, check.RuleWrongBound, []step{addAllGo, editEntries(func(e *history.Entry) { e.View.SplitBound /= 2 }, "decided")}},
		{"result with no bound", 3, check.RuleWrongBound, []step{addAllGo, editEntries(func(e *history.Entry) { e.View.Rounds = 0 }, "decided")}},
		{"members with different plans", 3, check.RuleWrongBound, []step{addAllGo, editEntries(func(e *history.Entry) { e.View.Rounds, e.View.SplitBound = 10, 0.1 }, "decided")}},
		{"other rounds than requested", 3, check.RuleWrongBound, []step{addAllGo, editOpen(func(o *history.Open) { o.Rounds = 100 })}},
		{"bound above max_risk", 3, check.RuleWrongBound, []step{addAllGo, editOpen(func(o *history.Open) { o.Rounds, o.MaxRisk = 0, 0.019 })}},
		{"later deadline than requested", 3, check.RuleWrongBound, []step{addAllGo, editOpen(func(o *history.Open) { o.Deadline = 19 * second })}},

		{"GO turns into NO-GO", 4, check.RuleOutcomeFlipped, []step{addAllGo, addResult(40*second, decision.StatusNoGo)}},
		{"GO turns into abstained with a lost disk", 4, check.RuleOutcomeFlipped, []step{addAllGo, addKill(30*second, history.DiskEmpty), addResult(40*second, decision.StatusAbstained)}},
		{"NO-GO turns into abstained with a current disk", 4, check.RuleOutcomeFlipped, []step{addAllNoGo, addKill(30*second, history.DiskKeep), addResult(40*second, decision.StatusAbstained)}},
		{"flip that is read first", 4, check.RuleOutcomeFlipped, []step{addResult(40*second, decision.StatusNoGo), addAllGo}},
		{"recovered outcome contradicts the lost disk", 4, check.RuleOutcomeFlipped, []step{addSplit, removeOutcome, addKill(5*second, history.DiskEmpty), addDiskRead(5*second, decision.StatusGo), addResult(40*second, decision.StatusAbstained)}},
		{"GO after a crash below the threshold", 4, check.RuleOutcomeFlipped, []step{addSplit, removeOutcome, addKill(5*second, history.DiskKeep), addDiskRead(5*second, decision.StatusPending), addResult(deadline, decision.StatusGo)}},
		{"unknown with a current disk", 4, check.RuleOutcomeLost, []step{addAllGo, addKill(30*second, history.DiskKeep), addResult(40*second, decision.StatusUnknown)}},
		{"recovering with no restart", 4, check.RuleOutcomeLost, []step{addAllGo, addResult(40*second, decision.StatusRecovering)}},
		{"recovering after GO with a current disk", 4, check.RuleOutcomeLost, []step{addAllGo, addKill(30*second, history.DiskKeep), addResult(40*second, decision.StatusRecovering)}},
		{"expired within the run", 4, check.RuleOutcomeLost, []step{addAllGo, addResult(40*second, decision.StatusExpired)}},
		{"unsaved after GO with a working new disk", 4, check.RuleOutcomeLost, []step{addAllGo, addKill(30*second, history.DiskEmpty), addResult(40*second, decision.StatusUnsaved)}},
		{"pending after GO", 4, check.RuleOutcomeLost, []step{addAllGo, addResult(15*second, decision.StatusPending)}},
		{"not found after GO", 4, check.RuleOutcomeLost, []step{addAllGo, addKill(30*second, history.DiskKeep), addNotFound(40 * second)}},
		{"GO reported before it was on disk", 4, check.RuleOutcomeNotSaved, []step{addAllGo, addKill(30*second, history.DiskEmpty), addDiskRead(30*second, decision.StatusPending)}},
		{"NO-GO after a crash", 4, check.RuleNotAbstained, []step{addAllNoGo, addKill(second/2, history.DiskKeep)}},
		{"NO-GO after a crash in a split", 4, check.RuleNotAbstained, []step{addSplit, addKill(5*second, history.DiskKeep)}},
		{"all_go in a split", 4, check.RuleFalseGroupClaim, []step{addSplit, setGroup(protocol.GroupAllGo)}},
		{"all_no_go in a split", 4, check.RuleFalseGroupClaim, []step{addSplit, setGroup(protocol.GroupAllNoGo)}},
		{"silent split", 4, check.RuleFalseGroupClaim, []step{addSplit, setGroup("")}},
		{"split claimed in a unanimous group", 4, check.RuleFalseGroupClaim, []step{addAllGo, setGroup(protocol.GroupSplit)}},
		{"execute 1 ns early in simulation", 4, check.RuleExecuteEarly, []step{addAllGo, moveEntry("execute", deadline-1)}},
		{"execute earlier than the skew explains", 4, check.RuleExecuteEarly, []step{addAllGo, addSkew(second), moveEntry("execute", deadline-2*second)}},
		{"execute early with a slow clock", 4, check.RuleExecuteEarly, []step{addAllGo, addSkew(-second), moveEntry("execute", deadline-second)}},
		{"execute late", 4, check.RuleExecuteLate, []step{addAllGo, moveEntry("execute", deadline+3*second)}},
		{"execute late after a pause", 4, check.RuleExecuteLate, []step{addAllGo, addFault(history.FaultPause, 15*second, 25*second), moveEntry("execute", 25*second)}},
		{"execute replayed after the window", 4, check.RuleExecuteLate, []step{addAllGo, addExecute(40*second, "")}},
		{"execute without GO", 4, check.RuleExecuteInvalid, []step{addSplit, addEntries(subject.NewEvent(decision.EventExecute, target, deadline, decision.StatusNoGo, ""))}},
		{"execute for a test decision", 4, check.RuleExecuteInvalid, []step{addAllGo, editOpen(func(o *history.Open) { o.Test = true })}},
		{"execute after a lost disk", 4, check.RuleExecuteInvalid, []step{addAllGo, addKill(12*second, history.DiskStale)}},
		{"execute under a new event ID", 4, check.RuleExecuteRepeated, []step{addAllGo, addExecute(deadline+second, ".2")}},

		{"slow busy", 5, check.RuleSlowBusy, []step{addEntries(subject.NewRefused(decision.CodeBusy, second+1)...)}},
		{"slow busy in format 1", 5, check.RuleSlowBusy, []step{setFormat1, setReal, addEntries(subject.NewRefused(decision.CodeBusy, second)...)}},
		{"busy decision ran", 5, check.RuleRefusedRan, []step{addAllGo, failOpen(decision.CodeBusy)}},
		{"infeasible decision ran", 5, check.RuleRefusedRan, []step{addRun(1), failOpen(decision.CodeInfeasible)}},
		{"refused decision seen in format 1", 5, check.RuleRefusedRan, []step{setFormat1, addAllNoGo, failOpen(decision.CodeInfeasible)}},
	} {
		t.Run(test.name+", earliest execution", func(t *testing.T) {
			assertRules(t, checkSteps(t, append(test.steps, convertToEarliest)...), test.rule)
		})
		t.Run(test.name, func(t *testing.T) {
			result := checkSteps(t, test.steps...)
			assertRules(t, result, test.rule)
			for _, v := range result.Violations {
				if v.Promise != test.promise || v.Station == "" || v.Request > 0 && v.GroupSize != len(subject.Members) || v.Decision != subject.GetID().String() && v.Rule != check.RuleSlowBusy {
					t.Errorf("violation %v does not name promise %d, the decision, its size and a station", v, test.promise)
				}
			}
		})
	}
}

func TestLegitimateHistoriesPass(t *testing.T) {
	for name, steps := range map[string][]step{
		"all GO":                           {addAllGo, setLossless},
		"NO-GO under loss":                 {addAllNoGo},
		"one split":                        {addSplit, addEntries(subject.NewEvent(decision.EventSplit, 0, 30*second, decision.StatusGo, protocol.GroupSplit))},
		"veto with no loss":                {addAllNoGo, setLossless, setNoVote, moveEntry("decided", second)},
		"YES after vote_time with no loss": {addAllNoGo, setLossless, refuseYes, moveEntry("vote", 1100*time.Millisecond+1)},
		"silent controller with no loss":   {addAllNoGo, setLossless, removeEntries("vote", "voted")},
		"draining member with no loss":     {addAllNoGo, setLossless, removeProposal, addFault(history.FaultDrain, 0, second)},
		"recovering for over the full duration while dark": {
			addAllNoGo, removeOutcome, addKill(second, history.DiskKeep), addFault(history.FaultStationOutage, 0, end), addResult(40*second, decision.StatusRecovering),
		},
		"recovering while partitioned": {
			setRelay, addAllNoGo, removeOutcome, addKill(15*second, history.DiskKeep), addLastingPartition(target), addResult(30*second, decision.StatusRecovering),
		},
		"refused YES in format 1":         {setFormat1, addAllNoGo, setLossless, refuseYes},
		"NO-GO after a fault in format 2": {setFormat2, addAllNoGo, setLossless, addFault(history.FaultLoss, -50*second, -10*second)},
		"refused after members saw it":    {addAllNoGo, setLossless, failOpen(decision.CodeBusy)},
		"busy after one exchange":         {addEntries(subject.NewRefused(decision.CodeBusy, second)...)},
		"cut link with no loss":           {addAllNoGo, setLossless, addFault(history.FaultLinkCut, 0, 5*second)},
		"YES whose answer was lost":       {addAllGo, editEntries(func(e *history.Entry) { e.Error = history.CodeTransport }, "voted")},
		"YES repeated too late":           {addAllGo, editEntries(func(e *history.Entry) { e.Error = history.CodeTransport }, "voted"), addVote(history.KindVote, protocol.VoteYes, ""), addVote(history.KindVoted, protocol.VoteYes, decision.CodeTooLate)},
		"NO that lost to a YES":           {addAllGo, addVote(history.KindVote, protocol.VoteNo, ""), addVote(history.KindVoted, protocol.VoteNo, decision.CodeConflict)},
		"member never reached":            {addAllNoGo, removeEntries("proposed", "vote", "voted", "decided"), addNotFound(40 * second)},
		"member told after the deadline":  {addAllNoGo, removeEntries("proposed", "vote", "voted"), addResult(29*second, decision.StatusRecovering), moveEntry("decided", 30*second)},
		"opening call failed in transit":  {addAllGo, failOpen(history.CodeTransport)},
		"busy after a failure in transit": {addAllGo, failOpen(history.CodeTransport), addEntries(subject.NewRefused(decision.CodeBusy, 0)...)},
		"prompt busy":                     {setReal, addEntries(subject.NewRefused(decision.CodeBusy, 5*time.Millisecond)...)},
		"result within the tolerance":     {addAllNoGo, setReal, moveEntry("decided", deadline+100*time.Millisecond)},
		"paused at the deadline":          {addAllNoGo, addFault(history.FaultPause, 15*second, 25*second), moveEntry("decided", 26*second)},
		"paused to the end":               {addAllNoGo, addFault(history.FaultPause, 15*second, 2*end), removeOutcome},
		"unsaved under a disk fault":      {addAllNoGo, removeOutcome, addFault(history.FaultDiskFull, second, 30*second), addUnsaved, addResult(31*second, decision.StatusNoGo)},
		"abstained after a crash":         {addSplit, removeOutcome, addKill(19*second, history.DiskKeep), addResult(22*second, decision.StatusRecovering), addResult(24*second, decision.StatusAbstained)},
		"recovering just after a drain":   {addAllNoGo, removeOutcome, addKill(second, history.DiskKeep), addFault(history.FaultDrain, 10*second, 40*second), addResult(40*second, decision.StatusRecovering)},
		"proposal read after a restart": {addAllNoGo, removeEntries("vote", "voted", "decided"), addFault(history.FaultControllerOutage, 0, 10*second), addKill(second, history.DiskKeep),
			moveEntry("proposed", 10*second), addResult(deadline+second, decision.StatusAbstained)},
		"NO-GO saved just before a crash":         {addAllNoGo, removeOutcome, addKill(19*second, history.DiskKeep), addResult(24*second, decision.StatusNoGo)},
		"pending again until the deadline":        {addAllGo, addKill(12*second, history.DiskKeep), addResult(16*second, decision.StatusPending)},
		"unknown after a lost disk":               {addAllGo, addKill(30*second, history.DiskEmpty), addDiskRead(30*second, decision.StatusGo), addResult(33*second, decision.StatusRecovering), addResult(40*second, decision.StatusUnknown)},
		"recovered outcome on a full disk":        {addAllGo, addKill(30*second, history.DiskEmpty), addFault(history.FaultDiskFull, 30*second, end), addResult(40*second, decision.StatusUnsaved)},
		"unanswered opening call on a lost disk":  {addDiskRead(second, decision.StatusPending)},
		"disk lost while the opening call waited": {addAllGo, func(f *fixture) { f.entries[0].Time = -10 * second }, addKill(-8*second, history.DiskEmpty), addDiskRead(-8*second, decision.StatusPending)},
		"second lost disk":                        {addAllGo, addKill(30*second, history.DiskEmpty), addKill(50*second, history.DiskEmpty), addDiskRead(50*second, decision.StatusPending)},
		"abstained for a lost NO-GO":              {addAllNoGo, addKill(30*second, history.DiskStale), addResult(40*second, decision.StatusAbstained)},
		"fast clock in format 1":                  {setFormat1, addAllGo, addSkew(2 * second), moveEntry("execute", deadline-2*second)},
		"slow clock":                              {addAllNoGo, addSkew(-2 * second), moveEntry("decided", deadline+2*second)},
		"execute again under the same ID":         {addAllGo, addExecute(deadline+second, "")},
	} {
		t.Run(name, func(t *testing.T) { assertRules(t, checkSteps(t, steps...)) })
	}
}

func TestDecisionFacts(t *testing.T) {
	type facts struct{ isGo, isSplit, isUndetermined, isExecutionSplit, isAffected bool }
	addPartition := func(side ...int) step {
		return addEntries(history.Entry{Kind: history.KindFault, Fault: &history.Fault{Kind: history.FaultPartition, End: second, Stations: side}})
	}
	loseDisk := addKill(5*second, history.DiskEmpty)
	for name, test := range map[string]struct {
		expected facts
		steps    []step
	}{
		"all GO":                         {facts{isGo: true}, []step{addAllGo}},
		"split":                          {facts{isSplit: true, isExecutionSplit: true}, []step{addSplit}},
		"missed execution":               {facts{isExecutionSplit: true, isAffected: true}, []step{addAllGo, removeEntries("execute"), addKill(19*second, history.DiskKeep)}},
		"lost disk without GO":           {facts{isSplit: true, isExecutionSplit: true, isAffected: true}, []step{addSplit, removeOutcome, loseDisk, addDiskRead(5*second, decision.StatusPending)}},
		"lost disk with GO":              {facts{isExecutionSplit: true, isAffected: true}, []step{addSplit, removeOutcome, loseDisk, addDiskRead(5*second, decision.StatusGo)}},
		"lost disk, unread":              {facts{isUndetermined: true, isExecutionSplit: true, isAffected: true}, []step{addSplit, removeOutcome, loseDisk, addResult(40*second, decision.StatusUnknown)}},
		"unsaved":                        {facts{isSplit: true, isExecutionSplit: true, isAffected: true}, []step{addSplit, removeOutcome, addFault(history.FaultDiskStall, second, end), addUnsaved}},
		"drain":                          {facts{isGo: true, isAffected: true}, []step{addAllGo, addFault(history.FaultDrain, second, 2*second)}},
		"cut link":                       {facts{isGo: true}, []step{addAllGo, addFault(history.FaultLinkCut, 0, end)}},
		"kill after the deadline":        {facts{isGo: true}, []step{addAllGo, addKill(30*second, history.DiskKeep)}},
		"restarted 2 s ago":              {facts{isGo: true, isAffected: true}, []step{addAllGo, addKill(-4*second, history.DiskKeep)}},
		"drained, and restarted 2 s ago": {facts{isGo: true, isAffected: true}, []step{addAllGo, addFault(history.FaultDrain, -20*second, -19*second), addRestart(-2 * second)}},
		"drained, and restarted 3 s ago": {facts{isGo: true}, []step{addAllGo, addFault(history.FaultDrain, -20*second, -19*second), addRestart(-3 * second)}},
		"wrong clock":                    {facts{isGo: true, isAffected: true}, []step{addAllGo, addSkew(time.Millisecond)}},
		"not ready after a restart":      {facts{isGo: true}, []step{addAllGo, addKill(-10*second, history.DiskKeep), addEntries(history.Entry{Kind: history.KindReady, Station: target, Time: 1})}},
		"partition through a group":      {facts{isGo: true, isAffected: true}, []step{addAllGo, addPartition(0, 3)}},
		"partition around a group":       {facts{isGo: true}, []step{addAllGo, addPartition(0, 1, 2)}},
	} {
		t.Run(name, func(t *testing.T) {
			result := checkSteps(t, test.steps...)
			assertRules(t, result)
			d := result.Decisions[0]
			if actual := (facts{d.Go, d.Split, d.Undetermined, d.ExecutionSplit, d.Affected}); actual != test.expected {
				t.Errorf("facts are %+v, expected %+v", actual, test.expected)
			}
		})
	}
}

// addRuns adds count decisions from firstRequest on, of which the first splitCount split.
func addRuns(firstRequest, count, splitCount int, members ...int) step {
	return func(f *fixture) {
		for i := range count {
			goCount := len(members)
			if i < splitCount {
				goCount = 1
			}
			f.entries = append(f.entries, historytest.Decision{Request: firstRequest + i, Members: members}.NewRun(goCount)...)
		}
	}
}

func TestSplitRate(t *testing.T) {
	// For 100 trials at 1/50, P(X >= 11) is 5.6e-6 and P(X >= 12) is 8.4e-7.
	assertRules(t, checkSteps(t, addRuns(1, 100, 11, 0, 1)))
	assertRules(t, checkSteps(t, addRuns(1, 100, 12, 0, 1)), check.RuleSplitRate)

	// Many unaffected decisions must not hide a broken bound among the affected ones.
	result := checkSteps(t, addRuns(1, 100, 12, 0, target), addRuns(101, 900, 0, 0, 1), addFault(history.FaultStationOutage, 0, second))
	assertRules(t, result, check.RuleSplitRate)
	if result.ViolationCount != 1 || result.Splits.ComputeTail(12) != 1 {
		t.Errorf("violations are %v, expected one for the affected decisions", result.Violations)
	}
}
