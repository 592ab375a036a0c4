package lifecycle

import (
	"errors"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// Origin is what a station knows of its start and of the writes that its disk may have lost. It answers which decisions an
// earlier process may have voted in, and whether the absence of a record proves anything.
type Origin struct {
	// StartedAt is the start of the process, on the monotonic clock.
	StartedAt time.Duration
	// JoinAfter is the start time plus 2*MaxClockError. The station joins only decisions created later, since it may have
	// voted in an earlier one and lost the record.
	JoinAfter time.Time
	// IsStartProvisional means that JoinAfter comes from a clock that no quorum of peers has checked.
	IsStartProvisional bool

	config *Config
	reader *Reader
	// lostBefore is the creation time up to which this disk may lack writes. Zero means no loss.
	lostBefore time.Time
	lossWrite  writeState
	// isLostSinceStart means that the disk may lack writes of the previous process.
	isLostSinceStart bool
	// A station that had an earlier disk cannot deny an action by itself, so diskOrigin must outlast a restart. Its neighbors
	// suspect the same of a station that is new in an old fleet. Nothing refutes them, since a centre may lack history too.
	diskOrigin, savedDiskOrigin decision.DiskOrigin
	isFirstRecordChecked        bool
	// droppedIDs has the fetched records that may replace one from a dropped block of the archive.
	droppedIDs map[decision.ID]bool
}

type writeState uint8

const (
	writeNone writeState = iota
	writeQueued
	writeOutstanding
)

func newOrigin(now clock.Now, config *Config, reader *Reader) Origin {
	recovered := &config.Recovered
	o := Origin{
		StartedAt: now.Mono, JoinAfter: now.Wall.Add(2 * config.MaxClockError), IsStartProvisional: config.IsStartProvisional,
		droppedIDs: map[decision.ID]bool{}, config: config, reader: reader, lostBefore: recovered.LostBefore, diskOrigin: recovered.DiskOrigin, savedDiskOrigin: recovered.DiskOrigin,
	}
	if recovered.DiskLost {
		if o.DeclareLoss(recovered.LostBefore); recovered.LostBefore.IsZero() {
			o.diskOrigin = recovered.DiskOrigin
		}
	}
	return o
}

// DeclareLoss distrusts every record from before this start, and those created up to until.
func (o *Origin) DeclareLoss(until time.Time) {
	o.lostBefore = slices.MaxFunc([]time.Time{o.lostBefore, until, o.JoinAfter}, time.Time.Compare)
	o.isLostSinceStart, o.diskOrigin, o.lossWrite = true, decision.DiskOriginReplacement, writeQueued
}

// ConfirmStart takes JoinAfter as a corrected clock dates it. If the clock was wrong at the start by more than
// MaxClockError, JoinAfter and the time of a disk loss move to joinAfter.
func (o *Origin) ConfirmStart(joinAfter time.Time) (hasLossMoved bool) {
	if o.IsStartProvisional = false; joinAfter.Sub(o.JoinAfter).Abs() > o.config.MaxClockError {
		o.JoinAfter = joinAfter
	}
	// No loss can follow the start, so a later one was dated by the fast clock of an earlier process.
	lead := o.lostBefore.Sub(o.JoinAfter)
	if hasLossMoved = lead > o.config.MaxClockError || o.isLostSinceStart && lead < 0; hasLossMoved {
		o.lostBefore, o.lossWrite = o.JoinAfter, writeQueued
	}
	return hasLossMoved
}

// GetLossTime returns the creation time up to which the disk may lack writes, or zero. A first boot counts as a loss.
func (o *Origin) GetLossTime() time.Time { return o.lostBefore }

// IsLossSaved reports whether a restart would know of the latest loss.
func (o *Origin) IsLossSaved() bool { return o.lossWrite == writeNone }

// IsLostSinceStart reports whether the disk may lack writes of the previous process.
func (o *Origin) IsLostSinceStart() bool { return o.isLostSinceStart }

// IsLossTimeProvisional reports whether any decision may predate the loss, whatever its creation time.
func (o *Origin) IsLossTimeProvisional() bool { return o.IsStartProvisional && o.isLostSinceStart }

// PredatesLoss reports whether the disk may lack writes of id.
func (o *Origin) PredatesLoss(id decision.ID) bool {
	return !id.CreatedAt().After(o.lostBefore) || o.droppedIDs[id]
}

// MayBeDropped reports whether an absent record of id may have been in a damaged block of the archive.
func (o *Origin) MayBeDropped(id decision.ID) bool {
	return !id.CreatedAt().After(o.reader.droppedUntil)
}

// NoteFetchedRecord treats record like one from before a disk loss if it has no state of this station, and may replace a dropped
// one. The station's other records of that time stay trusted, since an unfinished one is never in the archive.
func (o *Origin) NoteFetchedRecord(record *decision.Record) {
	if record.Durable == (protocol.Durable{}) && o.MayBeDropped(record.Spec.ID) {
		o.droppedIDs[record.Spec.ID] = true
	}
}

// PredatesStart reports whether, by the wall clock, an earlier process may have voted in id.
func (o *Origin) PredatesStart(id decision.ID) bool {
	return !id.CreatedAt().After(o.JoinAfter) || o.PredatesLoss(id)
}

// IsSuspect reports whether record is unfinished and predates a disk loss, so that later writes to it may be missing. Such a
// decision must never execute. The result can change to true while the station runs, when a peer shows the disk to be behind.
func (o *Origin) IsSuspect(record *decision.Record) bool {
	return !record.Finished && o.PredatesLoss(record.Spec.ID)
}

// IsOpenSinceBeforeStart reports whether the group may still be creating levels, according to record.
func (o *Origin) IsOpenSinceBeforeStart(record *decision.Record) bool {
	return record.Outcome == protocol.OutcomeNone && !record.Finished && o.PredatesStart(record.Spec.ID)
}

// IsExpired reports whether this process, or an earlier one with a shorter retention, may have deleted the record of id.
func (o *Origin) IsExpired(now clock.Now, id decision.ID) bool {
	return now.Wall.Sub(id.CreatedAt()) > o.config.Retention || !id.CreatedAt().After(o.config.Recovered.PrunedUntil) && o.PredatesStart(id)
}

// GetPrunedUntil returns the creation time up to which retention may have deleted records, or zero.
func (o *Origin) GetPrunedUntil(now clock.Now) time.Time {
	prunedUntil := o.config.Recovered.PrunedUntil
	if expiredUntil := now.Wall.Add(-o.config.Retention); expiredUntil.After(prunedUntil) && (expiredUntil.After(o.lostBefore) || !prunedUntil.IsZero()) {
		return expiredUntil
	}
	return prunedUntil
}

// MayHaveErasedRecord reports whether the absence of a record of id fails to prove that the station never voted in it.
func (o *Origin) MayHaveErasedRecord(now clock.Now, id decision.ID) bool {
	return o.PredatesLoss(id) || o.IsLossTimeProvisional() || o.IsExpired(now, id) || o.MayBeDropped(id)
}

// MayLackOpenDecisions reports whether a decision that a disk loss erased may still be open.
func (o *Origin) MayLackOpenDecisions() bool {
	return o.JoinAfter.Before(o.lostBefore.Add(decision.MaxDeadline))
}

// GetDiskLoss describes what the disk may lack. The absence of a record from a damaged block proves as little as on a replaced disk.
func (o *Origin) GetDiskLoss(now clock.Now) (loss decision.DiskLoss) {
	if now.Wall.Sub(o.lostBefore) <= o.config.Retention {
		loss = decision.DiskLoss{Until: o.lostBefore, IsReplacement: o.HasEarlierDisk()}
	}
	if dropped := o.reader.droppedUntil; !dropped.IsZero() && now.Wall.Sub(dropped) <= o.config.Retention {
		loss = decision.DiskLoss{Until: slices.MaxFunc([]time.Time{loss.Until, dropped}, time.Time.Compare), IsReplacement: true}
	}
	return loss
}

// WasDrainedDuring reports whether only a drain, and no crash, can have kept the station out of a decision from before its start.
func (o *Origin) WasDrainedDuring(id decision.ID) bool {
	return o.config.Recovered.WasDrained && id.CreatedAt().After(o.config.Recovered.CrashFreeSince)
}

// WasRunningDuringVote is WasDrainedDuring for a decision whose votes were due before the last drain began.
func (o *Origin) WasRunningDuringVote(spec *decision.Spec) bool {
	return o.WasDrainedDuring(spec.ID) && spec.ID.CreatedAt().Add(spec.VoteBy).Before(o.config.Recovered.DrainedAt)
}

// HasEarlierDisk reports whether something suggests that the latest loss was not the station's first boot.
func (o *Origin) HasEarlierDisk() bool { return o.diskOrigin == decision.DiskOriginReplacement }

// NoteEarlierDisk takes whether some answer or record suggests an earlier disk.
func (o *Origin) NoteEarlierDisk(isShown bool) {
	if isShown {
		o.diskOrigin = decision.DiskOriginReplacement
	}
}

// NoteFirstInquiry takes the answer of one of the first neighbors that are asked after a loss. It counts only until the disk
// is saved as that of a first boot, since any neighbor may have restarted later.
func (o *Origin) NoteFirstInquiry(suspectsEarlierDisk bool) {
	if o.config.Recovered.DiskOrigin != decision.DiskOriginFirstBoot && !o.HasEarlierDisk() {
		o.diskOrigin = decision.DiskOriginFirstBoot
		o.NoteEarlierDisk(suspectsEarlierDisk)
	}
}

// checkFirstRecord looks, once, for a record from before the loss. A station's first disk has none.
func (o *Origin) checkFirstRecord() {
	if !o.isFirstRecordChecked {
		page, err := o.reader.ScanIDs("first", IDScan{MaxScanned: 1, MaxIDs: 1})
		o.isFirstRecordChecked = !errors.Is(err, decision.ErrPending)
		o.NoteEarlierDisk(len(page.IDs) > 0 && o.PredatesLoss(page.IDs[0]))
	}
}

func (o *Origin) appendWrites(batch *decision.Batch) {
	if batch.DiskOrigin = o.diskOrigin; o.lossWrite == writeQueued || o.diskOrigin != o.savedDiskOrigin {
		batch.LostBefore = o.lostBefore
	}
	if o.lossWrite == writeQueued {
		o.lossWrite = writeOutstanding
	}
	if recovered := &o.config.Recovered; batch.DrainMark == decision.DrainSet && recovered.WasDrained {
		batch.CrashFreeSince = recovered.CrashFreeSince
	} else if batch.DrainMark == decision.DrainSet {
		batch.CrashFreeSince = o.JoinAfter
	}
}

func (o *Origin) completeSync(batch *decision.Batch, err error) {
	if err == nil && !batch.LostBefore.IsZero() {
		o.savedDiskOrigin = batch.DiskOrigin
	}
	if o.lossWrite == writeOutstanding {
		if o.lossWrite = writeNone; err != nil {
			o.lossWrite = writeQueued
		}
	}
}
