package api_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

func TestListAndExportSayThatDecisionsMayBeLost(t *testing.T) {
	const message = "a damaged block was dropped"
	station := apitest.Start(t)
	station.Update(func(script *apitest.Script) {
		script.CheckHistory = func() error { return decision.NewError(decision.CodeUnavailable, "", message) }
	})
	page, err := station.Client.List(t.Context(), client.ListRequest{})
	require.NoError(t, err)
	require.True(t, strings.Contains(page.Incomplete, message), "Incomplete names the damage")
	var exported strings.Builder
	require.ErrorContains(t, station.Client.Export(t.Context(), client.Filter{}, client.FormatCSV, &exported), message)
	require.True(t, strings.HasPrefix(exported.String(), "id,"), "the export has what precedes the error")
}

func TestExportWaitsForTheHistoryCheckBeforeItsScan(t *testing.T) {
	for name, test := range map[string]struct {
		firstErr   error
		isExported bool
	}{
		"a pending check":                         {decision.ErrHistoryCheckPending, true},
		"a decision that returns during the scan": {errors.New("a decision is missing"), false},
	} {
		station := apitest.Start(t)
		var callCount atomic.Int64
		check := func() error {
			if callCount.Add(1) == 1 {
				return test.firstErr
			}
			return nil
		}
		station.Update(func(script *apitest.Script) { script.CheckHistoryGap = check })
		err := station.Client.Export(t.Context(), client.Filter{}, client.FormatCSV, &strings.Builder{})
		require.Equal(t, test.isExported, err == nil, "the success of an export after "+name)
	}
}

func TestExportWaitsForASweepBeyondTheCheckTimeout(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	station := apitest.Start(t)
	var callCount atomic.Int64
	check := func() error {
		if callCount.Add(1) <= 110 { // The calls are 50 ms apart, and historyCheckTimeout is 5 s.
			return decision.ErrHistorySweepPending
		}
		return nil
	}
	station.Update(func(script *apitest.Script) { script.CheckHistoryGap = check })
	require.NoError(t, station.Client.Export(t.Context(), client.Filter{}, client.FormatCSV, &strings.Builder{}))
}
