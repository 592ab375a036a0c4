package database

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/action"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

func loadActionState(t *testing.T, d *Database, id decision.ActionID) (state action.State) {
	summaries, err := d.ListTagged(decision.Tag(id))
	require.NoError(t, err)
	for _, summary := range summaries {
		state.Merge(summary.InferActionState())
	}
	return state
}

// testdata/format3.txt is the database of a centre of the release with format 3, after these decisions of four stations.
func TestFormat3KeepsEveryAttemptAndCancellation(t *testing.T) {
	noGo, switched := action.StatusNoGo, action.StatusSwitched
	actions := []struct {
		key, text, publishedID string
		firstGroup             decision.FirstGroup
		statuses               []action.Status
		cancellations          []decision.ActionCancellation
	}{
		{"switched", "open 1", "a00001g8ws2g2r4r", decision.FirstGroup{Members: []fleet.StationID{1, 2, 3}}, []action.Status{switched}, nil},
		// Both retries have another action text and group.
		{"first", "open 2", "a000059wkfdjbhjg", decision.FirstGroup{Members: []fleet.StationID{1, 2, 3, 4}}, []action.Status{noGo, noGo, switched}, nil},
		{"cancelled", "open 3", "a000012t70hfbfe0", decision.FirstGroup{Members: []fleet.StationID{1, 2, 3}}, []action.Status{noGo},
			[]decision.ActionCancellation{{Caller: "operator@s5", Note: "crew still on the line"}}},
		{"", "open 4", "a00006a0rk4j95jr", decision.FirstGroup{Members: []fleet.StationID{3, 4}, NeedsAll: true}, []action.Status{noGo}, nil},
	}
	d, fs := openDump(t, "testdata/format3.txt", 0)
	for range 2 {
		summaries, err := d.ListAll(Span{})
		require.NoError(t, err)
		require.Len(t, summaries, 6)
		remaining := summaries
		for _, expected := range actions {
			id := remaining[0].Spec.GetActionID()
			if expected.key != "" {
				require.Equal(t, decision.NewKeyActionID(expected.key, expected.text, false), id, "action ID of the key")
			}
			state := loadActionState(t, d, id)
			require.Equal(t, []any{[]decision.FirstGroup{expected.firstGroup}, 1, expected.cancellations}, []any{state.FirstGroups, state.Closed, state.Cancellations}, expected.text)
			require.Len(t, state.Attempts, len(expected.statuses), expected.text)
			for index, attempt := range state.Attempts {
				summary, err := d.FindSummary(remaining[index].ID)
				require.NoError(t, err)
				require.Equal(t, []any{summary.ID, 1, expected.statuses[index]}, []any{attempt.ID, attempt.Number, attempt.Status}, expected.text)
				require.Equal(t, []any{id, expected.publishedID}, []any{summary.Spec.GetActionID(), summary.Spec.FormatActionID()}, expected.text)
			}
			remaining = remaining[len(expected.statuses):]
		}
		// A change rewrites a summary in the present format.
		for _, summary := range summaries {
			addEntry(t, d, summary.Stations[0], &feed.Entry{ID: summary.ID, GroupState: feed.GroupState{Threshold: 1000}})
		}
		completeMigration(t, d)
		d = reopenDatabase(t, d, fs)
	}
	require.Equal(t, []any{formatVersion, alarm.Counts{}}, []any{d.disk.header.version, d.GetAlarmCounts()}, "version and open alarms")
	require.NoError(t, d.Close())
}

func TestSummariesThatTheStartLeavesOutAreIndexedLater(t *testing.T) {
	for _, path := range []string{"testdata/format1.txt", "testdata/format2.txt", "testdata/format3.txt"} {
		d, _ := openDump(t, path, 0)
		require.NoError(t, deletePrefix(d, tagPrefix))
		completeMigration(t, d)
		summaries, err := d.ListAll(Span{})
		require.NoError(t, err)
		for _, listed := range summaries {
			summary, err := d.FindSummary(listed.ID)
			require.NoError(t, err)
			state := loadActionState(t, d, summary.Spec.GetActionID())
			_, isFound := state.FindAttempt(summary.ID)
			require.True(t, isFound, "%s of %s is indexed", summary.ID, path)
		}
		require.NoError(t, d.Close())
	}
}
