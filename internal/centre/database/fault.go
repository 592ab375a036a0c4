package database

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

const (
	// stallTimeout is the duration of a write from which the disk counts as faulty.
	stallTimeout = 5 * time.Second
	// lockTimeout bounds the writes that queue behind a stalled one. It is the API's limit for a request.
	lockTimeout = 10 * time.Second
	// minFreeBytes keeps a nearly full disk from being reopened again and again.
	minFreeBytes = 1 << 20
)

var (
	errStalled       = fmt.Errorf("the centre cannot store anything: a write has been stalled for over %v", stallTimeout)
	errDirectoryLost = fmt.Errorf("the centre cannot store anything: %w; put it back, or restart the centre", kv.ErrDirectoryLost)
	// errHeaderDamaged leaves the database read-only, since the header orders its writes and gives its format.
	errHeaderDamaged = errors.New("the centre cannot store anything: the header of its database is damaged; export what is readable, move centre/ away and restart")
)

func describeFault(cause error) error {
	switch {
	case cause == nil || errors.Is(cause, errHeaderDamaged):
		return cause
	case errors.Is(cause, kv.ErrDirectoryLost):
		return errDirectoryLost
	case errors.Is(cause, syscall.ENOSPC) || errors.Is(cause, syscall.EDQUOT):
		return fmt.Errorf("the centre cannot store anything: the disk is full: %w", cause)
	default:
		return fmt.Errorf("the centre cannot store anything: the disk is faulty: %w", cause)
	}
}

// GetFault returns why nothing can be stored now, or nil. It does not access the disk.
func (d *Database) GetFault() error { return d.disk.getFault() }

func (d *disk) getFault() error {
	if startedAt := d.writeStartedAt.Load(); startedAt != nil && time.Since(*startedAt) > stallTimeout {
		return cmp.Or(d.getFailure(), errStalled)
	}
	return d.getFailure()
}

func (d *disk) getFailure() error {
	if current := d.current.Get(); current != nil && current.db.GetFailure() != nil {
		return describeFault(current.db.GetFailure())
	}
	if cause := d.reopenCause.Load(); cause != nil {
		return describeFault(*cause)
	}
	return nil
}

// IsIncomplete reports whether a damaged table has cost alarms, timers or names since the start.
func (d *Database) IsIncomplete() bool { return d.disk.isIncomplete.Load() }

// lockWrites fails if the disk is faulty. Otherwise unlockWrites must follow.
func (d *disk) lockWrites() error {
	err := errStalled
	select {
	case d.writeLock <- struct{}{}:
		if err = d.getFailure(); err == nil {
			d.writeStartedAt.Store(new(time.Now()))
			return nil
		}
		<-d.writeLock
	case <-time.After(lockTimeout):
	}
	return err
}

func (d *disk) unlockWrites() {
	d.writeStartedAt.Store(nil)
	<-d.writeLock
}

// CheckDisk notices a lost directory, and reopens the database after a fault. It returns the fault that remains.
func (d *Database) CheckDisk() error { return d.disk.reopenIfFailed(d.loadState) }

func (d *disk) reopenIfFailed(load func(isReadOnly bool) error) error {
	d.writeLock <- struct{}{}
	d.writeStartedAt.Store(new(time.Now()))
	defer d.unlockWrites()
	if current := d.current.Get(); current != nil {
		if cause := current.db.VerifyUsable(); cause != nil {
			if d.reopenCause.Swap(&cause) == nil {
				d.options.Logger.Error("reopening the centre's database; stations keep what it has not acknowledged", "error", describeFault(cause))
			}
			_ = d.current.Replace(nil) // The failure is the cause of any error here.
		}
	}
	if cause := d.reopenCause.Load(); cause == nil || errors.Is(*cause, errHeaderDamaged) {
		return d.getFailure()
	}
	if d.openDirectory(load) == nil && d.reopenCause.Load() == nil {
		d.options.Logger.Info("the centre's database stores again")
	}
	return d.getFailure()
}

// openDirectory opens the database for writes or, failing that, for reads. It returns an error if neither is possible.
func (d *disk) openDirectory(load func(isReadOnly bool) error) error {
	err := d.guard.VerifyPaths()
	if err == nil {
		err = kv.ProbeFreeSpace(d.options.FS, d.options.Directory, minFreeBytes)
	}
	if err == nil {
		err = d.openInstance(kv.ModeCreate, load)
	}
	if err == nil {
		d.reopenCause.Store(nil)
		return nil
	}
	if d.reopenCause.Store(&err); d.current.Get() != nil || d.guard.VerifyPaths() == nil && d.openInstance(kv.ModeReadOnly, load) == nil {
		return nil
	}
	return err
}

// verifySequence fails if writes are missing before the last one. The stations' positions would then hide the loss.
// It also sets hasIncidentIndex.
func (d *disk) verifySequence() error {
	return d.scanPrefix([]byte{sequencePrefix}, func(key, value []byte) error {
		if d.hasIncidentIndex = bytes.Equal(value, incidentIndexMarker); !bytes.Equal(key, makeSequenceKey(d.header.sequence)) {
			return errors.New("some earlier writes are missing, as after a restore into a directory that was not empty")
		}
		return nil
	})
}

// tolerateDamage returns nil for the error of a damaged table, which must not prevent the start.
func (d *disk) tolerateDamage(err error) error {
	if pebble.IsCorruptionError(err) {
		d.isIncomplete.Store(true)
		return nil
	}
	return err
}

// listStaleIndexPrefixes returns the indexes that hold id, whose summary is damaged.
func (d *disk) listStaleIndexPrefixes(id decision.ID) (prefixes []string) {
	for _, prefix := range listIDIndexPrefixes() {
		// An index entry that is damaged too has not been counted.
		if isFound, _ := d.readValue(makeKey(prefix, id), emptyValue{}); isFound {
			prefixes = append(prefixes, string(prefix))
			if prefix[0] == alarmPrefix {
				d.isIncomplete.Store(true)
			}
		}
	}
	return prefixes
}
