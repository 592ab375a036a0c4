package adversary_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// The tests in this file are named after the rules of docs/internals/proof.md. Rule 2, and the first half of
// rule 7, are in noninterference_test.go.

const (
	ruleRounds = 20
	// settleRounds levels do not fit into the few seconds that the tests of rule 8 leave for them.
	settleRounds = 40
	// faultLevel is a level early enough for a fault to stop the decision well below ruleRounds.
	faultLevel = 3
	// longFault outlasts the deadline and the execution window.
	longFault = 30 * time.Second
)

var (
	ruleTerms     = scenario.Terms{Rounds: ruleRounds, Deadline: 15 * time.Second}
	settleTerms   = scenario.Terms{Rounds: settleRounds, Deadline: 20 * time.Second}
	ruleMembers   = []int{0, 1, 2, 3, 4}
	maxClockError = engine.DefaultSettings().MaxClockError
)

func newRuleWorld(t *testing.T, terms scenario.Terms) (*scenario.World, *scenario.Decision) {
	world := parseWorld(t, "duration: 5s\nfleet: {stations: 8, towers: 1}\nnetwork: {loss: 0}\nload: {rate: 0}")
	return world, world.AddDecision(2*time.Second, 0, ruleMembers, terms)
}

// startRuleRun returns a run at the start of its load, and a member that is not a relay.
func startRuleRun(t *testing.T, terms scenario.Terms, threshold protocol.Level) (r *run, victim int) {
	world, target := newRuleWorld(t, terms)
	r = newRun(t, world, target, threshold, nil)
	r.advanceTo(0)
	return r, r.listMembers(false)[0]
}

func (r *run) requireLevelGapAtMostOne() {
	r.onSaved = func(station int, record *decision.Record) {
		if lowest, highest := r.getLevelRange(); highest-lowest > 1 {
			r.t.Fatalf("station %d saved level %d, and the disks hold levels %d to %d", station, record.Level, lowest, highest)
		}
	}
}

func (r *run) requireNoVeto() {
	for _, event := range r.events {
		if event.View.Reason == decision.ReasonVetoed {
			r.t.Errorf("station %d reported a veto by %v, and no controller voted NO", event.station, event.View.HeldUpBy)
		}
	}
}

func TestRule1FaultyDiskStopsGroupWithinOneLevel(t *testing.T) {
	for _, kind := range []scenario.FaultKind{scenario.FaultDiskStall, scenario.FaultDiskFull, scenario.FaultPause} {
		for _, victim := range ruleMembers {
			r, _ := startRuleRun(t, ruleTerms, ruleRounds)
			r.requireLevelGapAtMostOne()
			r.waitForLevel(faultLevel)
			r.applyFault(kind, longFault, victim)
			r.finishRun()
			if executed := r.listEvents(decision.EventExecute); len(executed) > 0 {
				t.Errorf("%s at station %d: station %d executed", kind, victim, executed[0].station)
			}
		}
	}
}

func TestRule1EveryLevelIsSynced(t *testing.T) {
	const threshold = 10
	r, _ := startRuleRun(t, ruleTerms, threshold)
	savedLevels := map[int]protocol.MemberSet{}
	r.onSaved = func(station int, record *decision.Record) {
		savedLevels[station] |= protocol.OnlyMember(int(record.Level))
	}
	r.finishRun()
	for _, member := range ruleMembers {
		if !savedLevels[member].Covers(protocol.AllMembers(threshold + 1)) {
			t.Errorf("station %d synced levels %b, expected each of 0..%d", member, savedLevels[member], threshold)
		}
	}
}

