package store

import (
	"fmt"
	"testing"

	"github.com/pelham-grid/gonogo/internal/require"
)

func TestKnownIssueDamagedFooterCostsWholeTable(t *testing.T) {
	disk, records := archiveKeyedRecords(t, 300)
	path, sizeBytes := findLargestTable(t, makeOptions(disk))
	modifyFile(t, disk, path, func(content []byte) []byte { content[sizeBytes-40] ^= 4; return content })
	store, _ := openManualStore(t, makeOptions(disk))
	defer store.Close()
	var violation error
	if count := len(listRecords(t, store, Span{}, -1)); count < len(records) {
		violation = fmt.Errorf("%d of %d records in intact blocks are readable", count, len(records))
	}
	require.KnownIssue(t, violation)
}
