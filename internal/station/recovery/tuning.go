package recovery

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

// Lifetimes.
const (
	// alarmLifetime is how long a split, missed or failed alarm stays open. No later message can end
	// its cause, and a day spans every shift of the operators.
	alarmLifetime = 24 * time.Hour
	// minAlarmLifetime applies after a restart, since the record does not say when the alarm was raised.
	minAlarmLifetime = time.Hour
	// inspectTimeout is the time after the last Inspect for which missing reports are requested.
	inspectTimeout = 30 * time.Second
)

// Rounds of requests for one decision.
const (
	// roundDelay is the shortest time between rounds: one exchange and one retry.
	roundDelay = 1500 * time.Millisecond
	// maxRoundDelay limits the backoff while the members that answer lack what is needed.
	maxRoundDelay = 5 * time.Minute
	// initiatorTime is how long members ask only the initiator, which sums their reports. It spans
	// three rounds: one to report, one to fetch the sum, and one for loss.
	initiatorTime = 6 * time.Second
	// targetCount members are asked in a round, whatever the size of the group.
	targetCount = 3
	// centreRoundDelay of rounds precede the first one with a centre, so that short outages cause the centres no load.
	centreRoundDelay = 10 * time.Second
	// ownReportTimeout limits the wait for a centre that answers other requests, which a catch-up can have queued for as long.
	ownReportTimeout = 30 * time.Second
	// exchangeTimeout ends the requests for a decision that is not unconfirmed.
	exchangeTimeout = 24 * time.Hour
)

// Requests.
const (
	// pageBytes keeps a page of IDs in one small datagram.
	pageBytes = 400
	// pollJitter spreads the requests of the members that were told to ask again at the same time.
	pollJitter = 60 * time.Millisecond
	// minRetryDelay exceeds the round trip between two radio links through their relays.
	minRetryDelay = 500 * time.Millisecond
	// maxPageRetryDelay limits the backoff while the lookups have no room for the IDs of a page.
	maxPageRetryDelay = 30 * time.Second
	// liveRequestTimeout spans the time between two calls of AskLiveResults and one round trip on slow links.
	liveRequestTimeout = 3 * time.Second
	// urgentRequestTime is how long a lookup passes the background requests, for a member whose open record waits for it.
	urgentRequestTime = 30 * time.Second
	// promotionInterval keeps the lookups of clients under half of the budget of a 256 kbit/s link.
	promotionInterval = 100 * time.Millisecond
	// specAnswerBytes is charged for a request that will be answered with a spec, which paces those answers.
	specAnswerBytes = 100
)

// Searches for decisions that the disk lacks.
const (
	// clientLookupTimeout is the lifetime of a lookup, and of its result, after the last Get.
	clientLookupTimeout = time.Minute
	// widenDelay is the time that a source has to answer before further stations are asked.
	widenDelay = 2 * time.Second
	// maxNeighbors stations usually include a member. A search of the fleet asks as many at once.
	maxNeighbors = 8
	// catchUpWindow selects the decisions to recover unasked: those with a deadline at most this long
	// before the loss. They are the ones that a controller may still wait for.
	catchUpWindow = decision.CatchUpWindow
	// catchUpTimeout ends the listing from a silent station.
	catchUpTimeout = 10 * time.Minute
	// firstListCount neighbors are asked first. Every first boot is a catch-up that finds nothing, so
	// more are asked only if one lists a decision or stays silent for neighborTimeout.
	firstListCount  = 2
	neighborTimeout = 3 * time.Second
	// The listing delays readiness by at most emptyBlockTimeout, or blockTimeout once it has found a decision.
	emptyBlockTimeout = time.Second
	blockTimeout      = 3 * time.Second
)

// Reads of the archive.
const (
	// maxScannedRecords keeps one scan from delaying the reads behind it.
	maxScannedRecords = 256
	reloadInterval    = 100 * time.Millisecond
	// maxReloadDelay limits the backoff of an evicted entry whose members stay silent.
	maxReloadDelay = time.Hour
)

// Limits of memory.
const (
	// maxEvictedAlarms is over twice a station's decisions in a day at the fleet's mean rate. Their records stay in the log.
	maxEvictedAlarms = 20_000
	// Clients and peers have separate limits, so that neither can exclude the other.
	maxClientLookups = 256
	maxPeerLookups   = 1024
	// maxLookupSources lets a search pass two dark towers, and ends it if this station is the dark one.
	maxLookupSources = 128
	maxListCursors   = 4 * maxNeighbors
	// maxHeldMessages covers 256 packets of requests that wait for a read.
	maxHeldMessages = 4096
	// From maxCentreRequests outstanding requests on, a silent centre gets no further one.
	maxCentreRequests = 2 * lifecycle.MaxEntries
)
