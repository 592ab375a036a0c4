package network

import "time"

const (
	// keepaliveInterval is well below the 30 s after which common NATs and firewalls forget a path.
	// Where keepalives would take more than keepaliveShare of a relay, it grows up to maxKeepaliveInterval.
	keepaliveInterval    = 8 * time.Second
	maxKeepaliveInterval = 25 * time.Second
	keepaliveShare       = 0.03
	keepaliveBytes       = 100
	// maxWarmPeers other relays keep a session with a relay while it is idle.
	maxWarmPeers = 128
	// startShare of a relay carries the first handshakes and measurements, and handshakeBytes is one
	// handshake in one direction.
	startShare     = 0.3
	handshakeBytes = 250
	// wiredProbeSpacing is for a wired relay or a centre, whose own link says nothing of its peers' towers.
	wiredProbeSpacing = 200 * time.Millisecond
	// A relay sends memberProbeCount probes to each member, and peerProbeCount to each of its
	// measuredPeerCount nearest relays.
	memberProbeCount  = 20
	peerProbeCount    = 6
	measuredPeerCount = 4
	// The first measurement ends after measurementTimeout, startWindowCount start windows and
	// measurementRoundTrips round trips, on slow or failed links. A member waits announceTimeout longer for its result.
	measurementTimeout    = 8 * time.Second
	startWindowCount      = 4
	measurementRoundTrips = 8
	announceTimeout       = 4 * time.Second
	// enoughDelaySamples round trips end the first measurement on slow links.
	enoughDelaySamples = 24

	// surveyPeriod is the time between a relay's summaries, and firstSurveyPeriod before it has measured.
	surveyPeriod      = 250 * time.Millisecond
	firstSurveyPeriod = 100 * time.Millisecond
	// loadStep is the rise of a relay's load that its next frames announce.
	loadStep = 0.06
	// lossStep is the factor by which the loss or the length of fades must rise for a relay to tell its members at once.
	lossStep = 1.15
	// advertLifetime is how long another relay's measurements count, and loadLifetime its load.
	advertLifetime = time.Minute
	loadLifetime   = 2 * time.Second
	// ownLossSamples frames make a relay's own estimate of loss better than its neighbours' mean.
	ownLossSamples = 3000
	// Links count as lossy if minQuietLoss of the frames sent while queues were short were lost, at least
	// minQuietLosses in all, and one of the last maxSinceLoss frames.
	minQuietLoss   = 0.008
	minQuietLosses = 2.5
	maxSinceLoss   = 600
	// A relay's slowdown covers slowdownWindow, and counts a level as at most maxLevelSlowdown of its plan. It is
	// drawn toward 1 as if slowdownPrior decisions ran as planned, so that a single one's bad luck changes little.
	slowdownWindow   = 4 * time.Second
	maxLevelSlowdown = 6
	slowdownPrior    = 3
	// syncMemory is the number of syncs that their mean covers.
	syncMemory = 16
	// startupSyncCount syncs come before a station is ready, while its host is busy with the start.
	startupSyncCount = 5

	// controlShare of a relay carries other stations' control messages, in bursts of up to controlBurst.
	controlShare = 0.1
	controlBurst = 2 * time.Second
	// They get spareControlShare more while the relay's stretch is at most maxSpareStretch. Its levels then
	// have four times their reserved rate, and guaranteed decisions hold at most a quarter of it.
	spareControlShare = 0.4
	spareControlBurst = 250 * time.Millisecond
	maxSpareStretch   = 0.25
	// minPacedControlShare of a station's budget goes to its requests even while its answers exceed the rest.
	minPacedControlShare = 1.0 / 3
	// The members' budgets add up to the relay's for each controlOverbookingRate bytes per second that it
	// has, up to maxControlOverbooking times.
	controlOverbookingRate = 20_000
	maxControlOverbooking  = 6
	// A control message waits controlDelay for a frame to travel in, and is dropped after controlLifetime.
	controlDelay    = 20 * time.Millisecond
	controlLifetime = 3 * time.Second
	controlInterval = 100 * time.Millisecond
	// maxControlBacklog bounds the messages that wait on one link.
	maxControlBacklog = 16 << 10
	// An opening call waits minAnswerTime for the route, or on slow links for answerHopCount hops of a full
	// datagram: to the initiator's relay, to the others, back, and half a hop for the waits.
	minAnswerTime       = 900 * time.Millisecond
	answerHopCount      = 4.5
	answerDatagramBytes = 576
	// Each of the 8 crossings is allowed answerDeviations of its jitter, which is 4 deviations of their sum.
	answerDeviations = 1.4
	// The first measurement meets the queue of the handshakes. That is taken to be startQueueBytes at the
	// tower, and any jitter above maxJitterRatio of a link's delay.
	startQueueBytes = 6 * handshakeBytes
	maxJitterRatio  = 3
	// quietJitterMemory is how long a higher jitter must last before it lengthens that wait.
	quietJitterMemory = 30 * time.Minute
	// pressureCacheTime keeps the loop over a relay's links off the path of each frame.
	pressureCacheTime = 50 * time.Millisecond
	// peerShareWindow is the time over which a relay counts the decisions that it shares with each other relay.
	peerShareWindow = 5 * time.Second
)
