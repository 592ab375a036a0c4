package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/action"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

// The releaseN.zip fixtures are directories that the released builds wrote as station 1. See testdata/write_release_fixture.sh.
const releaseStation = 1

func extractRelease(t *testing.T, disk vfs.FS, format int) Options {
	t.Helper()
	options := Options{Directory: testDirectory, Station: releaseStation, FS: disk}
	extractFixture(t, &options, fmt.Sprintf("release%d.zip", format))
	return options
}

// loadActionState is what the engine sees of an action.
func loadActionState(t *testing.T, store *Store, id decision.ActionID) action.State {
	t.Helper()
	encoded, ids, err := store.FindAction(id)
	require.NoError(t, err)
	state, err := action.DecodeState(encoded)
	require.NoError(t, err)
	for _, id := range ids {
		record, _, err := store.FindRecord(id)
		require.NoError(t, err)
		state.Merge(action.FromRecord(&record, releaseStation))
	}
	return state
}

func requireExportedHistory(t *testing.T, store *Store) {
	t.Helper()
	export, err := kv.ReadFile(store.options.FS, store.options.getPath("EXPORT"))
	require.NoError(t, err)
	records, decoder := listRecords(t, store, Span{}, -1), json.NewDecoder(bytes.NewReader(export))
	for _, record := range records {
		var shown struct {
			ID, Action, Outcome, Reason, Group, Result, Note string
			ActionID                                         string `json:"action_id"`
		}
		require.NoError(t, decoder.Decode(&shown))
		require.Equal(t, []string{shown.ID, shown.Action, shown.Outcome, shown.Reason, shown.Group, shown.Result, shown.Note}, []string{
			record.Spec.ID.String(), record.Spec.Action, string(record.Outcome), string(record.Reason), string(record.Group), string(record.Result), record.Note,
		})
		require.Contains(t, []string{"", record.Spec.FormatActionID()}, shown.ActionID, "action_id")
	}
	require.False(t, decoder.More(), "the export has more decisions")
}

// requireActionEffects checks the decisions of one stage of a fixture. hasIndex is false on a disk that cannot be migrated.
func requireActionEffects(t *testing.T, store *Store, format int, stage string, hasIndex bool) {
	t.Helper()
	manifest, err := kv.ReadFile(store.options.FS, store.options.getPath("DECISIONS"))
	require.NoError(t, err)
	getID := func(name string) decision.ID {
		_, rest, _ := strings.Cut(string(manifest), stage+"/"+name+" ")
		id, err := decision.ParseID(strings.Fields(rest)[0])
		require.NoError(t, err)
		return id
	}
	getSpec := func(name string) *decision.Spec {
		record, isFound, err := store.FindRecord(getID(name))
		require.True(t, isFound, "record %s: %v", name, err)
		return &record.Spec
	}
	findRepeatObstacle := func(key, text string) action.Obstacle {
		state := loadActionState(t, store, decision.NewKeyActionID(stage+"-"+key, stage+" "+text, false))
		return state.FindOpeningObstacle(decision.KeyDigest{}, &decision.Lineage{Number: 1})
	}
	findRetryObstacle := func(name string, afterCancellations ...decision.CancellationID) action.Obstacle {
		lineage, err := decision.NewRetryLineage(getSpec(name), &decision.Request{AfterCancellations: afterCancellations})
		require.NoError(t, err)
		state := loadActionState(t, store, lineage.ActionID)
		return state.FindOpeningObstacle(decision.KeyDigest{}, &lineage)
	}

	requireKey(t, store, stage+"-own", getID("own_key"))
	require.Equal(t, getID("own_key"), findRepeatObstacle("own", "own").Attempt, "the attempt that stops a repeat of an own key")
	if format == 1 {
		ids, err := store.ListTagged(getSpec("other_key").GetFormat1Tag())
		require.NoError(t, err)
		require.Equal(t, []decision.ID{getID("other_key")}, ids, "decisions whose key only their initiator has")
	} else {
		require.Equal(t, action.Obstacle{Cause: action.CauseSwitched, Attempt: getID("other_key")}, findRepeatObstacle("other", "other"))
	}
	require.Zero(t, findRetryObstacle("pair"))
	if spec := getSpec("pair"); !spec.ID.HasKey() {
		require.Equal(t, decision.FirstGroup{Members: []fleet.StationID{1, 2}, NeedsAll: true}, spec.GetLineage().FirstGroup)
	}
	if format == 1 {
		return
	}

	require.Equal(t, action.CauseClosed, findRepeatObstacle("first", "first").Cause, "a repeat of a NO-GO")
	require.Equal(t, action.CauseClosed, findRepeatObstacle("second", "second").Cause, "a first request with the key of a retry")
	require.Zero(t, findRetryObstacle("third"))
	if hasIndex {
		require.Equal(t, getSpec("first").GetLineage().FirstGroup, getSpec("third").GetLineage().FirstGroup)
		require.Len(t, loadActionState(t, store, getSpec("third").GetActionID()).Attempts, 3, "attempts of retries with other action texts")
	}
	cancellations := findRetryObstacle("cancelled").Cancellations
	require.Len(t, cancellations, 1)
	require.Equal(t, []string{"default", "crew on the line"}, []string{cancellations[0].Caller, cancellations[0].Note})
	require.Zero(t, findRetryObstacle("cancelled", decision.CancellationID{}), "a retry that names the cancellation")
	if format < 4 {
		return
	}
	require.Equal(t, action.CauseCancelled, findRetryObstacle("cancelled_later").Cause)
	require.Equal(t, action.Obstacle{Cause: action.CauseAwaited, Attempt: getID("left_out")}, findRetryObstacle("before_left_out"))
}

