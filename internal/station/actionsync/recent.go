package actionsync

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

const (
	// generationTime is the least time for which recentWrites keeps an action. It is above the age of any decision that can be joined.
	generationTime = 2 * decision.MaxDeadline
	// maxGenerationSize bounds memory. A full generation may contain any action.
	maxGenerationSize = 1 << 16
)

// recentWrites has the actions whose states this process has saved lately, so that joining a new action needs no read.
type recentWrites struct {
	current, previous map[decision.ActionID]bool
	rotateAt          time.Duration
}

func (r *recentWrites) add(id decision.ActionID) {
	if r.current == nil {
		r.current = map[decision.ActionID]bool{}
	}
	if len(r.current) < maxGenerationSize {
		r.current[id] = true
	}
}

func (r *recentWrites) mayContain(id decision.ActionID) bool {
	return r.current[id] || r.previous[id] || max(len(r.current), len(r.previous)) == maxGenerationSize
}

func (r *recentWrites) expire(now clock.Now) {
	if now.Mono >= r.rotateAt {
		r.current, r.previous, r.rotateAt = nil, r.current, now.Mono+generationTime
	}
}
