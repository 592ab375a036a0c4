package network

import "time"

const (
	// clockProbeCount probes bring a clock sample under heavy loss.
	clockProbeCount = 6
	// loadLifetime is how long the load that a relay has reported counts.
	loadLifetime = 2 * time.Second

	// controlShare of a relay carries other stations' control messages, in bursts of up to controlBurst.
	controlShare = 0.1
	controlBurst = 2 * time.Second
	// They get spareControlShare more while the relay's interval scale is at most maxSpareIntervalScale. Its levels then
	// have four times their reserved rate, and guaranteed decisions hold at most a quarter of it.
	spareControlShare     = 0.4
	spareControlBurst     = 250 * time.Millisecond
	maxSpareIntervalScale = 0.25
	// A share below minSpareShare counts as none, so that one message cannot leave the budget in debt for long.
	minSpareShare = 0.04
	// At minRampRate bytes per second, a full datagram delays a level by about 10 ms.
	minRampRate = 50_000
	// From maxGuaranteeLoss on, guaranteed decisions are rare.
	maxGuaranteeLoss = 0.05
	// A bulk packet waits for at most normalPacketsPerBulk normal ones.
	normalPacketsPerBulk = 2
	// urgentBurstBytes lets 16 full packets of alarms, or a cancellation to 40 members, leave without a wait.
	urgentBurstBytes = 16 * 464
	// A relay with less than saturatedBalanceBytes of its urgent burst, and no spare capacity, says so for saturationHoldTime, which reaches its next advert.
	saturatedBalanceBytes, saturationHoldTime = urgentBurstBytes / 2, 300 * time.Millisecond
	// A station with less than backoffBalanceBytes of its burst asks the centres to wait, for up to maxBackoff. Reports alone leave it half.
	backoffBalanceBytes, maxBackoff = urgentBurstBytes / 8, 10 * time.Second
	// A retry starts if its requests, of about roundMessageBytes with their frames, get the station's budget within maxRoundWait. That is a
	// third of the round's timeout. A burst, which leaves the replies their budget, may take twice as long.
	roundMessageBytes, maxRoundWait = 125, 1500 * time.Millisecond
	// peakBurstBytes lets one alarm leave for each of two centres at once.
	peakBurstBytes = 2 * 464
	// Paced messages get pacedShare of a station's part of the tower. With their replies they cross it up to three times in each direction.
	pacedShare = 0.2
	// The members' budgets add up to the relay's for each controlOverbookingRate bytes per second that it
	// has, up to maxControlOverbooking times.
	controlOverbookingRate = 20_000
	maxControlOverbooking  = 6
	// Once the relay no longer drops any, they double in each controlDoublingTime.
	controlDoublingTime = 5 * time.Second
	// A control message waits controlDelay for a frame to travel in, and is dropped after controlLifetime.
	controlDelay    = 20 * time.Millisecond
	controlLifetime = 3 * time.Second
	controlInterval = 100 * time.Millisecond
	// Below slowRoundTrip to the relay, the retry intervals of the calls cost few needless copies.
	slowRoundTrip = 500 * time.Millisecond
	// Above it, a request is repeated no earlier than roundTripMargin times its mean round trip, which covers the jitter of all hops.
	// maxRoundTripEstimate bounds that, so that a queue which has drained does not delay a failover.
	roundTripMargin      = 1.25
	maxRoundTripEstimate = 2 * controlLifetime
	// A control message within maxAnswerDelay of one from its destination is taken for an answer, which gets none.
	maxAnswerDelay = 100 * time.Millisecond
	// A peer is tried directly after directAttemptDelay without an answer, which outlasts a restart. If its cell or the
	// own one seems to be dark, that takes outageAttemptDelay.
	directAttemptDelay, outageAttemptDelay = 10 * time.Second, time.Minute
	// It takes mismatchAttemptDelay if the relays work, and something suggests that the two stations do not agree on them.
	mismatchAttemptDelay = time.Second
	// directPathLifetime is below the time after which a NAT forgets a path.
	directPathLifetime = 20 * time.Second
	// A station tries one silent peer directly in directAttemptInterval, in bursts of up to directAttemptBurst. Most
	// such peers are down, and the handshakes would fill a dark tower on its return.
	directAttemptInterval = 2 * time.Second
	directAttemptBurst    = 4
	// A cell node reports its live members in each livenessInterval. A reply counts for livenessLifetime, after which their own
	// heartbeats still reach the centre within the 20 s that it waits for a tower.
	livenessInterval, livenessLifetime = 10 * time.Second, 15 * time.Second
	livenessRetryInterval              = time.Second
	// It reports only if some member has been heard within maxTowerSilence.
	maxTowerSilence = 5 * time.Second
	// maxControlBacklog bounds the messages that wait on one link.
	maxControlBacklog = 16 << 10
)
