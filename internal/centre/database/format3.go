package database

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// Format 4 adds each spec's lineage, and indexes the summaries by action ID. No summary is rewritten: feed.CodeSpec derives
// the lineage of an earlier format.

var highestID = decision.ID(bytes.Repeat([]byte{0xff}, len(decision.ID{})))

// migrateFormat3 makes backfillTagIndex and IndexMigratedSummaries run again.
func (d *disk) migrateFormat3() error {
	next := d.header
	next.version, next.format2Before, next.unindexedBefore = formatVersion, next.unindexedBefore, highestID
	return d.writeBatchWithHeader(&next, func(batch *pebble.Batch) error { return batch.Delete([]byte{tagIndexKey}, nil) })
}

// isUpgraded reports whether spec was opened with a format before 4. Only its retries have a higher number.
func isUpgraded(spec *decision.Spec) bool {
	return spec.Lineage.PublishedID != decision.Tag{} && spec.Lineage.Number == 1
}

// linkUpgradedRetry completes the lineage of a retry from before format 4, whose own spec lacks the text and the group of its first attempt.
func (d *Database) linkUpgradedRetry(summary *Summary) error {
	spec := summary.Spec
	if spec == nil || !isUpgraded(spec) || len(spec.Lineage.FirstGroup.Members) > 0 {
		return nil
	}
	previous, err := d.FindSummary(spec.RetryOf)
	if previous != nil && previous.Spec != nil {
		spec.UpgradeLineage(spec.Lineage.PublishedID, previous.Spec)
	}
	return d.disk.tolerateDamage(err)
}

func (d *Database) addMigratedTagKeys(batch *pebble.Batch, summary *Summary) error {
	err := d.linkUpgradedRetry(summary)
	if err == nil && summary.Spec != nil {
		addTagKeys(batch, summary.Spec)
	}
	return err
}

// listUpgradedCancellations returns the cancellation with the zero ID, if a caller has ended an attempt from before format 4.
func (s *Summary) listUpgradedCancellations() []decision.ActionCancellation {
	if !isUpgraded(s.Spec) || s.CancelledBy == "" || !slices.ContainsFunc(s.States, func(state decision.MemberState) bool {
		return state.Reason == decision.ReasonCancelled && state.Vote == protocol.VoteNo
	}) {
		return nil
	}
	return []decision.ActionCancellation{{Caller: s.CancelledBy, Note: s.Note}}
}
