package linkstate

import "time"

const (
	// keepaliveInterval is well below the 30 s after which common NATs and firewalls forget a path.
	// Where keepalives would take more than keepaliveShare of a relay, it grows up to maxKeepaliveInterval.
	keepaliveInterval    = 8 * time.Second
	maxKeepaliveInterval = 25 * time.Second
	keepaliveShare       = 0.03
	keepaliveBytes       = 100
	// A wired cell is idle below minBusyRouteRate decisions a second over routeRateWindow. Its links then have the longest keepalive,
	// since the monthly traffic counts more than fresh measurements and a quick takeover.
	minBusyRouteRate = 0.05
	routeRateWindow  = time.Minute
	// Below maxIdleLoss, the link to its secondary cell node has an answered keepalive only in each secondaryKeepaliveInterval.
	maxIdleLoss                = 0.03
	secondaryKeepaliveInterval = 5 * time.Minute
	// A link may shorten it to minKeepaliveInterval, within that share, to keep a modem awake.
	minKeepaliveInterval = time.Second
	// For probingTime after a new slow link, a relay uses all of keepaliveShare, with at least
	// minProbeInterval between two probes of a link.
	probingTime      = 30 * time.Second
	minProbeInterval = 250 * time.Millisecond
	// maxWarmPeers other relays keep a session with a relay while it is idle.
	maxWarmPeers = 128
	// Cell nodes share their processes' sessions, and need idle links only for the adverts of the maxWiredPeers nearest.
	maxWiredPeers = 24
	// startShare of a relay carries the first handshakes and measurements, and handshakeBytes is one
	// handshake in one direction.
	startShare     = 0.3
	handshakeBytes = 250
	// A relay contacts the members that have not contacted it memberContactDelay after two start windows. Behind a NAT it
	// hears none before that, and they would replace it.
	memberContactDelay = 1500 * time.Millisecond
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
	// A secondary cell node probes the primary one after standbyKeepaliveInterval, which is a third of the time to notice its
	// loss. A cell node probes a wired relay that is lost, or its own secondary node, after wiredKeepaliveInterval.
	standbyKeepaliveInterval, wiredKeepaliveInterval = 100 * time.Millisecond, time.Second
	// A field station takes a relay for lost once other stations have answered for lossConfirmationTime without it. After
	// an outage of the tower nearly all links return within that time. It probes witnessCount stations for those answers.
	lossConfirmationTime = 2 * time.Second
	witnessCount         = 2
	// A cell node resigns above maxImpairment, which one pause does not reach, and impairmentRatio times that of its secondary one. It stays
	// so for resignationTime, since a process without load may not show its starvation.
	maxImpairment, impairmentRatio = 0.3, 4
	resignationTime                = 20 * time.Second
	// A wired relay's link is slow if it adds minSlowRelayDelay to a round trip, most of a usual level. After fullImpairmentTime its impairment is 1.
	minSlowRelayDelay, fullImpairmentTime = 100 * time.Millisecond, 4 * time.Second
	// A wired relay counts as returned only if it was heard within returnSilence.
	returnSilence = time.Second
	// A busy relay has ownLossSamples well within inheritedLossLifetime, and an idle one then has enough to replace a guess.
	inheritedLossLifetime = 20 * time.Second
	// darkMemberCount members that are lost together show a dark tower.
	darkMemberCount = 3
	// minFirstSamples round trips end the first measurement on slow links.
	minFirstSamples = 24

	// monitorPeriod is the time between a relay's summaries, and firstMonitorPeriod before it has measured.
	monitorPeriod      = 250 * time.Millisecond
	firstMonitorPeriod = 100 * time.Millisecond
	// A wired relay has a hundred cells with no decision, which take quietMonitorPeriod until they get one or a link changes.
	quietMonitorPeriod = time.Second
	// advertLifetime is how long another relay's measurements count, and queueingLifetime its queue.
	advertLifetime   = time.Minute
	queueingLifetime = 4 * time.Second
	// An estimate is announced once it has changed by announceRatio, and by more than its step.
	announceRatio = 1.15
	lossStep      = 0.02
	loadStep      = 0.06
	// Busy links carry a new slowdown once it has changed by slowdownStep of itself.
	slowdownStep = 0.08
	// capacityGain is the weight of the newest capacity estimate, whose sawtooth a plan should not follow.
	capacityGain = 0.25
	// Fades above minLongFade look like outages. They count as recurring if longFadeRelayCount relays see them, which is
	// more than share the outage of one tower.
	minLongFade        = 600 * time.Millisecond
	longFadeRelayCount = 4
	// ownLossSamples frames make a relay's own estimate of loss better than its neighbours'.
	ownLossSamples = 1000

	// A round trip has met a queue if it exceeds the usual one by minQueueDelay and the time of queueFrameCount frames.
	minQueueDelay   = 25 * time.Millisecond
	queueFrameCount = 4
	// It is an outlier outlierDeviations standard deviations further on, which normal jitter reaches once in 30,000 times.
	outlierDeviations = 4
	// A link is slow once its round trips have been outliers for minSlowTime, and for as long as the excess of the first.
	minSlowTime = time.Second
	// delayMemory is the number of round trips that a link's statistics cover.
	delayMemory = 64
	// The mean delay of the hosts covers hostDelayWindow. On idle links it rises as if that held minHostDelayRiseCount
	// round trips, so that one stall is not announced.
	hostDelayWindow, minHostDelayRiseCount = time.Second, 8
	// What a round trip has beyond maxHostDelayRatio times that mean and minQueueDelay is a stall.
	maxHostDelayRatio = 2
	// A mean above maxUsualHostDelay shows a busy host.
	maxUsualHostDelay = 5 * time.Millisecond
	// busyHostMemory is how long a busy host may explain the measured delays, which have outlasted its load by 12 s.
	busyHostMemory = 20 * time.Second
	// A link's history holds historyLength samples, and counts from minHistorySamples on.
	historyLength, minHistorySamples = 32, 5
	// Jitter alone puts about a fifth of the samples into the lowest third of their range, so staleSampleCount in a row
	// mean that the range is outdated.
	staleSampleCount = 10
	// The jitter of a usual link is usualJitterDeviations standard deviations of its class, and above jitterDeviations it is an anomaly.
	usualJitterDeviations, jitterDeviations = 1.6, 3
	// A round trip has two one-way delays, and sparse frames are overtaken by only a part of the range of one. So jitter
	// explains an excess of up to reorderRatio times that. Plans allow at most peakRatio times the highest excess of the last
	// recentSampleCount round trips, which a busy link understates since it acknowledges its fastest frames.
	reorderRatio, peakRatio, recentSampleCount = 5, 1.5, 8
	// A sample above highPeakRatio of a swing's peak renews it, and one below lowPeakRatio is a trough. The fall goes on while
	// each sample is lower by minFallRatio of the peak.
	highPeakRatio, lowPeakRatio, minFallRatio = 0.75, 0.55, 0.1
	// The peak counts for fallLifetimeRatio times its fall, or returnLifetimeRatio times its last absence. A sine is below highPeakRatio
	// for about three times as long as it takes to fall from there.
	fallLifetimeRatio, returnLifetimeRatio = 6, 3
	maxSwingLifetime                       = 2 * time.Minute
	// Round trips that differ by maxSwingChange of the peak, in the mean of changeMemory, are jitter. One counts with at
	// most maxCountedChange.
	maxSwingChange, maxCountedChange, changeMemory = 0.1, 0.4, 16
	// A peak that no longer counts and returns after maxReturnTime is another fault.
	maxReturnTime = 40 * time.Second
	// A constant delay that stands for jitter covers coveredDeviations standard deviations of a crossing.
	coveredDeviations = 1.5
	// An advert lists the paths to maxListedPaths towers, and has one entry for all others.
	maxListedPaths = 4
	// A cell's loss is an anomaly above lossAnomalyRatio times the pooled one plus minLossAnomaly. One short outage
	// looks like fades, so those must last for minFadeAnomalyTime.
	lossAnomalyRatio, minLossAnomaly = 1.5, 0.01
	minFadeAnomalyTime               = 30 * time.Second
	// After fastSyncCount fast syncs in a row, a slow disk has recovered.
	fastSyncCount = 4
	// An idle station whose disk was last slow repeats a write after slowSyncProbeDelay, and after
	// fastSyncProbeDelay if that write was fast. A disk above maxUsualSync may have been slow since the start.
	slowSyncProbeDelay, fastSyncProbeDelay = 4 * time.Second, 100 * time.Millisecond
	maxUsualSync                           = 10 * time.Millisecond
	// A disk is slow if its syncs take slowSyncRatio times the median of its class, and minSlowSync more.
	slowSyncRatio = 2
	minSlowSync   = 5 * time.Millisecond
	// syncMemory is the number of syncs that their mean covers.
	syncMemory = 16
	// startupSyncCount syncs come before a station is ready, while its host is busy with the start.
	startupSyncCount = 5

	// A relay's slowdown covers slowdownWindow. It is drawn toward 1 as if slowdownPrior samples a second
	// agreed with the model, so that one decision's bad luck changes little.
	slowdownWindow = 5 * time.Second
	slowdownPrior  = 1
	// A change that exceeds the variation of single levels shows within recentSlowdownWindow.
	recentSlowdownWindow = 500 * time.Millisecond
	// slowdownInterval is the time between two samples, each of which runs the model.
	slowdownInterval = 100 * time.Millisecond
)