// Decisions with a silent voter alternate with all-YES ones, on the same links, while some
// datagrams arrive several decisions late.
func TestRule3DelayedEntryIsNotALevelOfAnotherDecision(t *testing.T) {
	const decisionCount = 60
	world := parseWorld(t, "duration: 60s\nfleet: {stations: 5, towers: 1}\nnetwork: {loss: 0.01, duplicate: 0.2}\nload: {rate: 0}")
	for index := range decisionCount {
		d := world.AddDecision(time.Duration(index)*time.Second, index%3, ruleMembers, scenario.Terms{Rounds: 10, Deadline: 8 * time.Second})
		if index%2 == 1 {
			d.SilentVoter = 3 + index/2%2
		}
	}
	r := newRun(t, world, &world.Decisions[0], 1, nil)
	random := rand.New(rand.NewPCG(3, 3))
	r.hooks.OnSend = func(time.Duration, sim.Datagram) sim.Verdict {
		if random.IntN(10) > 0 {
			return sim.Verdict{}
		}
		return sim.Verdict{Delay: time.Duration(random.Int64N(int64(20 * time.Second)))}
	}
	var goCount int
	r.hooks.OnEvent = func(_ time.Duration, station int, event *decision.Event) {
		record, _ := r.ReadRecord(station, event.View.Spec.ID)
		if script := world.FindDecision(record.Spec.Action); script != nil && !script.IsAllYes() && record.Level > 0 {
			t.Errorf("station %d has level %d of decision %d, in which station %d never voted", station, record.Level, script.Index, script.SilentVoter)
		}
		if event.Type == decision.EventExecute {
			goCount++
		}
	}
	r.finishRun()
	if goCount < decisionCount/4*len(ruleMembers) {
		t.Errorf("only %d executions: too few levels travelled for the test to mean anything", goCount)
	}
}

// A restarted member receives and acknowledges datagrams, and must not be counted for their levels.
func TestRule3ReceiptIsNotASavedLevel(t *testing.T) {
	for _, victim := range ruleMembers {
		r, _ := startRuleRun(t, ruleTerms, ruleRounds)
		r.requireLevelGapAtMostOne()
		r.waitForLevel(faultLevel)
		r.Kill(victim, 50*time.Millisecond, scenario.DiskKeep)
		r.advanceTo(r.Now() + time.Millisecond)
		levelAtCrash := r.readTarget(victim).Level
		r.finishRun()
		if record := r.readTarget(victim); record.Level != levelAtCrash || record.Outcome != protocol.OutcomeAbstained {
			t.Errorf("station %d crashed at level %d and ended with %+v, expected the same level and abstained", victim, levelAtCrash, record.Durable)
		}
		r.requireNoVeto()
	}
}

func TestRule4StalledYesIsNotReplacedByNo(t *testing.T) {
	r, victim := startRuleRun(t, ruleTerms, 1)
	var isStalled bool
	r.hooks.OnBatch = func(now time.Duration, station int, batch *decision.Batch) {
		if station == victim && !isStalled && len(batch.Records) > 0 && batch.Records[0].Vote == protocol.VoteYes {
			isStalled = true
			r.applyFault(scenario.FaultDiskStall, r.toTime(r.spec.VoteBy)+time.Second-now, victim)
		}
	}
	r.waitUntil("the YES is handed to the store", func() bool { return isStalled })
	r.callEngine(victim, func(now clock.Now, e sim.Engine) {
		if refusal, _ := errors.AsType[*decision.Error](e.CastVote(now, r.spec.ID, decision.Ballot{Vote: protocol.VoteNo}).Err); refusal == nil || refusal.Code != decision.CodeConflict {
			t.Errorf("a NO after an unsynced YES returned %v, expected a conflict", refusal)
		}
	})
	r.finishRun()
	if vote := r.readTarget(victim).Vote; vote != protocol.VoteYes {
		t.Errorf("vote on disk = %q, expected yes", vote)
	}
	r.requireNoVeto()
}

func TestRule4MissingVoteIsNotSentAsNo(t *testing.T) {
	world, target := newRuleWorld(t, ruleTerms)
	target.SilentVoter = 2
	r := newRun(t, world, target, 1, nil)
	r.finishRun()
	if decided := r.listEvents(decision.EventDecided); len(decided) != len(ruleMembers) {
		t.Errorf("%d members decided, expected %d", len(decided), len(ruleMembers))
	}
	r.requireNoVeto()
}

