package transport

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
)

const cellLinkCount = 48

// measureCell returns the loss that a relay with busy links reports after duration, if the silences of isSilent are its only loss.
func measureCell(hasLongFades bool, duration time.Duration, isSilent func(linkIndex int, now time.Duration) bool) scheduler.Loss {
	_, loss := runCell(hasLongFades, duration, func(_ *Link, linkIndex int, now time.Duration) bool { return isSilent(linkIndex, now) })
	return loss
}

func runCell(hasLongFades bool, duration time.Duration, isSilent func(l *Link, linkIndex int, now time.Duration) bool) (relay *Transport, loss scheduler.Loss) {
	relay = &Transport{silentSince: clock.Never, hasLongFades: hasLongFades}
	for range cellLinkCount {
		relay.links = append(relay.links, &Link{role: Role{IsInCell: true}, paths: pathSet{active: &Path{}}, liveness: liveness{silentSince: clock.Never}})
	}
	for range minLossSamples {
		relay.loss.addFate(0, false, false)
	}
	for now := time.Duration(0); now <= duration; now += 250 * time.Millisecond {
		relay.silentSince = min(relay.silentSince, now)
		for index, l := range relay.links {
			l.liveness.silentSince = min(l.liveness.silentSince, now)
			if !isSilent(l, index, now) {
				l.liveness.silentSince, relay.silentSince = clock.Never, clock.Never
			}
		}
		loss = relay.MeasureLoss(now).Loss
	}
	return relay, loss
}

func TestRecurringLongFadesAreLoss(t *testing.T) {
	loss := scheduler.Loss{Probability: 0.3, Fade: 8 * time.Second}
	random, processes := rand.New(rand.NewPCG(1, 1)), make([]lossProcess, cellLinkCount)
	isSilent := func(linkIndex int, now time.Duration) bool {
		return processes[linkIndex].isLost(random, scheduler.Loss{Probability: 1 - math.Sqrt(1-loss.Probability), Fade: loss.Fade}, now)
	}
	requireLoss(t, measureCell(true, time.Minute, isSilent), loss)
	clear(processes)
	require.Equal(t, scheduler.Loss{}, measureCell(false, time.Minute, isSilent), "the loss without SetLongFades")
}

func TestOutagesAreNotLongFades(t *testing.T) {
	require.Equal(t, scheduler.Loss{}, measureCell(true, 20*time.Second, func(_ int, now time.Duration) bool { return now < 10*time.Second }), "the loss after a 10 s outage of the relay")
	require.Equal(t, scheduler.Loss{}, measureCell(true, 2*maxFadeTime, func(linkIndex int, _ time.Duration) bool { return linkIndex == 0 }), "the loss while a member has been down for longer than maxFadeTime")
}

func TestOnlySeparateSilencesOfRunningMembersRecur(t *testing.T) {
	for name, test := range map[string]struct {
		getSilentPeriod         func(linkIndex, period int) int
		isRestart, areRecurring bool
	}{
		"one member after another": {getSilentPeriod: func(linkIndex, _ int) int { return linkIndex }, areRecurring: true},
		"a rolling restart":        {getSilentPeriod: func(linkIndex, _ int) int { return linkIndex }, isRestart: true},
		"one outage of many":       {getSilentPeriod: func(linkIndex, _ int) int { return -(linkIndex % 2) }},
		"one flapping member":      {getSilentPeriod: func(linkIndex, period int) int { return period + linkIndex }},
	} {
		relay, _ := runCell(false, time.Minute, func(l *Link, linkIndex int, now time.Duration) bool {
			period := int(now / (10 * time.Second))
			isSilent := test.getSilentPeriod(linkIndex, period) == period && now%(10*time.Second) < 5*time.Second
			l.hasRestarted = l.hasRestarted || test.isRestart && isSilent && now%(10*time.Second) > 4*time.Second
			return isSilent
		})
		require.Equal(t, test.areRecurring, relay.HasRecurringSilences(), "HasRecurringSilences after "+name)
	}
}
