package planner

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// voteTimeWindow is the time constant with which the votes of earlier decisions stop counting.
const voteTimeWindow = time.Minute

// VoteTimes estimates how long a group's slowest controller takes, from the decisions in which the station is a member.
// Times count up to the default vote_time only, since a request with a longer one expects slower controllers.
type VoteTimes struct{ unusedTime, count clock.Rate }

// Add takes the time from a decision's proposal to its last vote.
func (v *VoteTimes) Add(now, voteTime time.Duration) {
	v.unusedTime.Window, v.count.Window = voteTimeWindow, voteTimeWindow
	v.unusedTime.Add(now, max(decision.DefaultVoteTime-max(voteTime, 0), 0).Seconds())
	v.count.Add(now, 1)
}

// GetUnusedTime returns Request.UnusedVoteTime. The mean includes one decision whose votes took all of their time.
func (v *VoteTimes) GetUnusedTime(now time.Duration) time.Duration {
	if v.count.Window == 0 {
		return 0
	}
	return clock.FromSeconds(v.unusedTime.Get(now) / (v.count.Get(now) + 1/voteTimeWindow.Seconds()))
}

// predictVoteTime returns the expected time from the proposal to the last vote. A plan that chooses its rounds or its deadline
// leaves all of vote_time, so only a refusal rests on the measurement.
func (r *Request) predictVoteTime() float64 {
	if r.Rounds == 0 || r.Deadline == 0 {
		return r.VoteTime.Seconds()
	}
	return min(r.VoteTime, max(r.VoteTime, decision.DefaultVoteTime)-r.UnusedVoteTime).Seconds()
}
