package link

import (
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/wire"
)

const (
	// ColdLoss is the loss that a station assumes before it has measured any. Assuming a bad link
	// costs a few copies; assuming a good one costs deadlines.
	ColdLoss = 0.2
	// residualLoss is the accepted chance that every copy of a value is lost, which costs a timeout.
	residualLoss = 0.004
	maxCopyCount = 12
	// reorderDepth frames must follow a missing frame before it counts as lost.
	reorderDepth = 12
	// outageTime separates fades, which shape the estimates, from outages, which must not.
	outageTime = 2500 * time.Millisecond
)

// average is a running mean that turns into an exponential one after limit samples.
type average struct {
	value, weight, limit float64
}

func (a *average) add(sample float64) {
	a.weight = min(a.weight+1, a.limit)
	a.value += (sample - a.value) / a.weight
}

// addEvent adds 1 if an event happened and 0 if not, so that the mean is its frequency.
func (a *average) addEvent(hasHappened bool) {
	if hasHappened {
		a.add(1)
	} else {
		a.add(0)
	}
}

// lossEstimate is the share of frames lost.
type lossEstimate struct{ average }

// derive returns the starting estimate of a new link from the station's.
func (e *lossEstimate) derive() lossEstimate {
	return lossEstimate{average{value: e.value, weight: min(e.weight, 64), limit: 512}}
}

func (e *lossEstimate) getCopyCount() int { return GetCopyCount(e.value) }

// GetCopyCount returns how many frames carry a new value before the link waits for a timeout.
func GetCopyCount(loss float64) int {
	copyCount := 1
	for residual := loss; residual > residualLoss && copyCount < maxCopyCount; residual *= loss {
		copyCount++
	}
	return copyCount
}

// receiveWindow records which of the peer's frames arrived. Their loss stands in for the loss of the
// other direction; where the two differ, repeats after a timeout make up for it.
type receiveWindow struct {
	isStarted bool
	largest   uint64
	// arrived has bit i set if frame largest-i arrived.
	arrived uint64
	// uncounted is the number of newest frames that the loss estimates have not yet included.
	uncounted uint64
	largestAt time.Duration
	wasLost   bool
	loss      lossEstimate
	// measuredLoss is loss without its starting estimate.
	measuredLoss average
}

// record notes a frame and reports whether it is the newest so far.
func (w *receiveWindow) record(now time.Duration, counter uint64, usage *usageMeter) (isNewest bool) {
	if w.isStarted && counter <= w.largest {
		w.arrived |= 1 << (w.largest - counter)
		return false
	}
	step, gap := counter-w.largest, now-w.largestAt
	if !w.isStarted || step > 1 && gap > outageTime {
		w.isStarted, w.largest, w.arrived, w.uncounted, w.largestAt = true, counter, 1, 0, now
		return true
	}
	if step > 1 {
		usage.lossSpacing.add(min(gap.Seconds()/float64(step), 0.1))
	}
	// Position i is frame counter-i. Frames after the previous largest are missing.
	for w.uncounted += min(step, 256); w.uncounted > reorderDepth; w.uncounted-- {
		position := w.uncounted - 1
		isLost := position < step || w.arrived>>(position-step)&1 == 0
		w.loss.addEvent(isLost)
		w.measuredLoss.limit = w.loss.limit
		w.measuredLoss.addEvent(isLost)
		usage.loss.addEvent(isLost)
		if w.wasLost {
			usage.lossAfterLoss.addEvent(isLost)
		}
		w.wasLost = isLost
	}
	usage.updateBaseLoss(now)
	w.largest, w.arrived, w.largestAt = counter, w.arrived<<step|1, now
	return true
}

func (w *receiveWindow) getAck(now time.Duration) (wire.Ack, bool) {
	delay := min((now - w.largestAt).Round(time.Millisecond).Milliseconds(), math.MaxUint8)
	return wire.Ack{Largest: uint16(w.largest), Earlier: uint8(w.arrived >> 1), DelayMillis: uint8(delay)}, w.isStarted
}
