package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
)

// The lookup of a key reads the record that the index names, and so fails instead of asking the members.
func TestKnownIssueKeyOfADroppedRecordIsUnavailable(t *testing.T) {
	t.Parallel()
	disk, records := archiveKeyedRecords(t, 300)
	path, sizeBytes := findLargestTable(t, makeOptions(disk))
	modifyFile(t, disk, path, func(content []byte) []byte { content[sizeBytes/2] ^= 4; return content })
	store, _ := openManualStore(t, makeOptions(disk))
	defer store.Close()
	require.True(t, len(listRecords(t, store, Span{}, -1)) < len(records), "some record is dropped")
	var violation error
	for _, record := range records {
		id, found, err := store.FindIdempotencyKey(record.IdempotencyKey)
		if require.NoError(t, err); found && violation == nil {
			_, _, violation = store.FindRecord(id)
		}
	}
	testutil.RequireKnownIssue(t, violation)
}
