package timing

import "time"

// Comparisons.
const (
	// exchangeTime spans a round trip and a retry on a radio link. A quicker reply counts as precise.
	exchangeTime = time.Second
	// maxLinkDelay bounds what a slow link adds to that. It covers a round trip of 2.5 s to the relay.
	maxLinkDelay = 4 * time.Second
	// minPollInterval and maxPollInterval bound the time from an inconclusive reply to the next call.
	minPollInterval, maxPollInterval = 250 * time.Millisecond, 30 * time.Second
	// initialPeerCount members of a decision are asked at first, and as many more whenever the time since then
	// has doubled from widenInterval. Two make it unlikely that one silent member uses up the window.
	initialPeerCount = 2
	widenInterval    = 500 * time.Millisecond
	// routineSlowdown stretches that schedule for a routine check, whose further calls would mostly add to an overload.
	routineSlowdown = 8
	// urgentTime is how long after a doubt, or before the execution of a rebooted member, calls are critical.
	urgentTime = 2 * time.Second
	// urgentCallTimeout and directCallTimeout end the calls that are critical, or that need a handshake.
	urgentCallTimeout, directCallTimeout = 4 * time.Second, 3 * time.Second
	// retryInterval exceeds the usual round trip between two radio links through their relays.
	retryInterval = 600 * time.Millisecond
	// pauseSignLifetime is how long further evidence counts as part of the same pause.
	pauseSignLifetime = 10 * time.Second
	// runTolerance is the largest difference between the clocks of one run. It exceeds the drift of one driftInterval.
	runTolerance = 20 * time.Millisecond
	// maxRunCount runs of at most 32 bytes fit in an RPC body.
	maxRunCount = 120
	// referencesPerTower keeps a large tower from filling the list of other towers' stations.
	referencesPerTower = 8
)

type probeTime struct{ lead, freshLead time.Duration }

// probeSchedule has the times before an execution at which a station probes its relay, unless that has answered since
// freshLead. The first leaves time to prove a pause of 3 s. The last repeats the second on a link that has become idle.
var probeSchedule = [...]probeTime{
	{2050 * time.Millisecond, 2550 * time.Millisecond},
	{exchangeTime, 2 * exchangeTime},
	{750 * time.Millisecond, exchangeTime},
}

// Executions.
const (
	// probeTimerSlack and verificationTimerSlack let the timers before and after an execution share the wake-ups of datagrams,
	// which saves a fifth of a busy member's. The first is below the margin of 50 ms in probeSchedule.
	probeTimerSlack, verificationTimerSlack = 40 * time.Millisecond, 100 * time.Millisecond
	// lastCheckLead is when a member whose probes cannot rule out a pause asks another member.
	lastCheckLead = exchangeTime / 2
	// maxUnprobedLevelTime is the longest time from level K to the sync of level K+1 after which an early execution waits for no
	// probe, and so the span in which a pause can start unnoticed. It exceeds nearly all such times in a storm.
	maxUnprobedLevelTime = exchangeTime / 2
	// restartWindowReserve is the end of the window, in which a restarted member no longer waits for a reply.
	restartWindowReserve = 500 * time.Millisecond
	// remoteResultTimeout is how long a member waits for a remote result before it asks. It covers the window and a failover.
	remoteResultTimeout = 4 * time.Second
	// contradictionTimeout is how long a reply that contradicts the timers, and proves nothing, waits for a better one.
	contradictionTimeout = 20 * time.Second
	// slowReplyTimeout is the same for a reply that was only too slow. It spans the backlog after an outage.
	slowReplyTimeout = time.Minute
	// verificationTimeout is how long a member asks if nobody replies.
	verificationTimeout = 24 * time.Hour
	// retentionTime is how long timers are kept for other members' comparisons, and maxTimersCount bounds their memory.
	retentionTime  = time.Hour
	maxTimersCount = 1 << 15
)

// Reboots and disk losses.
const (
	// estimateTimeout is how long a rebooted member waits for a reply if its wall clock shows the window to be over.
	estimateTimeout = 3 * time.Second
	// maxBootSpread is how much earlier one station of a tower may start than another, after they lost power together.
	maxBootSpread = 5 * time.Minute
	// remoteClockTimeout is the time from the start for which a replaced disk delays readiness.
	remoteClockTimeout = 4 * time.Second
	// maxHeldInvitations bounds memory. Staying out of a further decision equals a cut link.
	maxHeldInvitations = 1024
)

// Drift.
const (
	driftInterval = 30 * time.Second
	// maxDriftDivisor allows 500 ppm, the most that NTP corrects. It applies while a claim will still check the timers.
	maxDriftDivisor = 2000
	// claimedDriftDivisor allows 100 ppm, so that a wrong wall clock costs at most 0.36 s an hour.
	claimedDriftDivisor = 10_000
	// minWallStep is the least change of the wall clock, beyond drift, that counts as a step.
	minWallStep = 100 * time.Millisecond
	// wallStepPeriod is the time over which a slew adds up to a step.
	wallStepPeriod = 5 * time.Minute
)
