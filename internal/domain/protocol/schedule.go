package protocol

import "time"

// Schedule gives each level its cutoff: C(1) <= C(2) <= ... Its times count from the decision's creation,
// and none depends on the threshold. Equal cutoffs give a fixed execution time.
type Schedule struct {
	// First is C(1). Zero means that it is not known yet, and stands for the latest permitted value, Last.
	First time.Duration
	// The cutoffs rise evenly by Span in Rounds levels, and never beyond Last.
	Span, Last time.Duration
	Rounds     int
	// Settle is the time from C(l+1) until a member at level l closes. No two clocks may differ by more.
	Settle time.Duration
	// Margin is the planned time for the sync of the outcome.
	Margin time.Duration
	// MaxSkew is how long before the others a member with level K+1 on its disk may execute.
	MaxSkew time.Duration
}

// isKnown is false while the cutoffs are only the latest permitted ones.
func (s Schedule) isKnown() bool { return s.First != 0 || s.Span == 0 }

// GetCutoff returns C(level) in whole milliseconds, for a level of at least 1.
func (s Schedule) GetCutoff(level Level) time.Duration {
	if s.First == 0 || s.Span == 0 {
		return s.Last
	}
	return min(s.First+(s.Span*time.Duration(level-1)/time.Duration(s.Rounds)).Truncate(time.Millisecond), s.Last)
}

// GetCloseTime returns T(min(level, threshold)), at which a member that holds level closes.
func (s Schedule) GetCloseTime(level, threshold Level) time.Duration {
	return s.GetCutoff(min(level, threshold)+1) + s.Settle
}

// GetExecuteTime returns GetCloseTime plus Margin: when a member with GO executes at the latest.
func (s Schedule) GetExecuteTime(level, threshold Level) time.Duration {
	return s.GetCloseTime(level, threshold) + s.Margin
}
