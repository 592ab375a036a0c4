package recovery

import (
	"errors"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// The Reconciler makes all of the engine's reads of the archive, and waits for none. A call that needs
// one queues it and returns decision.ErrPending. The result is kept for the repeated call, until a
// write could change it.

var (
	errReadStalled  = errors.New("the disk is stalled")
	errTooManyReads = errors.New("too many reads are waiting")
)

type queryKind uint8

const (
	queryRecord queryKind = iota
	queryKey
	queryAction
	queryListPage
	queryUnfinished
	queryRecent
	queryFirst
	queryRecordPage
)

// query identifies a read. Its kind fixes the type of the result.
type query struct {
	kind queryKind
	id   decision.ID
	// serial makes a read distinct from every earlier one, so no write has to invalidate it.
	serial uint64
	// text is the other parameters of a scan.
	text string
}

type readJob struct {
	query query
	fetch func(decision.Archive) (any, error)
	// value, err and droppedUntil belong to Read.Run until isDone.
	droppedUntil time.Time
	value        any
	err          error
	isDone       bool
	expireAt     time.Duration
}

// Read is a batch of reads of the archive.
type Read struct{ jobs []*readJob }

// Run performs the reads. It may block, and may run concurrently with any call of the Reconciler but CompleteRead.
func (r *Read) Run(archive decision.Archive) {
	for _, job := range r.jobs {
		job.value, job.err = job.fetch(archive)
		job.droppedUntil = readDroppedUntil(archive)
	}
}

type readQueue struct {
	// jobs holds the jobs whose result is, or will be, current.
	jobs         map[query]*readJob
	queued, done []*readJob
	outstanding  *Read
	isStalled    bool
	// isRetryDue means that a call which returned decision.ErrPending may now succeed.
	isRetryDue              bool
	stallTimer, expiryTimer clock.Timer
	// droppedUntil is the latest repairedArchive.GetDroppedUntil of a result that was used.
	droppedUntil time.Time
}

// loadResult returns the result of fetch, or decision.ErrPending, or a *decision.Error. fetch must not
// refer to the Reconciler.
func loadResult[T any](r *Reconciler, q query, fetch func(decision.Archive) (T, error)) (value T, err error) {
	reads := &r.reads
	switch job := reads.jobs[q]; {
	case r.config.Archive != nil:
		value, err = fetch(r.config.Archive)
		reads.raiseDroppedUntil(readDroppedUntil(r.config.Archive))
	case job != nil && job.isDone:
		value, err = job.value.(T), job.err
		reads.raiseDroppedUntil(job.droppedUntil)
	case reads.isStalled:
		err = errReadStalled
	case job != nil:
		return value, decision.ErrPending
	case len(reads.queued) >= maxReadJobs:
		err = errTooManyReads
	default:
		job = &readJob{query: q, fetch: func(archive decision.Archive) (any, error) { return fetch(archive) }}
		reads.jobs[q], reads.queued = job, append(reads.queued, job)
		return value, decision.ErrPending
	}
	if err != nil {
		return value, decision.NewRetryError(decision.CodeUnavailable, "the store cannot be read: %v", err)
	}
	return value, nil
}

// loadRecord returns a stored record, which the caller must not modify, or nil.
func (r *Reconciler) loadRecord(id decision.ID) (*decision.Record, error) {
	return loadResult(r, query{kind: queryRecord, id: id}, func(archive decision.Archive) (*decision.Record, error) {
		return fetchRecord(archive, id)
	})
}

func fetchRecord(archive decision.Archive, id decision.ID) (*decision.Record, error) {
	record, found, err := archive.FindRecord(id)
	if err != nil || !found {
		return nil, err
	}
	return &record, nil
}

// idPage is the result of a scan. next is where the following scan starts, or zero after the last page.
type idPage struct {
	ids  []decision.ID
	next decision.ID
}

// idScan selects IDs from the records at or above from.
type idScan struct {
	from decision.ID
	// createdUntil, unless zero, ends the scan.
	createdUntil       time.Time
	maxScanned, maxIDs int
	isSelected         func(*decision.Record) bool
}

func (s idScan) fetchPage(archive decision.Archive) (page idPage, err error) {
	scannedCount := 0
	err = archive.ScanRecords(s.from, func(record decision.Record) bool {
		id := record.Spec.ID
		if !s.createdUntil.IsZero() && id.CreatedAt().After(s.createdUntil) {
			return false
		}
		if scannedCount++; scannedCount > s.maxScanned || len(page.ids) == s.maxIDs {
			page.next = id
			return false
		}
		if s.isSelected == nil || s.isSelected(&record) {
			page.ids = append(page.ids, id)
		}
		return true
	})
	return page, err
}

// TakeRead returns the reads to run, or nil. CompleteRead must follow before it returns any more.
func (r *Reconciler) TakeRead(now clock.Now) *Read {
	reads := &r.reads
	if reads.outstanding != nil || len(reads.queued) == 0 {
		return nil
	}
	reads.outstanding, reads.queued = &Read{jobs: reads.queued}, nil
	r.timers.Set(&reads.stallTimer, now.Mono+readTimeout)
	return reads.outstanding
}

// CompleteRead says that Run has returned.
func (r *Reconciler) CompleteRead(now clock.Now) {
	reads := &r.reads
	for _, job := range reads.outstanding.jobs {
		job.isDone, job.expireAt = true, now.Mono+resultLifetime
	}
	reads.done, reads.outstanding, reads.isStalled = append(reads.done, reads.outstanding.jobs...), nil, false
	r.timers.Set(&reads.stallTimer, clock.Never)
	r.timers.Expedite(&reads.expiryTimer, now.Mono+resultLifetime)
	r.resumeWaiting(now)
}

// TakeRetrySignal reports whether the calls that returned decision.ErrPending should be repeated.
func (r *Reconciler) TakeRetrySignal() (isDue bool) {
	isDue, r.reads.isRetryDue = r.reads.isRetryDue, false
	return isDue
}

func (r *Reconciler) declareReadStalled(now clock.Now) {
	r.reads.isStalled = true
	r.resumeWaiting(now)
}

func (r *Reconciler) resumeWaiting(now clock.Now) {
	r.reads.isRetryDue = true
	held := r.heldMessages
	r.heldMessages = nil
	for i := range held {
		r.handleMessage(now, &held[i])
	}
}

func (r *Reconciler) expireResults(now clock.Now) {
	reads := &r.reads
	reads.done = slices.DeleteFunc(reads.done, func(job *readJob) bool {
		isExpired := now.Mono >= job.expireAt
		if isExpired && reads.jobs[job.query] == job {
			delete(reads.jobs, job.query)
		}
		return isExpired
	})
	if len(reads.done) > 0 {
		// Waiting a whole lifetime lets one pass remove many results.
		r.timers.SetWithSlack(&reads.expiryTimer, now.Mono+resultLifetime, resultLifetime)
	}
}

// invalidateResults discards every result, finished or not, that may predate batch. Scans return only
// IDs, which no write makes false.
func (q *readQueue) invalidateResults(batch *decision.Batch) {
	if len(q.jobs) == 0 {
		return
	}
	for i := range batch.Records {
		record := &batch.Records[i]
		delete(q.jobs, query{kind: queryRecord, id: record.Spec.ID})
	}
	for _, update := range batch.Levels {
		delete(q.jobs, query{kind: queryRecord, id: update.ID})
	}
}
