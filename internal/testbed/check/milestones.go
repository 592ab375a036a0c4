package check

import (
	"slices"
	"time"
)

// Milestone names a step that each member of a decision with GO completes.
type Milestone string

// Milestones, as a controller sees them.
const (
	MilestoneProposed  Milestone = "proposed"
	MilestoneVoted     Milestone = "voted"
	MilestoneDecided   Milestone = "decided"
	MilestoneExecuted  Milestone = "executed"
	MilestoneCompleted Milestone = "completed"
)

// Milestones lists every Milestone in order of time.
var Milestones = [...]Milestone{MilestoneProposed, MilestoneVoted, MilestoneDecided, MilestoneExecuted, MilestoneCompleted}

// GroupProgress holds the times from submission until half, 90% and all of a group had reached a milestone.
type GroupProgress struct {
	Milestone      Milestone
	Half, P90, All time.Duration
}

func (m *member) getMilestoneTimes() [len(Milestones)]time.Duration {
	return [...]time.Duration{m.knownAt, m.acceptedAt, m.resultAt, m.executedAt, m.completedAt}
}

// measureProgress omits a milestone that some member never reached.
func (g *groupCheck) measureProgress() []GroupProgress {
	progress, times := make([]GroupProgress, 0, len(Milestones)), make([]time.Duration, len(g.members))
	getPercentile := func(percent int) time.Duration { return times[(len(times)*percent-1)/100] - g.startedAt }
	for milestoneIndex, milestone := range Milestones {
		for index := range g.members {
			times[index] = g.members[index].getMilestoneTimes()[milestoneIndex]
		}
		if slices.Sort(times); times[len(times)-1] != never {
			progress = append(progress, GroupProgress{milestone, getPercentile(50), getPercentile(90), getPercentile(100)})
		}
	}
	return progress
}
