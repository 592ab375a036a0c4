package decision

import (
	"errors"
	"fmt"
	"time"
)

// ErrHistoryCheckPending means that other nodes are about to answer whether the station lacks decisions.
var ErrHistoryCheckPending = errors.New("the station is still comparing its history with the other nodes")

// ErrHistorySweepPending is an ErrHistoryCheckPending that lasts until each node has been asked once.
var ErrHistorySweepPending = fmt.Errorf("%w, and has yet to ask some of them", ErrHistoryCheckPending)

// HistoryGap is the range of creation times in which a disk loss may have cost decisions that other nodes hold.
// The zero value is that of an empty directory.
type HistoryGap struct {
	From time.Time `json:"from,omitzero"`
	// Until is inclusive. It is zero, which is no limit, until peers have confirmed the clock that dates the loss.
	Until time.Time `json:"until,omitzero"`
	// The disk has lost nothing that was created after IntactAfter and before IntactBefore, which is the time between two losses.
	IntactAfter  time.Time `json:"intact_after,omitzero"`
	IntactBefore time.Time `json:"intact_before,omitzero"`
	// IsLossProven means that the loss was not the station's first boot.
	IsLossProven bool `json:"is_loss_proven,omitzero"`
	// MissingID, unless zero, is a decision that the station lacked and that the catch-up does not fetch.
	MissingID ID `json:"missing_id,omitzero"`
	// IsClosed means that the station has every decision that the other nodes have listed, or that the range has expired.
	IsClosed bool `json:"is_closed,omitzero"`
}

// AddLoss reopens the gap for a proven loss of decisions created from the time from on.
func (g *HistoryGap) AddLoss(from time.Time) {
	switch from = TruncateTime(from); {
	case g.IsClosed || !from.After(g.From):
		g.From, g.IntactAfter, g.IntactBefore = from, time.Time{}, time.Time{}
	case g.IntactBefore.IsZero() && !g.Until.IsZero():
		g.IntactAfter, g.IntactBefore = g.Until, from
	case from.Before(g.IntactBefore):
		g.IntactBefore = from
	}
	g.Until, g.IsLossProven, g.IsClosed = time.Time{}, true, false
}

// FindNextID returns the lowest ID in the gap at or above id, if there is one.
func (g *HistoryGap) FindNextID(id ID) (next ID, found bool) {
	if id.CreatedAt().Before(g.From) {
		id = GetLowestID(g.From)
	}
	if id.CreatedAt().After(g.IntactAfter) && id.CreatedAt().Before(g.IntactBefore) {
		id = GetLowestID(g.IntactBefore)
	}
	return id, g.Until.IsZero() || !id.CreatedAt().After(g.Until)
}

// ContainsID reports whether id is in the gap.
func (g *HistoryGap) ContainsID(id ID) bool {
	next, found := g.FindNextID(id)
	return found && next == id
}
