package live

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
	"github.com/pelham-grid/gonogo/internal/station/node"
	"github.com/pelham-grid/gonogo/internal/station/timing"
)

// participant is the state that every part of a Decision reads: the record, the member and their times.
type participant struct {
	node   *node.Node
	timers *timing.Timers
	// isRestored means that an earlier process joined the decision.
	isRestored bool
	member     protocol.Member
	lifecycle.Entry
}

// CanCancel reports whether the member is open, and certain to have claimed no level.
func (p *participant) CanCancel() bool { return p.member.CanCancel() }

// AcceptsVote reports whether the member is open, and this process has joined the decision.
func (p *participant) AcceptsVote() bool { return !p.isRestored && !p.member.IsClosed() }

// IsClockUnconfirmed reports whether the times rest on a clock that no peer has confirmed since a restart.
func (p *participant) IsClockUnconfirmed() bool { return p.timers.IsUnconfirmed() }

// getExecuteAt returns this member's time of execution with GO, and else when the decision is over for it.
func (p *participant) getExecuteAt() time.Duration {
	return p.getLatestExecuteAt() - p.member.GetSkew()
}

// getLatestExecuteAt is getExecuteAt for a member that lacks level K+1.
func (p *participant) getLatestExecuteAt() time.Duration {
	return p.CreatedAt + p.member.GetLatestExecuteTime()
}

// getCloseMargin returns the planned time for the sync of the outcome.
func (p *participant) getCloseMargin() time.Duration {
	return p.Latest.Spec.Deadline - p.Latest.Spec.CloseAt
}

// getCloseDelay makes a restarted member wait for getExecuteAt, since closing shows whether it is below the threshold.
func (p *participant) getCloseDelay() time.Duration {
	if p.isRestored {
		return p.getCloseMargin()
	}
	return 0
}

// getCloseAt returns when the member fixes its outcome.
func (p *participant) getCloseAt() time.Duration {
	return p.CreatedAt + p.member.GetCloseTime() + p.getCloseDelay()
}

func (p *participant) getCommitAt() time.Duration { return p.CreatedAt + p.Latest.Spec.CommitAt }

// GetVoteBy returns the last time at which a YES is accepted.
func (p *participant) GetVoteBy() time.Duration { return p.CreatedAt + p.Latest.Spec.VoteBy }

func (p *participant) startTimers(now clock.Now) {
	if p.isRestored {
		// An open execution implies the mark.
		p.Latest.IsTimeUnverified = false
		p.timers = p.node.Timing.Resume(now, &p.Latest, p.getProgress())
	} else {
		p.timers = p.node.Timing.Start(now, &p.Latest.Spec)
		p.timers.GetCheck().Apply(&p.Latest)
	}
	p.CreatedAt = p.timers.GetCreatedAt()
}

func (p *participant) getProgress() timing.Progress {
	progress := timing.Progress{DueAge: p.member.GetLatestExecuteTime() - p.member.GetSkew(), Skew: p.member.GetSkew()}
	switch {
	case p.Latest.Group == protocol.GroupAllGo && p.Latest.Execution == decision.ExecutionScheduled:
		progress.Stage = timing.StageAllGo
	case p.member.GetLatest().Level > 0:
		progress.Stage = timing.StageLevels
	case !p.member.CanCancel():
		progress.Stage = timing.StageClaimed
	}
	return progress
}
