package transport

import (
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
)

// silenceSum adds up silences that are longer than outageTime. excessSeconds is the part of seconds beyond that limit.
type silenceSum struct{ count, seconds, excessSeconds float64 }

// longFadeEstimator measures the silences of a relay's members that lossEstimator excludes as outages. It counts
// time and not frames, so a silence counts before it has ended, and before the link has a session.
type longFadeEstimator struct {
	// ended holds the silences that have ended within linkSeconds of observation.
	ended       silenceSum
	linkSeconds float64
	sampledAt   time.Duration
	// separateCount is the recent number of silences that began after the previous one had ended, at lastEndAt on
	// lastLink. One outage of many members counts once, and so do the repeated ones of one member.
	separateCount float64
	lastEndAt     time.Duration
	lastLink      *Link
}

// SetLongFades sets whether silences above outageTime are known to be recurring fades, which MeasureLoss then includes.
func (t *Transport) SetLongFades(areRecurring bool) { t.hasLongFades = areRecurring }

// HasRecurringSilences reports whether so many separate silences above outageTime have ended in the cell that they are fades.
func (t *Transport) HasRecurringSilences() bool {
	return t.loss.longFades.separateCount >= minRecurringSilences
}

// measureLongFades samples the silence of each link in the cell, and returns the loss that silences above outageTime add.
func (t *Transport) measureLongFades(now time.Duration) scheduler.Loss {
	e := &t.loss.longFades
	elapsed := now - e.sampledAt
	aging := math.Exp2(-float64(elapsed) / float64(longFadeHalfLife))
	e.ended = silenceSum{aging * e.ended.count, aging * e.ended.seconds, aging * e.ended.excessSeconds}
	e.linkSeconds, e.sampledAt = aging*e.linkSeconds, now
	e.separateCount *= math.Exp2(-float64(elapsed) / float64(recurrenceHalfLife))
	var ongoing silenceSum
	for _, l := range t.links {
		if !l.role.IsInCell {
			continue
		}
		// A longer gap between two samples is a start or a pause of this station, in which it observed nothing.
		e.linkSeconds += min(elapsed, outageTime).Seconds()
		silentSince, heardAt := l.liveness.silentSince, l.liveness.heardAt
		if l.paths.hasBackup() {
			// The other paths would hide the fades of the primary one.
			silentSince, heardAt = l.paths.all[0].unconfirmedSince, l.paths.all[0].heardAt
		}
		switch silence := now - silentSince - l.paths.active.roundTrip; {
		case silentSince == clock.Never || silence <= outageTime:
			e.ended.add(l.longSilence)
			if startAt := now - outageTime - clock.FromSeconds(l.longSilence.excessSeconds); l.longSilence.count > 0 && !l.hasRestarted {
				if startAt > e.lastEndAt && l != e.lastLink {
					e.separateCount++
				}
				e.lastEndAt, e.lastLink = now, l
			}
			t.loss.hasNewLoss = t.loss.hasNewLoss || l.longSilence.count > 0
			l.longSilence, l.hasRestarted = silenceSum{}, false
		case silence > maxFadeTime || silentSince < t.outageEndAt || t.silentSince < now-outageTime/2:
			// The peer is down, or this station has heard nobody.
			l.longSilence = silenceSum{}
		default:
			// On an idle link the first unanswered frame stands for the time since the last answer.
			unobserved := min(max(silentSince-heardAt, 0), l.role.Keepalive)
			l.longSilence = silenceSum{1, (silence + unobserved).Seconds(), (silence - outageTime).Seconds()}
			ongoing.add(l.longSilence)
		}
	}
	total := e.ended
	total.add(ongoing)
	if total.count < minLostCount {
		return scheduler.Loss{}
	}
	// The relay's own link is assumed to fade like its members'. The excess of an exponential fade has the mean of the whole.
	deliveryShare := 1 - min(total.seconds/e.linkSeconds, 1)
	return scheduler.Loss{Probability: 1 - deliveryShare*deliveryShare, Fade: clock.FromSeconds(total.excessSeconds / max(e.ended.count, 1))}
}

func (s *silenceSum) add(other silenceSum) {
	s.count, s.seconds, s.excessSeconds = s.count+other.count, s.seconds+other.seconds, s.excessSeconds+other.excessSeconds
}

// combineLosses returns the loss from two independent causes, with their fades weighted by their probabilities.
func combineLosses(short, long scheduler.Loss) scheduler.Loss {
	if long.Probability == 0 {
		return short
	}
	return scheduler.Loss{
		Probability: 1 - (1-short.Probability)*(1-long.Probability),
		Fade:        short.Fade + clock.Scale(max(long.Fade-short.Fade, 0), long.Probability/(short.Probability+long.Probability)),
	}
}
