package scenario

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// The policy of the scripted controllers, shared by the simulator and the runner:
//
//   - The initiator's controller opens a decision once, with its own vote. It never retries, so every
//     refusal and every call to a stopped station counts against the GO rate.
//   - Any other member's controller votes once it sees the proposed event, after the delay of GetVote.
//     It names the request's max_skew, and repeats the call while ShouldRetryVote holds.
//   - The member that GetCancelTime selects calls cancel once, whether or not that is too late.
//   - SwitchTime after execute, a controller reports switched, or failed under a switch_failure fault.
//     It repeats the call while ShouldRetryReport holds.
//   - During a controller_outage it reads no event and makes no call, and its opening calls fail. Then it
//     catches up, and ignores an execute whose window has closed.
//   - After its station restarts, a controller queries each decision that it knows of.
//   - The run lasts until each controller that executed has a confirmation event, or history.AlarmTimeout has passed.
//   - FinalQueryDelay after the last execute_not_after, it queries every decision of its station.
const (
	// RetryInterval is the time between attempts to vote or to report.
	RetryInterval = 250 * time.Millisecond
	// SwitchTime is how long a circuit breaker takes to operate.
	SwitchTime = 50 * time.Millisecond
	// reportRetryTimeout bounds the attempts to report to a station that stays down.
	reportRetryTimeout = 2 * time.Minute
	// FinalQueryDelay lets uncertain members reconcile before the final query.
	FinalQueryDelay = 3 * time.Second
	// FinalQueryTimeout bounds the repetition of final queries whose answer is not yet final.
	FinalQueryTimeout = 10 * time.Second
)

const actionPrefix = "switch-"

// GetAction returns the action string, which carries Index to every member's controller.
func (d *Decision) GetAction() string { return actionPrefix + strconv.Itoa(d.Index) }

// FindDecision returns the decision whose action string is action, or nil.
func (w *World) FindDecision(action string) *Decision {
	digits, found := strings.CutPrefix(action, actionPrefix)
	index, err := strconv.Atoi(digits)
	if !found || err != nil || index < 0 || index >= len(w.Decisions) {
		return nil
	}
	return &w.Decisions[index]
}

// BuildRequest returns the initiator's opening call.
func (w *World) BuildRequest(d *Decision) decision.Request {
	vote, _ := w.GetVote(d, d.Initiator)
	action := d.GetAction()
	return decision.Request{
		Members: w.GetStationNames(d.Members), Action: action, Vote: vote, IdempotencyKey: action, KeyUse: decision.KeyUseFirst,
		Rounds: d.Rounds, MaxRisk: d.MaxRisk, Deadline: d.Deadline, RideThrough: d.RideThrough, VoteTime: d.VoteTime,
		Timing: d.Timing, MaxSkew: d.MaxSkew, Priority: d.Priority, CancelTime: d.CancelTime, MinGo: d.MinGo,
	}
}

// GetVote returns the vote of a station's controller, and its delay after the proposed event. It is
// VoteNone for the silent voter and for a non-member. The initiator's vote travels in BuildRequest.
func (w *World) GetVote(d *Decision, station int) (vote protocol.Vote, delay time.Duration) {
	if _, isMember := slices.BinarySearch(d.Members, station); !isMember || station == d.SilentVoter {
		return protocol.VoteNone, 0
	}
	vote = protocol.VoteYes
	if station == d.NoVoter {
		vote = protocol.VoteNo
	}
	if station == d.Initiator {
		return vote, 0
	}
	draw := ToFraction(Hash(Hash(w.Scenario.Seed, uint64(d.Index)), uint64(station)))
	return vote, time.Duration(draw * float64(d.MaxVoteDelay))
}

// ShouldRetryVote reports whether a failed vote is repeated after RetryInterval.
func ShouldRetryVote(code decision.ErrorCode, now, executeAt time.Time) bool {
	return isTransient(code) && now.Before(executeAt)
}

func isTransient(code decision.ErrorCode) bool {
	return code == history.CodeTransport || code == decision.CodeUnavailable
}

// ShouldRetryReport reports whether a failed report is repeated after RetryInterval.
func ShouldRetryReport(code decision.ErrorCode, now, executeAt time.Time) bool {
	return (isTransient(code) || code == decision.CodeTooEarly) && now.Before(executeAt.Add(reportRetryTimeout))
}

// GetCancelTime returns how long after its proposed event a station's controller cancels: a uniform
// share of timeLeft, the time to execution. isCancelling is false for all but at most one member.
func (w *World) GetCancelTime(d *Decision, station int, timeLeft time.Duration) (delay time.Duration, isCancelling bool) {
	// No station has this index, so the draws are independent of the vote delays.
	const stream = math.MaxUint32
	hash := Hash(Hash(w.Scenario.Seed, uint64(d.Index)), stream)
	if ToFraction(hash) >= d.CancelProbability || d.Members[Hash(hash, 0)%uint64(len(d.Members))] != station {
		return 0, false
	}
	return time.Duration(ToFraction(Hash(hash, 1)) * float64(max(timeLeft, 0))), true
}

// IsConfirmationEvent reports whether an event tells a controller that has executed how the group did.
func IsConfirmationEvent(event decision.EventType) bool {
	return event == decision.EventCompleted || event == decision.EventFailed || event == decision.EventUnconfirmed
}

// IsFinalStatus reports whether a final query that returned status need not be repeated.
func IsFinalStatus(status decision.Status) bool {
	return status != decision.StatusPending && status != decision.StatusRecovering && status != decision.StatusUnsaved
}
