package store

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestDiskOriginIsKeptUntilTheNextLostBefore(t *testing.T) {
	options := Options{Directory: filepath.Join(t.TempDir(), "data"), Station: testStation}
	for _, step := range []struct {
		expectedAtStart decision.DiskOrigin
		batch           decision.Batch
	}{
		{decision.DiskOriginUnknown, decision.Batch{LostBefore: testEpoch, DiskOrigin: decision.DiskOriginReplacement, DrainMark: decision.DrainSet, CrashFreeSince: testEpoch}},
		{decision.DiskOriginReplacement, decision.Batch{Records: makeRecords(0, 1, false)}},
		{decision.DiskOriginReplacement, decision.Batch{LostBefore: testEpoch, DiskOrigin: decision.DiskOriginFirstBoot}},
		{decision.DiskOriginFirstBoot, decision.Batch{}},
	} {
		store, recovered := openStore(t, options)
		require.NoError(t, errors.Join(store.Write(&step.batch), store.Close()))
		require.Equal(t, step.expectedAtStart, recovered.DiskOrigin, "DiskOrigin")
	}
}