func TestRule5ExecutionTimeIsIndependentOfThreshold(t *testing.T) {
	// With no deadline in the request, the planner could choose one from K.
	terms := scenario.Terms{Rounds: ruleRounds}
	var expected time.Duration
	for _, threshold := range []protocol.Level{1, ruleRounds / 2, ruleRounds} {
		r, _ := startRuleRun(t, terms, threshold)
		r.finishRun()
		if expected == 0 {
			expected = r.toTime(r.spec.Deadline)
		}
		executed := r.listEvents(decision.EventExecute)
		if len(executed) != len(ruleMembers) {
			t.Fatalf("threshold %d: %d members executed, expected %d", threshold, len(executed), len(ruleMembers))
		}
		for _, event := range executed {
			if event.at < expected || event.at > expected+50*time.Millisecond {
				t.Errorf("threshold %d: station %d executed at %v, expected %v", threshold, event.station, event.at, expected)
			}
		}
	}
}

// stallWrite stalls the victim's write of level until getEnd.
func (r *run) stallWrite(victim int, level protocol.Level, getEnd func() time.Duration) {
	var isStalled bool
	r.hooks.OnBatch = func(now time.Duration, station int, batch *decision.Batch) {
		if written, _ := r.findLevel(batch); station == victim && written == level && !isStalled {
			isStalled = true
			r.applyFault(scenario.FaultDiskStall, getEnd()-now, victim)
		}
	}
	r.waitUntil("the victim writes the level", func() bool { return isStalled })
}

// stopBelowThreshold returns a run in which the victim is handed level K and its disk stalls.
func stopBelowThreshold(t *testing.T) (r *run, victim int) {
	r, victim = startRuleRun(t, ruleTerms, faultLevel)
	r.stallWrite(victim, faultLevel, func() time.Duration { return r.Now() + longFault })
	return r, victim
}

func TestRule5UncertainResultIsNotReleasedEarly(t *testing.T) {
	r, victim := stopBelowThreshold(t)
	r.advanceTo(r.toTime(r.spec.CloseAt) - 10*time.Millisecond)
	if _, highest := r.getLevelRange(); highest != faultLevel {
		t.Fatalf("highest level = %d, expected the threshold %d", highest, faultLevel)
	}
	for _, member := range ruleMembers {
		if view := r.getView(member); view.Status != decision.StatusPending {
			t.Errorf("station %d reports %s before closing, while station %d is below the threshold", member, view.Status, victim)
		}
	}
	if decided := r.listEvents(decision.EventDecided); len(decided) > 0 {
		t.Errorf("station %d announced a result before closing", decided[0].station)
	}
}

func TestRule6LateWriteIsUnsavedAndThenMissed(t *testing.T) {
	r, victim := stopBelowThreshold(t)
	r.advanceTo(r.toTime(r.spec.Deadline) + time.Second)
	if view := r.getView(victim); view.Status != decision.StatusUnsaved {
		t.Errorf("status during the stall = %s, expected unsaved", view.Status)
	}
	r.finishRun()
	if view := r.getView(victim); view.Status != decision.StatusGo || view.Execution != decision.ExecutionMissed {
		t.Errorf("after the late write: status %s, execution %q; expected go, missed", view.Status, view.Execution)
	}
	for _, event := range r.listEvents(decision.EventExecute) {
		if event.station == victim {
			t.Errorf("the victim was told to execute at %v", event.at)
		}
	}
}

func TestRule7EmptyDiskDoesNotVoteTwice(t *testing.T) {
	// The initiator's clock is ahead, so the decision seems to be younger than the victim's restart.
	r, victim := startRuleRun(t, ruleTerms, 1)
	r.advanceClock(r.target.Initiator)
	r.waitUntil("the victim has voted", func() bool { return r.spec.Rounds > 0 && r.readTarget(victim).Vote == protocol.VoteYes })
	r.Kill(victim, time.Millisecond, scenario.DiskEmpty)
	restartAt := r.Now() + time.Millisecond
	var votes []*engine.Call
	for r.Now() < r.toTime(r.spec.Deadline) {
		r.advanceTo(r.Now() + 50*time.Millisecond)
		r.callEngine(victim, func(now clock.Now, e sim.Engine) {
			votes = append(votes, e.CastVote(now, r.spec.ID, decision.Ballot{Vote: protocol.VoteNo}))
			if e.GetStatus(now).Ready && r.Now() < restartAt+2*maxClockError {
				t.Fatalf("ready %v after the restart, expected at least %v", r.Now()-restartAt, 2*maxClockError)
			}
		})
	}
	r.finishRun()
	for index, vote := range votes {
		require.Error(t, vote.Err, "NO number %d, following a YES on the lost disk", index)
	}
	r.requireNoVeto()
}

