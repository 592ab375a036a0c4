package transport

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
)

func TestLinkFindsAWorkingSourceAndPrefersTheFleetAddress(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, delay := range []time.Duration{time.Millisecond, 25 * time.Millisecond, 300 * time.Millisecond} {
		for seed := range uint64(12) {
			link := cellularLink
			link.Delay = delay
			p := newPair(t, seed, link, conditions{loss: scheduler.Loss{Probability: 0.1 * float64(seed%2)}, jitter: delay / 2})
			sender := p.ends[0]
			// The first handshake must find the source too.
			sender.isSourceDropped = [3]bool{SourceFleet: seed%3 == 0}
			opened, accepted := p.openChannel()
			for _, step := range []struct {
				name      string
				isDropped [3]bool
				expected  Source
			}{
				{"failover", [3]bool{SourceFleet: true}, SourceRouted},
				{"both uplinks work", [3]bool{}, SourceFleet},
				{"outage", [3]bool{true, true}, SourceFleet},
				{"end of the outage", [3]bool{}, SourceFleet},
				{"second failover", [3]bool{SourceFleet: true}, SourceRouted},
				{"firewall admits only the fleet address", [3]bool{SourceRouted: true}, SourceFleet},
			} {
				name := fmt.Sprintf("delay %v, seed %d, %s", delay, seed, step.name)
				sender.isSourceDropped = step.isDropped
				p.exchangeLevels(opened, accepted, 500*time.Millisecond, 5*maxSourceTrialInterval)
				require.Equal(t, step.expected, sender.getExpectedSource(sender.link), name)
				require.Equal(t, !step.isDropped[step.expected], sender.link.IsReachable(), name)
			}
		}
	}
}
