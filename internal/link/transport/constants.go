package transport

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/link/scheduler"
)

const (
	// HeaderBytes is the IP and UDP header, which counts against link rates.
	HeaderBytes    = 28
	maxPacketBytes = scheduler.MaxPacketBytes
	// MaxMessageBytes is the length of the longest reliable message.
	MaxMessageBytes = 16384
	// MaxDatagramMessageBytes is the length of the longest message that is sent once.
	MaxDatagramMessageBytes = 420
	// minFragmentBytes keeps the overhead of a fragment on a slow link below its payload.
	minFragmentBytes = 96
	// backlogFactor multiplies a frame's bytes for messages while they queue. Admission counts on a
	// slow link's whole rate for them, and short fragments would spend half of it on headers.
	backlogFactor = 4
	// messageWindow is the most fragments that may follow an unacknowledged one. It bounds the
	// receiver's memory.
	messageWindow = 1024
	// maxQueuedMessageBytes bounds the unsent messages of a link. Admission refuses far below it.
	maxQueuedMessageBytes = 1 << 20
	// maxInboundChannels bounds the channels that one peer may open.
	maxInboundChannels = 1 << 17

	// minSpacing is the shortest time between two frames of a link.
	minSpacing = 2 * time.Millisecond
	// maxFramesPerRoundTrip keeps the frames in flight, and their reordering, within reach of an acknowledgement.
	maxFramesPerRoundTrip = 48
	// earlySend lets one wakeup serve the links that are almost due.
	earlySend = 500 * time.Microsecond
	// fullAckPeriod is the number of frames from one full acknowledgement to the next.
	fullAckPeriod = 8
	// ackWaitDivisor of a round trip is how long an acknowledgement waits for a frame to travel in.
	ackWaitDivisor = 4
	// advertPeriod and clockPeriod are the times between adverts and clock samples on a busy link.
	advertPeriod = 3 * time.Second
	clockPeriod  = 4 * time.Second
	// A peer that was silent for clockSilence gets a clock sample at once, since its clocks may have stopped.
	// A shorter pause leaves its execution inside the window.
	clockSilence = 1500 * time.Millisecond

	// suspicionAssurance is -ln of the probability that loss alone makes a peer suspected. A wrong
	// suspicion costs only traffic.
	suspicionAssurance = 7
	// minSuspicionTime covers a peer's garbage collection or a slow system call.
	minSuspicionTime = 150 * time.Millisecond
	// A silent peer is probed every silence/probeBackoffDivisor, and at least every maxProbeInterval.
	probeBackoffDivisor = 6
	maxProbeInterval    = 600 * time.Millisecond
	// backoffFades mean fades pass before repeats back off. A level waits for the longest of several fades.
	backoffFades = 3
	// idleProbeInterval takes the place of maxProbeInterval when no decision waits for the peer.
	idleProbeInterval = 3 * time.Second
	// wiredProbeSpacing is that of a link between two wired relays, which crosses no tower.
	wiredProbeSpacing = 20 * time.Millisecond
	// probeLifetime is how long one request to probe a peer lasts.
	probeLifetime = 4 * time.Second
	// silentTurnBytes is five handshakes with their headers.
	silentTurnBytes = 550
	// initiationInterval is the time between handshakes with a silent peer that may have restarted.
	initiationInterval = time.Second
	// A link that uses SourceRouted tries SourceFleet with one frame, which may be lost, at intervals that double within these limits.
	minSourceTrialInterval, maxSourceTrialInterval = time.Second, time.Minute

	// A path is down once it has been unconfirmed for minPathDownTime, and for pathDownFades mean fades up to outageTime.
	// Until then frames go on two paths, so a late verdict costs bytes and not time.
	minPathDownTime, pathDownFades = 500 * time.Millisecond, 5
	// An unconfirmed path is probed every minPathProbeSpacing. Once it is down, that grows to silence/pathBackoffDivisor, up to
	// busyPathProbeSpacing for the primary path of a link with decisions, and otherwise up to backupKeepalive.
	minPathProbeSpacing, busyPathProbeSpacing, pathBackoffDivisor = 400 * time.Millisecond, 2 * time.Second, 4
	// searchSpacingRatio times Role.ProbeSpacing keeps the search for a working path to about a tenth of a relay's capacity.
	searchSpacingRatio = 4
	// Suspicion waits for an answer on a slower path for at most maxFailoverWait. It admits a guaranteed decision that
	// would otherwise be refused after 0.9 s.
	maxFailoverWait = 300 * time.Millisecond
	// A new path counts as untested for outageTime and firstTestRoundTrips, which allows for two lost probes.
	firstTestRoundTrips = 8
	// backupKeepalive is below the 30 s after which common NATs forget a path. One keepalive in each backupProofInterval
	// asks for an answer. Together they take about 6.5 MB a month.
	backupKeepalive, backupProofInterval = 25 * time.Second, 100 * time.Second
	// backupSilence spans three keepalives of a peer's backup link. After it, this station tests that link.
	backupSilence = 80 * time.Second
	// minCopySilence is about the timeout of a cellular link. On a faster one, a busy host would cause copies on a metered backup link.
	minCopySilence = 80 * time.Millisecond
	// maxCopyBacklog is the longest queue that copies may build on another path. It is scheduler's assumed queue of a link.
	maxCopyBacklog = 50 * time.Millisecond

	// A link of a burst sends minLinkBurstFrames probes on average, so that two are answered under loss, and at most
	// maxLinkBurstFrames, which one acknowledgement covers. The answers are due burstTimeout after two round trips.
	minLinkBurstFrames, maxLinkBurstFrames = 6, 32
	burstTimeout                           = time.Second
	// A link shows the rise of the delay if it has samples that are minBurstSpan of the burst apart, up to burstTail after its end.
	minBurstSpan, burstTail = 0.5, 60 * time.Millisecond

	// A modem stays awake for at least minModemIdleTime. A wake-up below minWakeupTime counts as jitter, and one
	// above maxWakeupTime as an outage.
	minModemIdleTime             = 2 * time.Second
	minWakeupTime, maxWakeupTime = 200 * time.Millisecond, 6 * time.Second

	// outageTime separates fades, which shape the estimates, from outages, which must not. Where long fades recur,
	// silences up to maxFadeTime count too. They are rare, so their estimate has longFadeHalfLife.
	outageTime       = 2500 * time.Millisecond
	maxFadeTime      = 30 * time.Second
	longFadeHalfLife = time.Minute
	// Such silences recur once minRecurringSilences have ended without a restart, counted with recurrenceHalfLife.
	minRecurringSilences = 2.5
	recurrenceHalfLife   = 5 * time.Minute
	// The silence of a wired relay's whole tower is an outage after minTowerOutageTime, since the relay's own link has no fades.
	minTowerOutageTime = 500 * time.Millisecond
	// coldLoss is assumed until minLossSamples frames have a known fate. Assuming a bad link costs a
	// few copies; assuming a good one costs deadlines.
	coldLoss       = 0.1
	minLossSamples = 16
	// rareLoss is the loss below which a timeout is taken for a queue.
	rareLoss = 0.05
	// lossMemory is the number of frames that a link's own loss covers.
	lossMemory = 1024
	// The station's estimate has a half-life of halfLifeFades mean fades, within these limits.
	minLossHalfLife, maxLossHalfLife = time.Second, 8 * time.Second
	halfLifeFades                    = 20
	// However old, it keeps the frames of keptLossCount losses, within these limits.
	keptLossCount                = 24
	minKeptFrames, maxKeptFrames = 256, 1024
	// It is zero once it holds fewer than minLostCount losses.
	minLostCount = 0.5
	// lossEndAssurance is -ln of the probability that loss which goes on is taken to have ended.
	lossEndAssurance = 12
	// lossDoubtAssurance is the same for starting to probe for that end. It adds about a fifth to the keepalives of lossy links.
	lossDoubtAssurance = 1.5
	// minFadeEvidence is the gain in log-likelihood at which fades are preferred to independent loss.
	minFadeEvidence = 5
	// quietUtilization is the utilization below which a round trip is free of the station's own queues.
	quietUtilization = 0.5
	// measurementDelaySamples is the least number of probes of a measurement that are sent alone.
	measurementDelaySamples = 5
	// sentFrameCount frames are remembered for round trips and fates.
	sentFrameCount = 128
)
