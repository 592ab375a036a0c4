package reconcile

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
)

// receiverLog is a Host that records the receiver of each message.
type receiverLog []fleet.StationID

func (l *receiverLog) Send(peer fleet.StationID, _ []byte) { *l = append(*l, peer) }
func (l *receiverLog) Emit(decision.Event)                 {}
func (l *receiverLog) IsLive(decision.ID) bool             { return false }

func TestCatchUpMovesToNewNeighbors(t *testing.T) {
	now := clock.Now{Wall: time.Unix(1<<30, 0)}
	var receivers receiverLog
	r := New(now, Config{
		Self: 1, Recovered: decision.Recovered{DiskLost: true}, JoinAfter: now.Wall,
		Neighbors: []fleet.StationID{2, 3}, Random: rand.New(rand.NewPCG(1, 1)),
	}, &receivers)
	r.Advance(now)
	r.SetNeighbors(now, []fleet.StationID{4})
	r.Advance(now)
	if expected := []fleet.StationID{2, 3, 4}; !slices.Equal(receivers, expected) {
		t.Errorf("requests went to %v, expected %v", receivers, expected)
	}
}
