package linkstate

import (
	"cmp"
	"math"
	"slices"
	"time"

	"gonum.org/v1/gonum/stat"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// findMedian sorts values, and returns the lower of two middle ones.
func findMedian[T cmp.Ordered](values []T) T {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// getTrimmedMean returns the mean of the middle third of the adverts' values, which a fault at fewer
// than a third of them does not move.
func getTrimmedMean(adverts []*wire.Advert, getValue func(*wire.Advert) float64) float64 {
	values := make([]float64, len(adverts))
	for index, advert := range adverts {
		values[index] = getValue(advert)
	}
	slices.Sort(values)
	return stat.Mean(values[len(values)/3:len(values)-len(values)/3], nil)
}

// poolAdverts combines the relay's measurements with those of the relays that it hears. Its own loss
// rests on lossSampleCount frames.
func (s *Monitor) poolAdverts(now time.Duration, own *wire.Advert, lossSampleCount float64) wire.Advert {
	pooled, adverts := *own, []*wire.Advert{own}
	for _, l := range s.config.Transport.ListLinks() {
		if p := s.ensurePeer(l.Peer().ID); now-p.heardAt < advertLifetime && len(p.advert.Classes) == len(own.Classes) && s.findSecondaryRelayCell(l.Peer().ID) == nil {
			adverts = append(adverts, &p.advert)
			pooled.IsQueueing = pooled.IsQueueing || p.advert.IsQueueing && now-p.heardAt < queueingLifetime
			if now-p.heardAt < queueingLifetime && slices.Contains(p.advert.SaturatedRelays, l.Peer().ID) {
				pooled.SaturatedRelays = append(slices.Clip(pooled.SaturatedRelays), l.Peer().ID)
			}
		}
	}
	pooled.Classes = poolClasses(adverts, math.MaxInt)
	s.applyInheritedClasses(pooled.Classes)
	// Other relays add this one's anomalies to a pool in which its samples weigh no more than an advert can say.
	s.poolingError = getPoolingError(own.Classes, poolClasses(adverts, wire.MaxSampleCount))
	// Before its first measurement a relay's loss is a guess.
	adverts = slices.DeleteFunc(adverts, func(a *wire.Advert) bool { return a != own && !a.IsMeasured })
	pooled.Loss = getTrimmedMean(adverts, func(a *wire.Advert) float64 { return a.Loss })
	pooled.Fade = 0
	// A relay with few frames may not have noticed the fades.
	faded := slices.DeleteFunc(slices.Clone(adverts), func(a *wire.Advert) bool { return a.Fade == 0 })
	if 3*len(faded) > len(adverts) {
		pooled.Fade = clock.FromSeconds(getTrimmedMean(faded, func(a *wire.Advert) float64 { return a.Fade.Seconds() }))
	}
	// Long fades first show in their shorter instances.
	hasLongFades := pooled.Fade > minLongFade && (len(faded) >= longFadeRelayCount || s.config.Transport.HasRecurringSilences())
	s.config.Transport.SetLongFades(hasLongFades)
	if hasLongFades {
		// Each relay has seen few of them, so a trimmed mean would exclude most of the loss.
		var lossSum, weightedFadeSum float64
		for _, advert := range adverts {
			lossSum, weightedFadeSum = lossSum+advert.Loss, weightedFadeSum+advert.Loss*advert.Fade.Seconds()
		}
		pooled.Loss, pooled.Fade = lossSum/float64(len(adverts)), max(pooled.Fade, clock.FromSeconds(weightedFadeSum/max(lossSum, 1e-9)))
	}
	if s.ownLoss.reviewLoss(now, own, &pooled) {
		pooled.Loss, pooled.Fade = own.Loss, max(own.Fade, pooled.Fade)
	}
	// In fades all of a relay's frames share the few fades of its own link, so their number says little.
	if ratio := lossSampleCount / ownLossSamples; own.Fade == 0 {
		pooled.Loss += (own.Loss - pooled.Loss) * ratio * ratio / (1 + ratio*ratio)
	}
	return pooled
}

// applyInheritedClasses replaces the classes that have too few samples. A relay that starts to serve in a storm gets hardly any,
// since no frame is sent alone.
func (s *Monitor) applyInheritedClasses(classes []wire.ClassDelay) {
	for index := 0; len(s.inheritedClasses) == len(classes) && index < len(classes); index++ {
		if inherited := s.inheritedClasses[index]; classes[index].SampleCount < min(inherited.SampleCount, delayMemory) {
			inherited.Sync = cmp.Or(classes[index].Sync, inherited.Sync)
			classes[index] = inherited
		}
	}
}

// poolClasses takes the relay's own advert first.
func poolClasses(adverts []*wire.Advert, maxWeight int) []wire.ClassDelay {
	own := adverts[0]
	classes := make([]wire.ClassDelay, len(own.Classes))
	for class := range classes {
		var parts []moments
		var syncs []time.Duration
		for _, advert := range adverts {
			delay := advert.Classes[class]
			if deviation := delay.Deviation.Seconds(); delay.SampleCount > 0 {
				parts = append(parts, moments{delay.Mean.Seconds(), deviation * deviation, float64(min(delay.SampleCount, maxWeight))})
			}
			if delay.Sync > 0 {
				syncs = append(syncs, delay.Sync)
			}
		}
		sync := own.Classes[class].Sync
		if len(syncs) > 0 {
			sync = max(sync, findMedian(syncs))
		}
		classes[class] = poolMoments(parts).toClassDelay(sync)
	}
	return classes
}
