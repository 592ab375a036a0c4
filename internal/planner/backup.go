package planner

import (
	"math"

	"github.com/pelham-grid/gonogo/internal/wire"
)

// backup is the star that may take over the last levels of the area route.
type backup struct {
	star *candidate
	// levelTime is that of the star, and levelCount the most levels that it runs.
	levelTime, levelCount float64
}

// solveWithBackup returns the area schedule s with a backup hub, or s itself if that gains nothing.
//
// The threshold is uniform, so a star for the last share x of the levels gains x of a whole star's
// time for x squared of its bytes. It relies on capacity that is reserved on average only, so it is no part of a
// guarantee.
func (s schedule) solveWithBackup() schedule {
	if !s.isLossCertain() || s.predictedGo >= spareTimeGo || s.capacityShare < 1 {
		return s
	}
	star := s.newDirectCandidate(wire.TopologyStar, s.candidate)
	if star == nil {
		return s
	}
	star.sampleLevelTimes()
	levelTime := star.expected.Mean + star.burst/2
	if levelTime*directGain/1.1 > s.getExpected(s.interval).Mean {
		return s
	}
	rounds, c := float64(s.rounds), *s.candidate
	c.area, c.backup = &c, backup{star: star, levelTime: levelTime}
	trial := s
	trial.candidate = &c
	maxLevelCount := min(rounds*math.Sqrt(levelTime/star.minLevelTime), rounds-2)
	if maxLevelCount <= wire.BackupLeadLevels {
		return s
	}
	c.backup.levelCount = math.Ceil(findSmallest(wire.BackupLeadLevels, maxLevelCount, func(levelCount float64) bool {
		c.backup.levelCount = levelCount
		return trial.fitsWithoutLoss() && trial.predictGoByDeadline(trial.getExpected(trial.interval)) >= targetGo
	}))
	if c.backup.levelCount <= wire.BackupLeadLevels+1 {
		c.backup.levelCount = wire.BackupLeadLevels + 1
	}
	return c.solveSampled()
}

// getHubLevelCount returns how many of the last levels pass the backup hub.
func (b *backup) getHubLevelCount() float64 { return max(b.levelCount-1, 0) }
