package centre_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// saveFailedAttempt has every member report that it failed.
func (s *scriptedFleet) saveFailedAttempt() decision.Record {
	record := s.newRecord(time.Now().Add(-time.Hour))
	record.Result, record.Confirmation, record.Failed = decision.ResultFailed, decision.ConfirmationFailed, protocol.AllMembers(len(record.Spec.Members))
	s.saveRecord(&record)
	return record
}

func setRetryOf(t testing.TB, retry, previous *decision.Spec) {
	var err error
	retry.RetryOf = previous.ID
	retry.Lineage, err = decision.NewRetryLineage(previous, &decision.Request{})
	require.NoError(t, err)
}

func TestEvidenceAtTheCentreStopsARetryOfAnyAttempt(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, addEvidence := range map[string]func(s *scriptedFleet, first decision.Record) decision.ID{
		"conflicting result": func(s *scriptedFleet, first decision.Record) decision.ID {
			first.HasConflictingResult = true
			s.saveRecord(&first, first.Spec.Members[1:]...)
			return first.Spec.ID
		},
		"undelivered resolution": func(s *scriptedFleet, first decision.Record) decision.ID {
			s.setDownStations(first.Spec.Members...)
			_, err := s.centre.Resolve(s.t.Context(), first.Spec.ID, decision.Resolution{Note: "found closed", Switched: 1}, 0, []int{1}, "operator")
			require.NoError(s.t, err)
			s.setDownStations()
			return first.Spec.ID
		},
		"completed retry": func(s *scriptedFleet, first decision.Record) decision.ID {
			completed := s.newRecord(time.Now().Add(-time.Minute))
			setRetryOf(s.t, &completed.Spec, &first.Spec)
			s.saveRecord(&completed)
			return completed.Spec.ID
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startScriptedFleet(t)
			first := s.saveFailedAttempt()
			vetoed := decision.Record{Spec: s.newRecord(time.Now().Add(-10 * time.Minute)).Spec, Durable: protocol.Durable{Outcome: protocol.OutcomeNoGo}, Group: protocol.GroupAllNoGo}
			setRetryOf(t, &vetoed.Spec, &first.Spec)
			s.saveRecord(&vetoed)
			retry := buildKeyedRequest(vetoed.Spec.Members...)
			retry.RetryOf = vetoed.Spec.ID
			// The first use of the key ends without an answer, and opens nothing.
			s.setAnswerCall(func(call *feed.Call, reply *feed.Reply) *feed.Reply {
				if clear(s.openedByKey); call.Operation == feed.OperationOpen {
					return &feed.Reply{}
				}
				return reply
			})
			_, _, err := s.centre.Open(t.Context(), retry)
			require.ErrorContains(t, err, "the decision may be open")
			s.setAnswerCall(nil)
			switched := addEvidence(s, first)
			for _, retry.IdempotencyKey = range []string{retry.IdempotencyKey, "new key"} {
				_, _, err = s.centre.Open(t.Context(), retry)
				require.ErrorContains(t, err, "attempt "+switched.String()+" of this action has switched")
			}
			require.Zero(t, s.countOpened(), "opened decisions")
		})
	}
}
