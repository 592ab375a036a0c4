package link

import (
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
)

// Usage is what a station has measured over all its links.
type Usage struct {
	Loss float64
	// Fade is the mean length of a loss burst, or zero for independent loss.
	Fade time.Duration
	// DelayRatio is the round trip without queueing, over the nominal one.
	DelayRatio float64
	// Backoff is the mean factor by which congestion has slowed the links.
	Backoff float64
	// SentRate is all bytes sent per second. PayloadRate is the part that grows with the number of
	// decisions; the rest is frame overhead, which a longer frame interval reduces.
	SentRate, PayloadRate float64
	// ReceivedRate is all bytes received per second, and MemberRate the part from stations that are not relays.
	ReceivedRate, MemberRate float64
}

type usageMeter struct {
	loss lossEstimate
	// lossAfterLoss is the loss among frames that follow a lost one, lossSpacing the seconds between the two.
	lossAfterLoss, lossSpacing                          average
	delayRatio, backoff                                 average
	sentBytes, payloadBytes, receivedBytes, memberBytes clock.Rate
}

func newUsageMeter() usageMeter {
	const rateWindow = 400 * time.Millisecond
	return usageMeter{
		loss:          lossEstimate{average{value: ColdLoss, weight: 16, limit: 8192}},
		lossAfterLoss: average{value: ColdLoss, weight: 16, limit: 2048},
		lossSpacing:   average{limit: 512},
		delayRatio:    average{value: ColdDelayRatio, weight: 4, limit: 512},
		backoff:       average{value: 1, weight: 16, limit: 256},
		sentBytes:     clock.Rate{Window: rateWindow},
		receivedBytes: clock.Rate{Window: rateWindow},
		memberBytes:   clock.Rate{Window: rateWindow},
		payloadBytes:  clock.Rate{Window: time.Second},
	}
}

func (m *usageMeter) addPathSample(delayRatio, backoff float64) {
	m.delayRatio.add(delayRatio)
	m.backoff.add(backoff)
}

// getFade infers the mean fade from how strongly one loss predicts the next. In exponential fades
// of mean F, frames d apart have a correlation of exp(-d/F).
func (m *usageMeter) getFade() time.Duration {
	const minCorrelation, maxCorrelation = 0.25, 0.99
	correlation := (m.lossAfterLoss.value - m.loss.value) / (1 - m.loss.value)
	if !(correlation > minCorrelation) {
		return 0
	}
	seconds := -m.lossSpacing.value / math.Log(min(correlation, maxCorrelation))
	return min(clock.Scale(time.Second, seconds), outageTime)
}

// GetUsage returns the current measurements.
func (t *Transport) GetUsage(now clock.Now) Usage {
	m := &t.usage
	return Usage{
		Loss: m.loss.value, Fade: m.getFade(), DelayRatio: m.delayRatio.value, Backoff: m.backoff.value,
		SentRate: m.sentBytes.Get(now.Mono), PayloadRate: m.payloadBytes.Get(now.Mono),
		ReceivedRate: m.receivedBytes.Get(now.Mono), MemberRate: m.memberBytes.Get(now.Mono),
	}
}
