package planner

const (
	// slowFailoverLevels loss-free level times cover the longest way through one failover under loss: an
	// overdue level, the suspicion, the wait for a tower's return, three helpers' turns, a handshake and
	// the slower levels that follow. journal/failover.md has what it gains in GO and costs in exposure.
	slowFailoverLevels = 30
	// Without a guarantee, a YES is accepted while lateVoteShare of the levels still fit. The threshold may be
	// among them, and a refused YES is a certain NO-GO.
	lateVoteShare = 0.2
)

// getSlowFailoverReserve returns how much earlier than for failoverTime the levels of a lossy plan start.
// Levels that are paced at levelTime can make up for part of a slow failover by themselves, so a plan with
// many rounds needs little more, and keeps its risk of an execution split.
func (s *schedule) getSlowFailoverReserve(levelTime float64) float64 {
	if s.isGuaranteed || !s.hasLoss {
		return 0
	}
	urgentTime := s.getSampled(min(s.expectedInterval*urgentIntervalRatio, s.getAreaLimit())).Mean
	return max(slowFailoverLevels*(s.roundTrip+s.hop)-float64(s.rounds+1)*max(levelTime-urgentTime, 0)-failoverTime, 0)
}
