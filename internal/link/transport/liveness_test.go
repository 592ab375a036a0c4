package transport

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
)

var testLosses = []scheduler.Loss{{}, {Probability: 0.05}, {Probability: 0.3}, {Probability: 0.2, Fade: 100 * time.Millisecond}, {Probability: 0.1, Fade: 400 * time.Millisecond}}

// exchangeLevels raises a level on both ends of a channel every period, for duration.
func (p *pair) exchangeLevels(opened, accepted *Channel, period, duration time.Duration) {
	for range duration / period {
		for _, c := range []*Channel{opened, accepted} {
			c.Set(p.now, makeLevel(int(c.GetSent().Level+1)%10_000), scheduler.Demand{Interval: period, Assurance: 4})
		}
		p.advance(period)
	}
}

func TestLossAloneRarelyCausesSuspicion(t *testing.T) {
	for _, loss := range testLosses {
		p := newPair(t, 1, cellularLink, conditions{loss: loss, jitter: 20 * time.Millisecond})
		opened, accepted := p.openChannel()
		suspicionCount := 0
		p.handleEvent = func(_ int, event Event) {
			if event.Kind == EventReachability && !event.Link.IsReachable() {
				suspicionCount++
			}
		}
		// 6,000 values wait for an acknowledgement, and each may fail with the probability e^-suspicionAssurance.
		p.exchangeLevels(opened, accepted, 200*time.Millisecond, 10*time.Minute)
		if suspicionCount > 5 || loss.Probability == 0 && suspicionCount > 0 {
			t.Errorf("%+v: %d suspicions", loss, suspicionCount)
		}
	}
}

func TestCutInEitherDirectionIsSuspectedAndHeals(t *testing.T) {
	for _, loss := range testLosses {
		for cutSide := range 2 {
			t.Run(fmt.Sprint(loss, cutSide), func(t *testing.T) {
				p := newPair(t, 1, cellularLink, conditions{loss: loss, jitter: 20 * time.Millisecond})
				opened, accepted := p.openChannel()
				p.exchangeLevels(opened, accepted, 100*time.Millisecond, 10*time.Second)
				l := p.ends[0].link
				p.ends[cutSide].isCut = true
				p.advance(200 * time.Millisecond)
				opened.Set(p.now, makeLevel(5000), testDemand)
				p.advanceUntil("the peer is suspected", 2*time.Second+suspicionAssurance*loss.Fade, func() bool { return !l.IsReachable() })
				before := p.ends[0].countFrames()
				p.advance(time.Minute)
				if p.ends[0].countFrames()-before > 200 || l.IsReachable() {
					t.Fatalf("%d frames in a minute of outage, and IsReachable is %t", p.ends[0].countFrames()-before, l.IsReachable())
				}
				p.ends[cutSide].isCut = false
				p.advanceUntil("the peer is reachable", 10*maxProbeInterval, l.IsReachable)
				require.False(t, l.IsSteady(p.now.Mono), "IsSteady at the return")
				p.advance(3 * time.Second)
				require.True(t, l.IsSteady(p.now.Mono), "IsSteady later")
				require.Equal(t, makeLevel(5000), accepted.GetReceived(), "the received value")
			})
		}
	}
}

func TestIdleLinkIsSilentWithoutKeepalive(t *testing.T) {
	p := newPair(t, 1, cellularLink, conditions{})
	p.openChannel()
	require.Equal(t, clock.Never, p.advance(10*time.Second), "the next wakeup")
	require.InDelta(t, 10, p.ends[1].link.GetSilence(p.now.Mono).Seconds(), 0.5, "the silence")
	require.Zero(t, p.ends[1].loopback.GetSilence(p.now.Mono), "the loopback's silence")
}

func TestKeepaliveCostsOneExchangeAPeriodAndFindsARestart(t *testing.T) {
	const period, periodCount = 10 * time.Second, 60
	p := newPair(t, 1, cellularLink, conditions{})
	l := p.ends[0].link
	l.SetRole(p.now, Role{Keepalive: period})
	l.DelayStart(p.now.Mono + time.Second)
	p.advance(time.Second - time.Millisecond)
	require.Zero(t, p.ends[0].GetCounters().DatagramsSent, "the datagrams before the delayed start")
	p.advance(period * periodCount)
	for _, e := range p.ends {
		require.InDelta(t, periodCount, float64(e.countFrames()), 2, "the number of frames")
	}
	p.start(1)
	p.advanceUntil("the new process has a session", period+3*time.Second, p.ends[1].link.HasSession)
	p.ends[1].isCut = true
	p.advanceUntil("the idle peer is suspected", period+3*time.Second, func() bool { return !l.IsReachable() })
	p.advance(time.Minute)
	before := p.ends[0].countFrames()
	p.advance(period * periodCount)
	require.InDelta(t, periodCount, float64(p.ends[0].countFrames()-before), 2, "the number of probes of a dead peer")
}

func TestRoundTripEstimateFollowsThePath(t *testing.T) {
	const jitter = 40 * time.Millisecond
	p := newPair(t, 1, cellularLink, conditions{jitter: jitter})
	l := p.ends[0].link
	l.SetRole(p.now, Role{Keepalive: time.Second})
	p.advance(5 * time.Minute)
	// Each direction adds a uniform delay.
	mean, variance := stat.MeanVariance(p.ends[0].excessDelays, nil)
	require.InDelta(t, jitter.Seconds(), mean, 0.006, "the mean excess")
	require.InDelta(t, jitter.Seconds()*jitter.Seconds()/6, variance, 0.0001, "its variance")
	require.InDelta(t, (4*cellularLink.Delay + jitter).Seconds(), p.ends[0].ListPeers(p.now)[0].RoundTrip.Seconds(), 0.015, "the round trip")
}
