package store

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// An index entry without its record would fail every request with that key, which the other members can answer.
func TestRepairLeavesNoIndexEntryOfADroppedRecord(t *testing.T) {
	t.Parallel()
	disk, records := archiveKeyedRecords(t, 300)
	path, sizeBytes := findLargestTable(t, makeOptions(disk))
	modifyFile(t, disk, path, func(content []byte) []byte { content[sizeBytes/2] ^= 4; return content })
	store, _ := openManualStore(t, makeOptions(disk))
	defer store.Close()
	require.Less(t, len(listRecords(t, store, Span{}, -1)), len(records), "readable records")
	for _, record := range records {
		_, isReadable, _ := store.FindRecord(record.Spec.ID)
		_, hasKey, err := store.FindIdempotencyKey(record.IdempotencyKey)
		require.NoError(t, err)
		_, ids, err := store.FindAction(record.Spec.GetActionID())
		require.NoError(t, err)
		require.Equal(t, [2]bool{isReadable, isReadable}, [2]bool{hasKey, slices.Contains(ids, record.Spec.ID)}, "entries of the key and the action of %s", record.Spec.ID)
		require.True(t, isReadable || store.GetDroppedUntil().After(record.Spec.ID.CreatedAt()), "GetDroppedUntil covers a dropped record")
	}
}