func requireRelease(t *testing.T, store *Store, format int, hasIndex bool) {
	t.Helper()
	requireExportedHistory(t, store)
	requireActionEffects(t, store, format, "archive", hasIndex)
	requireActionEffects(t, store, format, "log", true)
}

func TestKeysAttemptsAndCancellationsOfEachReleaseKeepTheirEffect(t *testing.T) {
	t.Parallel()
	for format := 1; format < FormatVersion; format++ {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			options := extractRelease(t, vfs.NewMem(), format)
			for _, advance := range []func(*Store) error{
				func(*Store) error { return nil },
				// The engine knows none of the earlier fields when it writes a record again.
				func(store *Store) error {
					return store.Write(&decision.Batch{Records: listRecords(t, store, Span{}, -1)})
				},
				func(store *Store) error { return errors.Join(store.maintainArchive(1), store.maintainLog(true)) },
				func(*Store) error { return nil },
			} {
				store, _ := openManualStore(t, options)
				require.NoError(t, advance(store))
				requireRelease(t, store, format, true)
				require.NoError(t, store.Close())
			}
		})
	}
}

func TestReleaseOnAReadOnlyDiskKeepsItsEffects(t *testing.T) {
	t.Parallel()
	for format := 1; format < FormatVersion; format++ {
		options := extractRelease(t, vfs.NewMem(), format)
		options.FS = makeReadOnly(options.FS)
		store, _ := openManualStore(t, options)
		requireRelease(t, store, format, false)
		require.NoError(t, store.Close())
	}
}

func TestFormat4MigrationSurvivesCrashAtEveryOperation(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(4, 4))
	for failAt, isComplete := int64(0), false; !isComplete; failAt++ {
		disk := vfs.NewCrashableMem()
		options := extractRelease(t, disk, 4)
		isComplete = openUntilFault(options, failAt)
		options.FS = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * int(failAt%2), RNG: random})
		store, _ := openManualStore(t, options)
		requireRelease(t, store, 4, true)
		require.NoError(t, store.Close())
	}
}
