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
}

// GetCutoff returns C(level) in whole milliseconds, for a level of at least 1.
func (s Schedule) GetCutoff(level Level) time.Duration {
	if s.First == 0 || s.Span == 0 {
		return s.Last
	}
	return min(s.First+(s.Span*time.Duration(level-1)/time.Duration(s.Rounds)).Truncate(time.Millisecond), s.Last)
}
