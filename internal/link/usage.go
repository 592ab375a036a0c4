package link

import (
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
)

// Usage is what a station has measured over all its links.
type Usage struct {
	// Loss starts from ColdLoss. BaseLoss starts from zero, and rises so slowly that a spell of
	// congestion hardly shows in it.
	Loss, BaseLoss float64
	// Fade is the mean length of a loss burst, or zero for independent loss.
	Fade time.Duration
	// DelayRatio is the round trip without queueing, over the nominal one.
	DelayRatio float64
	// QueuedShare is the share of recent round trips that met a queue. Most of them do only if
	// the queue is at the station's own link or tower.
	QueuedShare float64
	// SentRate is all bytes sent per second. PayloadRate is the part that grows with the number of
	// decisions; the rest is frame overhead, which a longer frame interval reduces.
	SentRate, PayloadRate float64
	ReceivedRate          float64
	// These are the parts of SentRate and ReceivedRate whose other end is not a relay.
	MemberSentRate, MemberReceivedRate float64
	// PeerUtilization is a soft maximum of the utilization of the relays that the station hears
	// from: a power mean, weighted by the entries that they send.
	PeerUtilization float64
}

const (
	softMaximumPower = 6
	// coldLossWeight is the number of frames that ColdLoss counts for.
	coldLossWeight = 4
)

type usageMeter struct {
	loss       lossEstimate
	baseLoss   float64
	baseLossAt time.Duration
	// lossAfterLoss is the loss among frames that follow a lost one, lossSpacing the seconds between the two.
	lossAfterLoss, lossSpacing                                                   average
	delayRatio, queuedShare, peerUtilization                                     average
	sentBytes, payloadBytes, receivedBytes, memberSentBytes, memberReceivedBytes clock.Rate
}

func newUsageMeter() usageMeter {
	const rateWindow = 400 * time.Millisecond
	return usageMeter{
		loss:                lossEstimate{average{value: ColdLoss, weight: coldLossWeight, limit: 8192}},
		lossAfterLoss:       average{value: ColdLoss, weight: 16, limit: 2048},
		peerUtilization:     average{limit: 1024},
		lossSpacing:         average{limit: 512},
		delayRatio:          average{value: ColdDelayRatio, weight: 1, limit: 1 << 14},
		queuedShare:         average{weight: 16, limit: 128},
		sentBytes:           clock.Rate{Window: rateWindow},
		receivedBytes:       clock.Rate{Window: rateWindow},
		memberSentBytes:     clock.Rate{Window: rateWindow},
		memberReceivedBytes: clock.Rate{Window: rateWindow},
		payloadBytes:        clock.Rate{Window: 4 * time.Second},
	}
}

func (m *usageMeter) addPathSample(p *pathEstimate) {
	ratio := float64(p.base) / float64(max(p.nominal, time.Millisecond))
	if ratio < 0.75*m.delayRatio.value {
		// Delay has a hard lower limit, so a far lower sample shows that the mean holds a past stall.
		m.delayRatio.weight = min(m.delayRatio.weight, 512)
	}
	m.delayRatio.add(ratio)
	m.queuedShare.addEvent(p.stretch > 1)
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

func (m *usageMeter) updateBaseLoss(now time.Duration) {
	const minFrameCount, riseTime = 32, 30 * time.Second
	frameCount := m.loss.weight - coldLossWeight
	if frameCount < minFrameCount {
		return
	}
	measured := m.loss.value
	if m.loss.weight < m.loss.limit {
		measured = max(m.loss.value*m.loss.weight-ColdLoss*coldLossWeight, 0) / frameCount
	}
	step := min(float64(now-m.baseLossAt)/float64(riseTime), 1)
	if m.baseLossAt == 0 || frameCount < 16*minFrameCount {
		step = 1 // An early estimate may be low by chance.
	}
	m.baseLoss, m.baseLossAt = min(measured, m.baseLoss+step*(measured-m.baseLoss)), now
}

// GetUsage returns the current measurements.
func (t *Transport) GetUsage(now clock.Now) Usage {
	m := &t.usage
	return Usage{
		Loss: m.loss.value, BaseLoss: m.baseLoss, Fade: m.getFade(), DelayRatio: m.delayRatio.value, QueuedShare: m.queuedShare.value,
		SentRate: m.sentBytes.Get(now.Mono), PayloadRate: m.payloadBytes.Get(now.Mono),
		ReceivedRate:   m.receivedBytes.Get(now.Mono),
		MemberSentRate: m.memberSentBytes.Get(now.Mono), MemberReceivedRate: m.memberReceivedBytes.Get(now.Mono),
		PeerUtilization: math.Pow(m.peerUtilization.value, 1.0/softMaximumPower),
	}
}
