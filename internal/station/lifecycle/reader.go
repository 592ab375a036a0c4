package lifecycle

import (
	"errors"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

const (
	// ReadTimeout is the age of an outstanding read at which the disk counts as stalled.
	ReadTimeout = 2 * time.Second
	// ResultLifetime is how long the result of a read waits for the repeated call.
	ResultLifetime = time.Second
	// maxReadJobs bounds memory.
	maxReadJobs = 4096
)

var (
	errReadStalled  = errors.New("the disk is stalled")
	errTooManyReads = errors.New("too many reads are waiting")
)

type queryKind uint8

const (
	queryRecord queryKind = iota
	queryKey
	queryAction
	queryScan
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

// Run performs the reads. It may block, and may run concurrently with any call of the Reader but CompleteRead.
func (r *Read) Run(archive decision.Archive) {
	for _, job := range r.jobs {
		job.value, job.err = job.fetch(archive)
		job.droppedUntil = readDroppedUntil(archive)
	}
}

// Reader makes all of a station's reads of the archive, and waits for none. A method that needs one queues it and returns
// decision.ErrPending. The result is kept for the repeated call, until a write could change it.
type Reader struct {
	// archive, unless nil, is in memory and is read at once.
	archive decision.Archive
	timers  clock.Timers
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

func (r *Reader) start(archive decision.Archive) {
	r.archive, r.jobs = archive, map[query]*readJob{}
	r.stallTimer.Fire, r.expiryTimer.Fire = func(clock.Now) { r.isStalled, r.isRetryDue = true, true }, r.expireResults
}

// loadResult returns the result of fetch, or decision.ErrPending, or a *decision.Error. fetch must not
// refer to the station's state.
func loadResult[T any](r *Reader, q query, fetch func(decision.Archive) (T, error)) (value T, err error) {
	switch job := r.jobs[q]; {
	case r.archive != nil:
		value, err = fetch(r.archive)
		r.raiseDroppedUntil(readDroppedUntil(r.archive))
	case job != nil && job.isDone:
		value, err = job.value.(T), job.err
		r.raiseDroppedUntil(job.droppedUntil)
	case r.isStalled:
		err = errReadStalled
	case job != nil:
		return value, decision.ErrPending
	case len(r.queued) >= maxReadJobs:
		err = errTooManyReads
	default:
		job = &readJob{query: q, fetch: func(archive decision.Archive) (any, error) { return fetch(archive) }}
		r.jobs[q], r.queued = job, append(r.queued, job)
		return value, decision.ErrPending
	}
	if err != nil {
		return value, readError{decision.NewRetryError(decision.CodeUnavailable, "the store cannot be read: %v", err), err}
	}
	return value, nil
}

// readError is the refusal after a failed read, with its cause.
type readError struct{ refusal, cause error }

func (e readError) Error() string   { return e.refusal.Error() }
func (e readError) Unwrap() []error { return []error{e.refusal, e.cause} }

// TakeRead returns the reads to run, or nil. CompleteRead must follow before it returns any more.
func (r *Reader) TakeRead(now clock.Now) *Read {
	if r.outstanding != nil || len(r.queued) == 0 {
		return nil
	}
	r.outstanding, r.queued = &Read{jobs: r.queued}, nil
	r.timers.Set(&r.stallTimer, now.Mono+ReadTimeout)
	return r.outstanding
}

// CompleteRead says that Run has returned.
func (r *Reader) CompleteRead(now clock.Now) {
	for _, job := range r.outstanding.jobs {
		job.isDone, job.expireAt = true, now.Mono+ResultLifetime
	}
	r.done, r.outstanding, r.isStalled = append(r.done, r.outstanding.jobs...), nil, false
	r.timers.Set(&r.stallTimer, clock.Never)
	r.timers.Expedite(&r.expiryTimer, now.Mono+ResultLifetime)
	r.isRetryDue = true
}

// TakeRetrySignal runs the timers, and reports whether the calls that returned decision.ErrPending should be repeated.
func (r *Reader) TakeRetrySignal(now clock.Now) (isDue bool) {
	r.timers.FireDue(now)
	isDue, r.isRetryDue = r.isRetryDue, false
	return isDue
}

func (r *Reader) expireResults(now clock.Now) {
	r.done = slices.DeleteFunc(r.done, func(job *readJob) bool {
		isExpired := now.Mono >= job.expireAt
		if isExpired && r.jobs[job.query] == job {
			delete(r.jobs, job.query)
		}
		return isExpired
	})
	if len(r.done) > 0 {
		// Waiting a whole lifetime lets one pass remove many results.
		r.timers.SetWithSlack(&r.expiryTimer, now.Mono+ResultLifetime, ResultLifetime)
	}
}

// InvalidateResults discards every result, finished or not, that may predate batch. Scans return only
// IDs, which no write makes false.
func (r *Reader) InvalidateResults(batch *decision.Batch) {
	if len(r.jobs) == 0 {
		return
	}
	for i := range batch.Records {
		record := &batch.Records[i]
		delete(r.jobs, query{kind: queryRecord, id: record.Spec.ID})
	}
	for _, update := range batch.Levels {
		delete(r.jobs, query{kind: queryRecord, id: update.ID})
	}
}

// repairedArchive is a decision.Archive that can drop damaged blocks. Such a block can take records with it together with their
// index entries. A read can be the one that finds the damage, so each read asks again.
type repairedArchive interface {
	// GetDroppedUntil returns the latest creation time of a record that may have been dropped, or zero.
	GetDroppedUntil() time.Time
}

func readDroppedUntil(archive decision.Archive) time.Time {
	if repaired, canDrop := archive.(repairedArchive); canDrop {
		return repaired.GetDroppedUntil()
	}
	return time.Time{}
}

func (r *Reader) raiseDroppedUntil(until time.Time) {
	if until.After(r.droppedUntil) {
		r.droppedUntil = until
	}
}
