package api_test

import (
	"bytes"
	"encoding/csv"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

func TestCSVExportKeepsActionsAsText(t *testing.T) {
	station := apitest.Start(t)
	actions := [][2]string{
		{"=1+1", "'=1+1"}, {" @SUM(A1)", " '@SUM(A1)"}, {"\t-2", "\t'-2"}, {"a;+1", "a;'+1"}, {"a\n\"=1", "a\n\"'=1"},
		{`tie-14, "north" = open`, `tie-14, "north" = open`},
	}
	for i, action := range actions {
		view := apitest.NewView(time.Unix(int64(i), 0), 0, decision.StatusGo)
		view.Spec.Action = action[0]
		station.Store(view)
	}
	var exported bytes.Buffer
	require.NoError(t, station.Client.Export(t.Context(), client.Filter{}, client.FormatCSV, &exported))
	rows, err := csv.NewReader(&exported).ReadAll()
	require.NoError(t, err)
	require.Equal(t, len(actions)+1, len(rows), "row count")
	for i, action := range actions {
		require.Equal(t, action[1], rows[i+1][slices.Index(rows[0], "action")], "action")
	}
}

func TestCSVExportSaysWhoActedAndWhen(t *testing.T) {
	station := apitest.Start(t)
	view := apitest.NewView(time.Unix(0, 0), 1, decision.StatusGo)
	view.OpenedBy, view.CancelledBy, view.Note = "desk 1", "=desk 2", "-cold"
	view.VotedAt, view.Result, view.ResultAt = time.Unix(1, 0), decision.ResultSwitched, time.Unix(21, 0)
	view.Confirmation, view.FailedBy, view.Unreported = decision.ConfirmationFailed, []fleet.StationID{2}, []fleet.StationID{3}
	station.Store(view)
	station.Store(apitest.NewView(time.Unix(1, 0), 2, decision.StatusNoGo))
	var exported bytes.Buffer
	require.NoError(t, station.Client.Export(t.Context(), client.Filter{Confirmation: client.ConfirmationFailed}, client.FormatCSV, &exported))
	rows, err := csv.NewReader(&exported).ReadAll()
	require.NoError(t, err)
	require.Equal(t, 2, len(rows), "row count")
	for column, expected := range map[string]string{
		"opened_by": "desk 1", "cancelled_by": "'=desk 2", "note": "'-cold", "commit_at": "1970-01-01T00:00:12.000Z",
		"voted_at": "1970-01-01T00:00:01.000Z", "result": "switched", "result_at": "1970-01-01T00:00:21.000Z",
		"confirmation": "failed", "failed_by": "east", "unreported": "west", "total_split_bound": "0.02",
	} {
		require.Equal(t, expected, rows[1][slices.Index(rows[0], column)], column)
	}
}

func TestCSVExportLinksTheAttemptsOfOneAction(t *testing.T) {
	station := apitest.Start(t)
	var previous decision.View
	for index := range 4 {
		view := apitest.NewView(time.Unix(int64(index), 0), uint16(index), decision.StatusNoGo)
		if index > 1 {
			view.Spec.RetryOf, view.Spec.Lineage = previous.Spec.ID, previous.Spec.GetLineage()
		}
		station.Store(view)
		previous = view
	}
	var exported bytes.Buffer
	require.NoError(t, station.Client.Export(t.Context(), client.Filter{}, client.FormatCSV, &exported))
	rows, err := csv.NewReader(&exported).ReadAll()
	require.NoError(t, err)
	var isFirstAction, isSecondAction []bool
	column := slices.Index(rows[0], "action_id")
	for _, row := range rows[1:] {
		isFirstAction, isSecondAction = append(isFirstAction, row[column] == rows[1][column]), append(isSecondAction, row[column] == rows[2][column])
	}
	require.Equal(t, [][]bool{{true, false, false, false}, {false, true, true, true}}, [][]bool{isFirstAction, isSecondAction}, "rows of the two actions")
}

func TestFailedExportNamesTheCause(t *testing.T) {
	station := apitest.Start(t)
	for i := range 1000 {
		station.Store(apitest.NewView(time.Now(), uint16(i), decision.StatusGo))
	}
	for _, goodListCount := range []int{0, 2} {
		for _, format := range []client.ExportFormat{client.FormatCSV, client.FormatJSONLines} {
			station.Update(func(script *apitest.Script) {
				script.Err, script.GoodListCount = errors.New("corrupt block"), goodListCount
			})
			if err := station.Client.Export(t.Context(), client.Filter{}, format, io.Discard); err == nil || !strings.Contains(err.Error(), "corrupt block") {
				t.Errorf("%s export that fails after %d batches: error %v", format, goodListCount, err)
			}
		}
	}
}
