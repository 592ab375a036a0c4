package planner

import "time"

// Start tells the initiator how to start the levels. Its times count from the decision's creation.
type Start struct {
	// AwaitsVotes means that the initiator claims level 0 only once all have voted.
	AwaitsVotes bool
	// AnswerBy is when the wait for the route's answer ends at the latest.
	AnswerBy time.Duration
	// GiveUpAt is when a YES that was given at vote_by would have arrived.
	GiveUpAt time.Duration
	// The first cutoff is Slack after the initiator's claim, and at least FirstCutoff.
	FirstCutoff, Slack time.Duration
}

// GetFirstCutoff returns the first cutoff of a schedule whose initiator claims level 0 at claimedAt.
func (s *Start) GetFirstCutoff(claimedAt time.Duration) time.Duration {
	return max(s.FirstCutoff, toDuration((claimedAt + s.Slack).Seconds()))
}
