package database

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

func TestStationWithOnlyTheTimeOfItsLastRevisionChangeIsRead(t *testing.T) {
	t.Parallel()
	since := time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)
	encoder := &codec.Coder{Output: encodeValue(&Station{Health: feed.Health{Revision: 7}})}
	encoder.Time(&since)
	var station Station
	decoder := codec.NewDecoder(encoder.Output)
	station.codeFields(decoder)
	require.NoError(t, decoder.Finish())
	require.Equal(t, []revisionChange{{revision: 7, since: since}}, station.revisionChanges, "revisionChanges")
}
