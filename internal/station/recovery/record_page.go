package recovery

import (
	"strconv"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// LoadRecords returns the first limit stored records with IDs at or above from, or decision.ErrPending.
// They may predate the latest writes, and the caller must not modify them.
func (r *Reconciler) LoadRecords(from decision.ID, limit int) ([]decision.Record, error) {
	return loadResult(r, query{kind: queryRecordPage, id: from, text: strconv.Itoa(limit)}, func(archive decision.Archive) (records []decision.Record, err error) {
		err = archive.ScanRecords(from, func(record decision.Record) bool {
			records = append(records, record)
			return len(records) < limit
		})
		return records, err
	})
}