// requireLastLevelBeforeFirstResult holds the decision back, so that levels are created for as long as
// the engine allows. The last one must exist before the first result, and reach every member.
func (r *run) requireLastLevelBeforeFirstResult() {
	r.t.Helper()
	r.waitForLevel(1)
	if settleTime := r.spec.CloseAt - r.spec.SettleAt; settleTime < 2*maxClockError {
		r.t.Fatalf("the settle period is %v, expected at least %v", settleTime, 2*maxClockError)
	}
	r.applyFault(scenario.FaultDiskStall, r.toTime(r.spec.SettleAt)-time.Second-r.Now(), r.target.Members[1])
	r.waitUntil("a member has a result", func() bool { return len(r.listEvents(decision.EventDecided)) > 0 })
	_, highestAtFirstResult := r.getLevelRange()
	r.finishRun()
	if lowest, highest := r.getLevelRange(); lowest != highestAtFirstResult || highest != lowest || highest < 2 || int(highest) >= r.spec.Rounds {
		r.t.Errorf("the highest level was %d at the first result, and the final levels are %d to %d", highestAtFirstResult, lowest, highest)
	}
}

// advanceClock sets a station's clock ahead by less than max_clock_error.
func (r *run) advanceClock(station int) {
	r.ApplyFault(scenario.Fault{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultClockSkew, For: time.Hour, Offset: maxClockError * 3 / 4}, Stations: []int{station}})
}

func TestRule8LastLevelPrecedesFirstResult(t *testing.T) {
	for _, fastStation := range ruleMembers {
		r, _ := startRuleRun(t, settleTerms, settleRounds)
		r.advanceClock(fastStation)
		r.requireLastLevelBeforeFirstResult()
	}
}

// The relay's clock is exact. A delay of datagrams sent to it must not pass for a clock
// error, and move its settle period behind the members' close.
func TestRule8OneWayDelayDoesNotMoveSettlePeriod(t *testing.T) {
	const oneWayDelay, delayEnd = 2 * time.Second, 60 * time.Second
	const relay, initiator = 0, 1
	world := parseWorld(t, "duration: 61s\nfleet: {stations: 8, towers: 1}\nnetwork: {loss: 0}\nload: {rate: 0}")
	// Earlier decisions among the other stations keep the relay's clock samples fresh.
	for at := time.Duration(0); at < delayEnd; at += 5 * time.Second {
		world.AddDecision(at, 7, []int{4, 5, 6, 7}, scenario.Terms{Rounds: 10, Deadline: time.Minute})
	}
	target := world.AddDecision(delayEnd, initiator, []int{1, 2, 3}, scenario.Terms{Rounds: settleRounds, Deadline: 3 * time.Minute})
	r := newRun(t, world, target, settleRounds, nil)
	r.hooks.OnSend = func(_ time.Duration, datagram sim.Datagram) sim.Verdict {
		if datagram.To == relay && datagram.From > 3 {
			return sim.Verdict{Delay: oneWayDelay}
		}
		return sim.Verdict{}
	}
	r.advanceTo(delayEnd)
	r.advanceClock(3)
	r.requireLastLevelBeforeFirstResult()
}

func TestRule8RideThroughOutageLeavesNoGap(t *testing.T) {
	const outage = 3 * time.Second
	terms := scenario.Terms{Rounds: settleRounds, Deadline: 30 * time.Second, RideThrough: outage}
	for _, victim := range ruleMembers {
		r, _ := startRuleRun(t, terms, settleRounds)
		r.waitForLevel(1)
		// An earlier outage keeps the decision running until the settle period.
		r.applyFault(scenario.FaultStationOutage, r.toTime(r.spec.SettleAt)-3*time.Second-r.Now(), ruleMembers...)
		r.advanceTo(r.toTime(r.spec.SettleAt) - 500*time.Millisecond)
		r.dropInbound(victim, r.Now()+outage)
		r.finishRun()
		if lowest, highest := r.getLevelRange(); lowest != highest || highest < 2 || highest >= settleRounds {
			t.Errorf("outage at station %d: the final levels are %d to %d, expected one level in 2..%d", victim, lowest, highest, settleRounds-1)
		}
	}
}
