package dissemination

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/link/wire"
)

const (
	// maxRelayedDecisions and maxMembers bound memory. Admission refuses far below them.
	maxRelayedDecisions = 1 << 16
	maxMembers          = 1 << 16
	// placeholderLifetime is how long a channel waits for the offer of its decision.
	placeholderLifetime = 20 * time.Second
	// maxEarlyChannels bounds the channels that wait for an offer: two openings from each relay.
	maxEarlyChannels = 2 * (wire.MaxRelays + 1)
	// lingerTime is how long a relay that has finished still answers one that changes its coverage, and
	// finishTimeout how long it then repeats a last value.
	lingerTime, finishTimeout = 2 * time.Second, 10 * time.Second
	// maxCreationLead rejects a decision from a clock so far ahead that it would hold memory for long.
	maxCreationLead = time.Minute
	// confirmationTime is how long after the deadline a relay gathers results.
	// It gives up after firstResultTime if it knows of no GO by then.
	confirmationTime = 15 * time.Second
	firstResultTime  = 5 * time.Second

	// A value gets copies until timeouts are expected to cost only the decision's spare time, or
	// minSpareShare of its time. A level is taken to need fixedTimeMargin times its fixed time.
	minSpareShare   = 0.06
	fixedTimeMargin = 1.4
	// edgesPerMember is about the number of values that one level needs for each member.
	edgesPerMember = 3
	// urgentMessageAssurance is for the messages of a decision with no time to spare, on top of the
	// logarithm of their number. Messages are long, so each copy costs more than that of a level.
	urgentMessageAssurance = -1
	// At a low loss an invitation gets a second copy unless one gives invitationAssurance more, since its repeat may come out of vote_time.
	invitationAssurance = 3
	// relaxedAssurance is for values that no level waits for, and relaxedInterval their least interval.
	relaxedAssurance = 3
	relaxedInterval  = 100 * time.Millisecond

	// A relay reports the time of a level as at most maxTimedLevelRatio of its plan, with its moving average over timedLevelCount levels.
	timedLevelCount    = 4
	maxTimedLevelRatio = 6

	// partialReportDelay is how long a relay waits for all votes or results before it reports some.
	partialReportDelay = time.Second
	// The time between two such reports doubles from minPartialInterval to maxPartialInterval.
	minPartialInterval, maxPartialInterval = 500 * time.Millisecond, 4 * time.Second
	// Up to maxHelperCount helpers make successive attempts of attemptLevels level times: about a handshake, an
	// invitation and a report. Several at once are safe, but cost traffic.
	maxHelperCount    = 3
	attemptLevels     = 2
	minAttemptTimeout = 400 * time.Millisecond
	// silenceAttempts attempt timeouts after its first report was due, a relay counts as lost although its link works.
	silenceAttempts = 2
	// reviewInterval is the time between looks at a failover that waits, and between two coverages on a link.
	reviewInterval = 200 * time.Millisecond
	// A station that hears nobody and suspects isolationLinkCount peers has lost its own link. Nearly all
	// links return within recoveryTime of the first, which is three of their probes.
	isolationLinkCount = 3
	recoveryTime       = 2 * time.Second
	// An initiator that has no answer, and has heard nobody for isolationSilence, names the other members as unreachable.
	// That is most of the shortest wait for the answer.
	isolationSilence = 700 * time.Millisecond
	// alternatePeerInterval is half of a probe's lifetime, so an isolated station tests two further links at once.
	alternatePeerInterval = 2 * time.Second
	// A station of a wired tower contacts one new station in handshakeInterval for want of a relay, in bursts of up to handshakeBurst.
	handshakeInterval = time.Second
	handshakeBurst    = 3
	// fieldTakeoverTime is how long the field relays need to replace a tower's wired relays. An initiator becomes a relay only
	// if they have not, or if commit_at is that far off.
	fieldTakeoverTime = 6 * time.Second
	// drainAnnouncementTime is how long a tower needs to follow a cell node that resigns for a drain.
	drainAnnouncementTime = 3 * time.Second
	// An offer is late after lateOfferLevels level times. It then waits until its link has fewer than
	// lateOfferBacklog bytes of messages, and its invitations get lateAssurance.
	lateOfferLevels  = 6
	lateOfferBacklog = 1200
	lateAssurance    = 1
	// areaProbeCount members of a lost relay are probed, to tell its death from that of its tower.
	areaProbeCount = 2
	// overdueLevels level times without a new level make a relay probe the stations that it waits for.
	overdueLevels = 1.5
	// stallLevels level times without a new level make a relay that depends on forwarding send its whole state.
	stallLevels = 2.5
	// A member that waits for that long probes its relay, at most once in minWatchInterval. It starts watchLead before
	// commit_at, which leaves the time to resume a decision that all its relays have lost.
	minWatchInterval = 500 * time.Millisecond
	watchLead        = time.Second

	// callerInterval is the longest that an offer or its answer waits for a frame, while a caller needs it.
	callerInterval = 80 * time.Millisecond
)
