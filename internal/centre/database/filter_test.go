package database

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// addRandomStates stores decisions that pass through several states, and share milliseconds at both ends of days with gaps between them.
func addRandomStates(t *testing.T, d *Database, random *rand.Rand) (ids []decision.ID) {
	for index := range 250 {
		createdAt := benchmarkStart.AddDate(0, 0, choose(random, []int{0, 1, 2, 9, 4000})).Add(time.Duration(random.IntN(41)-20) * time.Millisecond)
		first := fleet.StationID(1 + random.IntN(8))
		spec := newSpec(createdAt, byte(index), first, first+fleet.StationID(1+random.IntN(3)))
		for range 1 + random.IntN(3) {
			entry := &feed.Entry{ID: spec.ID, Spec: choose(random, []*decision.Spec{spec, spec, nil})}
			if random.IntN(3) > 0 {
				entry.Own = decision.MemberState{Status: choose(random, statusOrder), Execution: choose(random, executionOrder), Result: choose(random, resultOrder)}
				entry.Group, entry.Confirmation = choose(random, groupOrder), choose(random, confirmationOrder)
			}
			addEntry(t, d, choose(random, spec.Members), entry)
		}
		if random.IntN(5) == 0 {
			_, err := d.Update(benchmarkStart, func(transaction *Transaction) { transaction.MarkOverdue(spec.ID, createdAt.Add(time.Hour)) })
			require.NoError(t, err)
		}
		ids = append(ids, spec.ID)
	}
	return ids
}

// removeStateIndex leaves the summaries below limit as an earlier version, or an unfinished IndexMigratedSummaries, would.
func removeStateIndex(t *testing.T, d *Database, limit decision.ID) {
	summaries, err := d.ListAll(Span{From: limit, IsDescending: true})
	require.NoError(t, err)
	next := d.disk.header
	if next.unindexedBefore = limit; limit.IsZero() {
		next.stateIndexVersion = 0
	}
	require.NoError(t, d.disk.writeBatchWithHeader(&next, func(batch *pebble.Batch) error {
		for _, summary := range summaries {
			_ = batch.Delete(makeKey([]byte(makeStatePrefix(summary)), summary.ID), nil)
		}
		return nil
	}))
}

func TestSelectionHoldsEveryMatchInOrder(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, prepare := range map[string]func(t *testing.T, d *Database, ids []decision.ID) (isIndexed bool){
		"indexed":        func(*testing.T, *Database, []decision.ID) bool { return true },
		"partly indexed": func(t *testing.T, d *Database, ids []decision.ID) bool { removeStateIndex(t, d, ids[0]); return false },
		"not indexed": func(t *testing.T, d *Database, _ []decision.ID) bool {
			removeStateIndex(t, d, decision.ID{})
			return false
		},
		"upgraded": func(t *testing.T, d *Database, _ []decision.ID) bool {
			removeStateIndex(t, d, decision.ID{})
			require.NoError(t, d.loadState(false))
			isComplete, err := d.IndexMigratedSummaries(benchmarkStart)
			require.NoError(t, err)
			require.False(t, isComplete, "the first call had nothing to index")
			return true
		},
	} {
		t.Run(name, func(t *testing.T) {
			d, random := openInMemory(t), rand.New(rand.NewPCG(3, 3))
			ids := addRandomStates(t, d, random)
			isIndexed, matchCount, surplusCount := prepare(t, d, ids), 0, 0
			for range 500 {
				sample, err := d.FindSummary(choose(random, ids))
				require.NoError(t, err)
				now := sample.ID.CreatedAt().Add(choose(random, []time.Duration{0, 90 * time.Second, 10 * time.Minute, oneDay}))
				view := sample.BuildGroupView(now)
				selection := Selection{Member: choose(random, []fleet.StationID{0, 0, sample.Stations[0], 12}), Now: now, Filter: Filter{
					Status: choose(random, []decision.Status{"", view.Status}), Group: choose(random, []protocol.Group{"", view.Group}),
					Execution: choose(random, []decision.Execution{"", view.Execution}), Confirmation: choose(random, []decision.Confirmation{"", view.Confirmation}),
				}}
				isMismatch := func(summary *Summary) bool {
					return !selection.Filter.Matches(new(summary.BuildGroupView(now))) || selection.Member != 0 && !slices.Contains(summary.Stations, selection.Member)
				}
				span := Span{From: choose(random, []decision.ID{{}, choose(random, ids)}), IsDescending: random.IntN(2) == 0}
				expected, err := d.ListAll(span)
				require.NoError(t, err)
				expected = slices.DeleteFunc(expected, isMismatch)
				actual := listInPages(t, d, selection, span, 1+random.IntN(40))
				matchCount, surplusCount = matchCount+len(expected), surplusCount+len(actual)-len(expected)
				require.Equal(t, append([]*Summary{}, expected...), append([]*Summary{}, slices.DeleteFunc(actual, isMismatch)...), "%+v in %+v", selection, span)
			}
			require.Greater(t, matchCount, 1000)
			require.Equal(t, isIndexed, surplusCount < matchCount/2, "%d decisions beside %d matches", surplusCount, matchCount)
		})
	}
}

func listInPages(t *testing.T, d *Database, selection Selection, span Span, pageSize int) (summaries []*Summary) {
	for span.Limit = pageSize; ; {
		page, err := d.ListSelected(selection, span)
		require.NoError(t, err)
		if summaries = append(summaries, page...); len(page) < pageSize {
			return summaries
		}
		if span.From = page[pageSize-1].ID; !span.IsDescending {
			span.From = span.From.GetNext()
		}
	}
}
