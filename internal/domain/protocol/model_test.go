package protocol_test

import (
	"cmp"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// This file models one decision with one threshold: production Members and relay States, plus
// their disks, their clocks and the network. search_test.go explores it.

const (
	maxModelMembers = 4
	maxModelRelays  = 3
	maxModelRounds  = 8
	// Level R+1 is the highest that can exist.
	modelLevelCount = maxModelRounds + 2
	// Times are in ticks. Every clock reading is below tickCount.
	firstCutoffTick = 1
	tickCount       = 16
)

type modelSize struct {
	members, rounds int
	// With no relays, a level exists as soon as the claims allow. Real relays can only create it later.
	relays int
	// spacing is the number of ticks between cutoffs. Zero gives a fixed execution time.
	spacing int
	// skew is Schedule.MaxSkew in ticks. Only a size with one has a Margin, and models the executions.
	skew int
}

func (size modelSize) getMarginTicks() int { return min(size.skew, 1) }

// getSchedule returns the schedule without its first cutoff. Its last cutoff is later than any that applies.
func (size modelSize) getSchedule(rules *variant) protocol.Schedule {
	return protocol.Schedule{
		Span: toDuration(size.spacing * size.rounds), Last: toDuration(size.getLastCutoffTick()), Rounds: size.rounds, Settle: toDuration(rules.settleTicks),
		Margin: toDuration(size.getMarginTicks()), MaxSkew: toDuration(size.skew),
	}
}

func (size modelSize) getLastCutoffTick() int { return firstCutoffTick + size.spacing*(size.rounds+1) }

func toDuration(ticks int) time.Duration { return time.Duration(ticks) * time.Second }

// station is one member with its disk, and the history that the invariants need.
type station struct {
	member    protocol.Member
	threshold protocol.Level
	// savedSchedule is the schedule that a restart finds on disk.
	savedSchedule protocol.Schedule
	// written is the last value handed to the store. It reaches disk at any later time, or never.
	// A failed sync is a write that is replaced without having been confirmed.
	written, disk protocol.Durable
	// claimedLevels is the number of levels, from 0, that the member has ever advertised. The network
	// may deliver each of them to any relay at any later time.
	claimedLevels protocol.Level
	// Only broken variants set the next three fields. The adversary sees disclosed.
	highestReceived, disclosed protocol.Level
	wasWriteInTime             bool
	reported                   protocol.Outcome
	flipped                    bool
	// hasRefused means that the member took a delivered message for false.
	hasRefused bool
	restarted  bool
	// executedWindow is the start of the window in which the member first executed, or zero. A restart keeps it.
	executedWindow time.Duration
}

// operation is an input to one station. Values from opAdopt up deliver level (operation - opAdopt).
type operation uint8

const (
	opVoteYes operation = iota
	opVoteNo
	opCancel
	// opClaim may come at any time or never, which covers commit_at, controllers and clocks.
	opClaim
	opBeginWrite
	opPersistWrite
	opConfirmSync
	opRestart
	opClose
	opLearnAllGo
	opLearnVeto
	// opLearnFirstCutoff may come at any time, or never.
	opLearnFirstCutoff
	opAdopt
	operationCount = opAdopt + modelLevelCount
)

func (op operation) readsClock() bool {
	return op == opClaim || op == opBeginWrite || op == opConfirmSync || op == opClose || op == opLearnAllGo || op >= opLearnFirstCutoff
}

func (s station) applyOperation(op operation, now time.Duration, rules *variant) station {
	now = rules.prepareOperation(&s, op, now)
	switch op {
	case opVoteYes:
		s.member.CastVote(protocol.VoteYes)
	case opVoteNo:
		s.member.CastVote(protocol.VoteNo)
	case opCancel:
		rules.cancel(&s)
	case opClaim:
		s.member.ClaimSavedLevel(now)
	case opBeginWrite:
		if !s.member.IsSaved() && rules.mayWrite(&s) {
			s.written = s.member.GetLatest()
		}
	case opPersistWrite:
		if s.disk = s.written; s.disk.Level > 0 {
			s.savedSchedule = s.member.GetSchedule()
		}
	case opConfirmSync:
		rules.confirmSync(&s, now)
	case opRestart:
		s.restarted, s.written = true, s.disk
		rules.restore(&s)
	case opClose:
		s.member.CloseIfDue(now)
		if outcome, _ := rules.getResult(&s); outcome == protocol.OutcomeGo && s.savedSchedule.MaxSkew > 0 && now >= rules.getWindowStart(&s) {
			s.executedWindow = cmp.Or(s.executedWindow, rules.getWindowStart(&s))
		}
	case opLearnAllGo:
		s.hasRefused = !s.member.LearnLevel(now, s.threshold+1) || s.hasRefused
	case opLearnVeto:
		s.hasRefused = !s.member.LearnVeto() || s.hasRefused
	case opLearnFirstCutoff:
		s.member.LearnFirstCutoff(toDuration(firstCutoffTick))
	default:
		schedule := s.member.GetSchedule()
		isComplete := schedule.First != 0 || schedule.Span == 0
		s.hasRefused = !s.member.LearnLevel(now, protocol.Level(op-opAdopt)) && isComplete || s.hasRefused
	}
	if claim := rules.advertise(&s); claim.Kind == protocol.ClaimLevel {
		s.claimedLevels = max(s.claimedLevels, claim.Level+1)
	}
	if outcome, _ := rules.getResult(&s); outcome != protocol.OutcomeNone {
		s.flipped = s.flipped || s.reported != protocol.OutcomeNone && s.reported != outcome
		s.reported = outcome
	}
	return s
}

// getDiskOutcome is the specification of a saved outcome, written independently of GetResult.
func (s *station) getDiskOutcome() protocol.Outcome {
	if s.disk.Level >= s.threshold {
		return protocol.OutcomeGo
	}
	return s.disk.Outcome
}

// observation is what the adversary sees of a station: every output of Member, in plaintext. That
// is more than a real network sees. Only the threshold itself is hidden.
type observation struct {
	latest, saved, written, disk           protocol.Durable
	claim                                  protocol.Claim
	claimedLevels, disclosed               protocol.Level
	schedule                               protocol.Schedule
	closeTime, windowStart, executedWindow time.Duration
	closed, canCancel                      bool
	outcome                                protocol.Outcome
	group                                  protocol.Group
}

// internTable assigns consecutive indexes to distinct values.
type internTable[T comparable] map[T]uint32

func (t internTable[T]) internValue(value T) (index uint32, isNew bool) {
	index, found := t[value]
	if !found {
		index = uint32(len(t))
		t[value] = index
	}
	return index, !found
}

// stationNode caches the outputs and successors of one station value.
type stationNode struct {
	station
	observation   observation
	observationID uint16
	// successors holds the index of the next node plus one, or zero if not yet computed.
	successors [operationCount][tickCount]uint16
}

// relayState is a protocol.State in two bytes.
type relayState struct{ level, seen uint8 }

func (r relayState) unpackState() protocol.State {
	return protocol.State{Level: protocol.Level(r.level), Seen: protocol.MemberSet(r.seen)}
}

// world is the state of the whole model. The network is the set of all messages ever sent: any of
// them may be delivered at any time, any number of times, or never.
type world struct {
	stations [maxModelMembers]uint16
	relays   [maxModelRelays]relayState
	// relayedSeen is, for each level, the union of the sets that relays have held at that level.
	relayedSeen         [modelLevelCount]uint8
	relayedLevel        uint8
	allGoSent, vetoSent bool
	allNoGoReported     bool
	// tick is the true time. The adversary adds an error to each single reading of a member's clock.
	// Relays have no clock: they may create a level at any time.
	tick uint8
}

type actionKind uint8

const (
	actionAtStation actionKind = iota
	actionMergeAtRelay
	actionRaiseAtRelay
	actionRestartRelay
	actionTick
)

type action struct {
	kind   actionKind
	target int
	op     operation
	// reading is that of the member's clock, in ticks.
	reading int
	message protocol.State
}

type model struct {
	size         modelSize
	rules        *variant
	nodes        []*stationNode
	nodeIndexes  internTable[station]
	observations internTable[observation]
}

func newModel(size modelSize, rules *variant) *model {
	return &model{size: size, rules: rules, nodeIndexes: internTable[station]{}, observations: internTable[observation]{}}
}

func (m *model) internStation(s station) uint16 {
	index, isNew := m.nodeIndexes.internValue(s)
	if isNew {
		seen := observation{
			latest: s.member.GetLatest(), saved: s.member.GetSaved(), written: s.written, disk: s.disk,
			claim: m.rules.advertise(&s), claimedLevels: s.claimedLevels, closed: s.member.IsClosed(), canCancel: s.member.CanCancel(),
			schedule: s.member.GetSchedule(), closeTime: s.member.GetCloseTime(), disclosed: s.disclosed,
			windowStart: m.rules.getWindowStart(&s), executedWindow: s.executedWindow,
		}
		seen.outcome, seen.group = m.rules.getResult(&s)
		observationID, _ := m.observations.internValue(seen)
		m.nodes = append(m.nodes, &stationNode{station: s, observation: seen, observationID: uint16(observationID)})
	}
	if index >= 1<<16-1 {
		panic("the model has more than 65534 station values")
	}
	return uint16(index)
}

func (m *model) newWorld(draw protocol.Level) world {
	var w world
	threshold, schedule := m.rules.getThreshold(draw), m.size.getSchedule(m.rules)
	for i := range m.size.members {
		w.stations[i] = m.internStation(station{member: protocol.NewMember(threshold, schedule), threshold: threshold, savedSchedule: schedule})
	}
	return w
}

// getLastTick returns the time from which all later clock readings have the same effect.
func (m *model) getLastTick() int {
	return m.size.getLastCutoffTick() + m.rules.settleTicks + m.size.getMarginTicks()
}

// listActions returns everything that can happen next. It reads only what the adversary observes.
func (m *model) listActions(w *world) []action {
	actions := make([]action, 0, 128)
	lastTick := m.getLastTick()
	if m.rules.getClockError(m.size.members-1) < lastTick {
		actions = append(actions, action{kind: actionTick})
	}
	for i := range m.size.members {
		earliest := int(w.tick)
		latest := min(earliest+m.rules.getClockError(i), lastTick)
		for op := range opAdopt + operation(max(w.relayedLevel, m.rules.foreignLevel)) + 1 {
			if op == opLearnAllGo && !w.allGoSent || op == opLearnVeto && !w.vetoSent {
				continue
			}
			for reading := earliest; reading == earliest || reading <= latest && op.readsClock(); reading++ {
				actions = append(actions, action{kind: actionAtStation, target: i, op: op, reading: reading})
			}
		}
	}
	for relay := range m.size.relays {
		actions = append(actions, action{kind: actionRaiseAtRelay, target: relay}, action{kind: actionRestartRelay, target: relay})
		addMessage := func(level protocol.Level, seen protocol.MemberSet) {
			actions = append(actions, action{kind: actionMergeAtRelay, target: relay, message: protocol.State{Level: level, Seen: seen}})
		}
		for i := range m.size.members {
			for level := range m.nodes[w.stations[i]].claimedLevels {
				addMessage(level, protocol.OnlyMember(i))
			}
		}
		for level := range protocol.Level(w.relayedLevel) + 1 {
			for subset := range protocol.AllMembers(m.size.members) + 1 {
				if protocol.MemberSet(w.relayedSeen[level]).Covers(subset) {
					addMessage(level, subset)
				}
			}
		}
	}
	return actions
}

func (m *model) applyAction(w world, a *action) world {
	switch a.kind {
	case actionAtStation:
		node := m.nodes[w.stations[a.target]]
		successor := &node.successors[a.op][a.reading]
		if *successor == 0 {
			*successor = m.internStation(node.applyOperation(a.op, toDuration(a.reading), m.rules)) + 1
		}
		w.stations[a.target] = *successor - 1
		seen := &m.nodes[w.stations[a.target]].observation
		w.allGoSent = w.allGoSent || seen.claim.Kind == protocol.ClaimAllGo
		w.vetoSent = w.vetoSent || seen.claim.Kind == protocol.ClaimVeto
		w.allNoGoReported = w.allNoGoReported || seen.group == protocol.GroupAllNoGo
		if m.size.relays == 0 {
			m.raiseFromClaims(&w)
		}
	case actionMergeAtRelay:
		w.setRelay(a.target, w.relays[a.target].unpackState().Merge(a.message))
	case actionRaiseAtRelay:
		w.setRelay(a.target, m.raiseState(w.relays[a.target].unpackState()))
	case actionRestartRelay:
		w.relays[a.target] = relayState{}
	case actionTick:
		w.tick = min(w.tick+1, uint8(m.getLastTick()))
	}
	return w
}

func (m *model) raiseFromClaims(w *world) {
	state := protocol.State{Level: protocol.Level(w.relayedLevel)}
	for i := range m.size.members {
		if m.nodes[w.stations[i]].claimedLevels > state.Level {
			state.Seen |= protocol.OnlyMember(i)
		}
	}
	w.relayedLevel = uint8(m.raiseState(state).Level)
}

func (m *model) raiseState(state protocol.State) protocol.State {
	if int(state.Level) > m.size.rounds {
		return state // Only broken variants get here with a full set.
	}
	return m.rules.raise(state, protocol.AllMembers(m.size.members))
}

func (w *world) setRelay(index int, state protocol.State) {
	w.relays[index] = relayState{level: uint8(state.Level), seen: uint8(state.Seen)}
	w.relayedLevel = max(w.relayedLevel, uint8(state.Level))
	w.relayedSeen[state.Level] |= uint8(state.Seen)
}

// observeWorld returns w with each station replaced by what the adversary sees of it.
func (m *model) observeWorld(w world) world {
	for i := range m.size.members {
		w.stations[i] = m.nodes[w.stations[i]].observationID
	}
	return w
}

// Invariants.
const (
	violationLevelGap      = "levels on disk differ by more than 1"
	violationGoWithoutYes  = "GO without a saved YES at every member"
	violationUnclaimed     = "a level exists although a member has not claimed the one before"
	violationRefusal       = "a member refused a delivered message"
	violationAssertion     = "Member.CheckInvariants failed"
	violationNotOnDisk     = "reported outcome is not on disk"
	violationFlip          = "reported outcome changed"
	violationNoOutcome     = "closed and synced member has no outcome"
	violationFalseAllGo    = "all_go is false"
	violationFalseAllNoGo  = "all_no_go is false"
	violationExecutionTime = "members with GO execute at different times"
	violationWindowRange   = "a window opens after T(K), or over max_skew before it"
	violationEarlyWindow   = "a window opens before T(K) although a member lacks GO"
	violationLaterWindow   = "a member that has executed has a later window"
)

// checkWorld adds the broken invariants to violations. It reports whether the group would be split
// if every member lost power now.
func (m *model) checkWorld(w *world, violations map[string]bool) (isSplit bool) {
	require := func(holds bool, violation string) {
		if !holds {
			violations[violation] = true
		}
	}
	var goCount, yesCount int
	var allGoReported, hasEarlyWindow bool
	var executionTime time.Duration
	lowest, highest := protocol.Level(modelLevelCount), protocol.Level(0)
	for _, index := range w.stations[:m.size.members] {
		node := m.nodes[index]
		seen := &node.observation
		lowest, highest = min(lowest, node.disk.Level), max(highest, node.disk.Level)
		if node.getDiskOutcome() == protocol.OutcomeGo {
			require(goCount == 0 || seen.closeTime == executionTime, violationExecutionTime)
			goCount, executionTime = goCount+1, seen.closeTime
		}
		if node.disk.Vote == protocol.VoteYes {
			yesCount++
		}
		allGoReported = allGoReported || seen.group == protocol.GroupAllGo
		require(node.reported == protocol.OutcomeNone || node.reported == node.getDiskOutcome(), violationNotOnDisk)
		require(node.claimedLevels >= protocol.Level(w.relayedLevel), violationUnclaimed)
		require(!node.hasRefused, violationRefusal)
		require(node.member.CheckInvariants() == nil, violationAssertion)
		skew := node.member.GetLatestExecuteTime() - seen.windowStart
		hasEarlyWindow = hasEarlyWindow || skew > 0
		require(skew >= 0 && skew <= toDuration(m.size.skew), violationWindowRange)
		require(node.executedWindow == 0 || seen.windowStart <= node.executedWindow, violationLaterWindow)
		require(!node.flipped, violationFlip)
		require(!seen.closed || seen.latest != seen.saved || seen.outcome != protocol.OutcomeNone, violationNoOutcome)
	}
	require(highest-lowest <= 1, violationLevelGap)
	require(goCount == 0 || yesCount == m.size.members, violationGoWithoutYes)
	require(!allGoReported && !w.allGoSent || goCount == m.size.members, violationFalseAllGo)
	require(!hasEarlyWindow || goCount == m.size.members, violationEarlyWindow)
	require(!w.allNoGoReported || goCount == 0, violationFalseAllNoGo)
	return goCount > 0 && goCount < m.size.members
}
