package retry

import "time"

// Times to an answer.
const (
	// optionalAnswerTimeout is how long an opening call waits for a station that it can do without. It allows three queries.
	optionalAnswerTimeout = time.Second
	// requiredAnswerTimeout is how long an opening call waits before it refuses. It leaves half of feed.CallLifetime.
	requiredAnswerTimeout = 3 * time.Second
	// resultLifetime is how long a finished check waits for its opening call to be repeated.
	resultLifetime = 3 * time.Second
	// minQueryInterval exceeds the usual round trip between two radio links. The backoff ends at maxQueryInterval.
	minQueryInterval = 300 * time.Millisecond
	maxQueryInterval = 5 * time.Second
	// watchInterval is the time between the queries of a cleared retry. They replace evidence that was sent and lost.
	watchInterval = time.Second
	// diskPollInterval is the time between the repeats of a step that waits for a read or a write, and diskTimeout
	// ends those for one query.
	diskPollInterval = 2 * time.Millisecond
	diskTimeout      = time.Second
)

// Limits of messages and memory.
const (
	// partBytes keeps a part of an answer in one small datagram.
	partBytes = 400
	// maxSelectorTags and maxSelectorIDs keep a query with the largest group under 900 bytes.
	maxSelectorTags = 32
	maxSelectorIDs  = 16
	// maxAttempts of one action are compared. An action with more has no further retry.
	maxAttempts = 1024
	// maxDrafts opening calls wait at once, and maxWatches queries of other stations are kept.
	maxDrafts  = 256
	maxWatches = 1024
)
