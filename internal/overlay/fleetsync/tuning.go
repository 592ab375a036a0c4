package fleetsync

import "time"

// Sizes.
const (
	// maxUpdateBytes is three times the compressed file of the largest fleet.
	maxUpdateBytes = 16 << 20
	// maxExpandedBytes bounds the sum of the texts that the patches of one update give, and so the work before its signature is
	// checked, at about 1 s. It covers 40 revisions of 20,000 stations.
	maxExpandedBytes = 128 << 20
	// A snapshot keeps its last maxSteps steps, but no older one once they have maxHistoryBytes, which is about the
	// complete update of 20,000 stations.
	maxSteps        = 256
	maxHistoryBytes = 1 << 20
	// stationPageBytes take 40 ms of a 200 kbit/s link, and hold the addition of about ten stations.
	stationPageBytes = 1024
	// wiredPageBytes apply between two nodes with no tower.
	wiredPageBytes = 15_000
	// smallUpdateBytes is the expected length of a first page, which paces it: a signature and a few changed rows.
	// An announcement carries an update of up to that length.
	smallUpdateBytes = 200
	// maxTransfers from nodes that are no source are enough to get past a faulty one. More would only repeat the first page.
	maxTransfers = 3
	// sourceCount nodes stand in for the sources of a node that has none by its role.
	sourceCount = 2
	// spareServerCount nodes, spread over the fleet, can serve a station whose revision changes its sources and the centres too.
	spareServerCount = 16
	// minWitnessCount lets a fleet start without two of its witnesses.
	minWitnessCount = 5
	// maxContactsPerScan keeps the requests of a centre, which hears every station, to a sixth of its endpoint's limit.
	maxContactsPerScan = 1024
)

// Times.
const (
	// pollInterval bounds the time for which a lost announcement delays a revision. The polls cost about 3 MB a month.
	pollInterval = 10 * time.Minute
	// pollTimeout allows a handshake and three transmissions.
	pollTimeout = 5 * time.Second
	// While no source answers, a poll follows the previous one after 1/backoffDivisor of that silence.
	backoffDivisor = 8
	// startTimeout is how long a node that has started waits for further sources, once one has answered.
	startTimeout = 2 * time.Second
	// minStartPollInterval is the least time between two polls of a node that is catching up.
	minStartPollInterval = 500 * time.Millisecond
	// A scan in each contactScanInterval asks the peers that were heard within contactLifetime, which exceeds the keepalives' interval.
	contactScanInterval, contactLifetime, contactTimeout = 2 * time.Second, 30 * time.Second, 10 * time.Second
	// A station asks wired relays only wiredContactDelay after a revision. By then those that have it have asked the station.
	wiredContactDelay = 5 * time.Second
	// retryInterval exceeds a round trip with a handshake, and pageRetryInterval the wait of a page for a field relay's budget.
	retryInterval, pageRetryInterval = time.Second, 3 * time.Second
	// A transfer ends after maxPageTimeouts in a row. Each lets another transfer go first.
	pageTimeout     = 15 * time.Second
	maxPageTimeouts = 4
	// Each refused update of a peer delays the next fetch from it by refusalDelay more, up to maxRefusalDelay.
	refusalDelay, maxRefusalDelay = 5 * time.Second, time.Minute
	// A relay repeats its announcement to a silent member for announcementTimeout, so that a dark one learns of it on its return.
	announcementTimeout = 24 * time.Hour
	// A secondary relay announces after secondaryDelay, when most members have the revision and fetch nothing twice.
	secondaryDelay, secondaryTimeout = 20 * time.Second, time.Minute
)
