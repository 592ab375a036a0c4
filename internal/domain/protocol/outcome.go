package protocol

import "time"

// Vote is a controller's vote. The empty value means that it has not voted.
type Vote string

// Votes.
const (
	VoteNone Vote = ""
	VoteYes  Vote = "yes"
	VoteNo   Vote = "no"
)

// Outcome is one member's result. The empty value means that it has none yet.
type Outcome string

// Outcomes.
const (
	OutcomeNone      Outcome = ""
	OutcomeGo        Outcome = "go"
	OutcomeNoGo      Outcome = "no_go"
	OutcomeAbstained Outcome = "abstained"
)

// Group is what one member knows of the whole group. The empty value means nothing yet.
type Group string

// Group states.
const (
	GroupNone      Group = ""
	GroupAllGo     Group = "all_go"
	GroupAllNoGo   Group = "all_no_go"
	GroupUncertain Group = "uncertain"
	GroupSplit     Group = "split"
)

// Durable is the part of a member's state that is written to disk.
type Durable struct {
	Vote  Vote
	Level Level
	// Outcome is set when the member closes. Level >= K means GO even without it.
	Outcome Outcome
	// Skew is how long before Schedule.GetExecuteTime the member's execution window opens. It is zero below level K+1.
	Skew time.Duration
}

// InferGroup returns what a closed member's own state proves about the group. Levels differ by at
// most 1, and level 1 requires every member's YES.
func (d Durable) InferGroup(threshold Level) Group {
	switch {
	case d.Level > threshold:
		return GroupAllGo
	case d.Vote != VoteYes || d.Level+1 < threshold:
		return GroupAllNoGo
	default:
		return GroupUncertain
	}
}
