package planner

import (
	"math"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// backup is the star that may take over the last levels of the area route.
type backup struct {
	star *candidate
	// levelTime is that of the star, and levelCount the most levels that it runs.
	levelTime, levelCount float64
}

// solveWithBackup returns the area schedule s with a backup hub for the fewest levels that make it feasible, also at the
// default min_go, or s itself.
//
// The threshold is uniform, so a star for the last share x of the levels gains x of a whole star's
// time for x squared of its bytes. Its capacity is reserved on average only, so it is no part of a guarantee.
func (s schedule) solveWithBackup() schedule {
	if !s.isLossCertain() {
		return s
	}
	star := s.newDirectCandidate(wire.TopologyStar, s.candidate)
	if star == nil {
		return s
	}
	star.sampleLevelTimes()
	rounds, c, trial := float64(s.rounds), *s.candidate, s
	c.area, c.backup, trial.candidate = &c, backup{star: star, levelTime: star.expected.Mean + star.burst/2}, &c
	maxLevelCount := min(rounds*math.Sqrt(c.backup.levelTime/star.minLevelTime), rounds-1)
	if maxLevelCount <= wire.BackupLeadLevels {
		return s
	}
	c.backup.levelCount = findSmallest(wire.BackupLeadLevels, maxLevelCount, func(levelCount float64) bool {
		c.backup.levelCount = levelCount
		// The backup lengthens the offers, which trial does not know.
		return max(trial.getBoundSpareTime(), trial.getMeanSpareTime()) >= trial.leastOfferTime &&
			trial.predictGo(trial.getLastCutoff()) >= max(s.request.MinGo, decision.DefaultMinGo)+backupGoMargin
	})
	return c.solveSampled()
}
