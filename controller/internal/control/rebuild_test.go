package control

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
)

func TestRebuildOutlastsAFailingListAndReportsAnIncompleteOne(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		var listCount atomic.Int64
		station := s.startStation(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var response any = client.Page{Incomplete: "a damaged block", Decisions: []client.Decision{{ID: "d", Action: "only require", Vote: client.VoteYes}}}
			if r.URL.Path == "/v1/decisions" && listCount.Add(1) < 3 {
				w.WriteHeader(http.StatusServiceUnavailable)
				response = client.Error{Code: client.CodeUnavailable}
			}
			_ = json.NewEncoder(w).Encode(response)
		}), nil)
		var log strings.Builder
		s.restoration.station, s.restoration.logger = station, slog.New(slog.NewTextHandler(&log, nil))
		require.NoError(t, s.restoration.rebuildState(s.ctx))
		require.Equal(t, map[string]string{"Q1": "d"}, s.file.state.Interlocks)
		require.Regexp(t, "ALARM.*a damaged block", log.String())
	})
}

func TestDecisionThatIsRecoveredAfterTheRebuildGetsItsInterlockOnce(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		require.NoError(t, s.restoration.rebuildState(s.ctx))
		deliverAlarm := func(action string, createdAt time.Time) {
			decision := client.Decision{ID: action, Action: action, CreatedAt: createdAt, Outcome: client.OutcomeGo, Confirmation: client.ConfirmationFailed}
			require.NoError(t, s.handleEvent(s.ctx, client.Event{Type: client.EventFailed, Decision: decision}, client.StreamState{}))
		}
		deliverAlarm("close 1", scriptedTime.Add(-time.Minute))
		deliverAlarm("close 3", scriptedTime.Add(time.Minute))
		require.Equal(t, []string{"close 1"}, s.interlocks.ListHolders())
		require.NoError(t, s.interlocks.Release("close 1"))
		deliverAlarm("close 1", scriptedTime.Add(-time.Minute))
		require.Empty(t, s.interlocks.ListHolders())
	})
}

func TestPulseOfADecisionThatIsRecoveredAfterTheRebuildIsEnded(t *testing.T) {
	for name, test := range map[string]struct {
		edit          func(*client.Decision)
		expectedIsSet bool
	}{
		"no result": {func(*client.Decision) {}, false},
		"resolved":  {func(d *client.Decision) { d.Resolution = &client.Resolution{} }, false},
		"NO-GO":     {func(d *client.Decision) { d.Outcome = client.OutcomeNoGo }, true},
		"test":      {func(d *client.Decision) { d.Test = true }, true},
		"reported":  {func(d *client.Decision) { d.Result = client.ResultSwitched }, true},
	} {
		t.Run(name, func(t *testing.T) {
			runSubstation(t, "50ms", func(t *testing.T, s *substation) {
				s.server.updateState(func(state *serverState) { state.units[1].coils[1] = true })
				require.NoError(t, s.restoration.rebuildState(s.ctx))
				decision := client.Decision{
					ID: "close 1", Action: "close 1", CreatedAt: scriptedTime.Add(-time.Minute),
					Outcome: client.OutcomeGo, Reason: client.ReasonRecovered, Execution: client.ExecutionUnknown,
				}
				test.edit(&decision)
				require.NoError(t, s.handleEvent(s.ctx, client.Event{Type: client.EventDecided, Decision: decision}, client.StreamState{}))
				time.Sleep(time.Minute)
				require.Equal(t, test.expectedIsSet, s.server.getUnit(1).coils[1])
				require.Zero(t, s.server.getUnit(1).commandCount)
			})
		})
	}
}

func TestRecoveredAlarmIsReleasedOnlyByAGoThatFollowedItBeforeTheLoss(t *testing.T) {
	for name, test := range map[string]struct {
		action               string
		createdAt, executeAt time.Duration
		isTest               bool
		expectedVote         client.Vote
	}{
		"later GO":               {"close both", -time.Minute, -time.Minute, false, client.VoteYes},
		"other devices":          {"close 3", -time.Minute, -time.Minute, false, client.VoteNo},
		"test decision":          {"close both", -time.Minute, -time.Minute, true, client.VoteNo},
		"executed first":         {"close both", -time.Hour, -time.Hour, false, client.VoteNo},
		"created after the loss": {"close both", time.Second, time.Second, false, client.VoteNo},
	} {
		t.Run(name, func(t *testing.T) {
			runSubstation(t, "50ms", func(t *testing.T, s *substation) {
				require.NoError(t, s.restoration.rebuildState(s.ctx))
				alarm := s.updateDecision("close 1", func(d *client.Decision) {
					d.CreatedAt, d.ExecuteAt = scriptedTime.Add(-time.Hour-time.Second), scriptedTime.Add(-time.Hour+time.Second)
					d.Outcome, d.Confirmation = client.OutcomeGo, client.ConfirmationFailed
				})
				require.NoError(t, s.handleEvent(s.ctx, client.Event{Type: client.EventFailed, Decision: alarm}, client.StreamState{}))
				s.updateDecision(test.action, func(d *client.Decision) {
					d.CreatedAt, d.ExecuteAt, d.Test = scriptedTime.Add(test.createdAt), scriptedTime.Add(test.executeAt), test.isTest
					d.Outcome, d.Confirmation = client.OutcomeGo, client.ConfirmationCompleted
				})
				s.updateDecision("only require", func(d *client.Decision) { d.VoteBy = scriptedTime })
				require.Equal(t, test.expectedVote, s.proposeAction("only require").Vote)
			})
		})
	}
}

func TestRebuildKeepsTheAlarmOfADecisionThatWaitedForANewerOne(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.updateDecision("close 1", func(d *client.Decision) {
			d.Vote, d.Outcome, d.Confirmation, d.ExecuteAt = client.VoteYes, client.OutcomeGo, client.ConfirmationFailed, scriptedTime.Add(-time.Minute)
		})
		// The list has this one first, as the newer.
		s.updateDecision("close both", func(d *client.Decision) {
			d.Vote, d.Outcome, d.Confirmation, d.ExecuteAt = client.VoteYes, client.OutcomeGo, client.ConfirmationCompleted, scriptedTime.Add(-2*time.Minute)
		})
		require.NoError(t, s.restoration.rebuildState(s.ctx))
		require.Equal(t, "close 1", s.file.state.Interlocks["Q1"])
	})
}

func TestPositionIsNoResultOfADecisionWhoseRecordsWereBothLost(t *testing.T) {
	for name, test := range map[string]struct {
		reason             client.Reason
		execution          client.Execution
		isListedAtTheStart bool
		expected           client.Result
	}{
		"recovered after the rebuild":  {client.ReasonRecovered, client.ExecutionMissed, false, ""},
		"recovered before the rebuild": {client.ReasonRecovered, client.ExecutionUnknown, true, ""},
		"the station kept its record":  {"", client.ExecutionMissed, true, client.ResultFailed},
	} {
		t.Run(name, func(t *testing.T) {
			runSubstation(t, "50ms", func(t *testing.T, s *substation) {
				addDecision := func() client.Decision {
					return s.updateDecision("close 1", func(d *client.Decision) {
						d.CreatedAt, d.ExecuteAt = scriptedTime.Add(-time.Hour), scriptedTime.Add(-time.Hour)
						d.Vote, d.Outcome, d.Confirmation, d.Reason, d.Execution = client.VoteYes, client.OutcomeGo, client.ConfirmationFailed, test.reason, test.execution
					})
				}
				if test.isListedAtTheStart {
					addDecision()
				}
				require.NoError(t, s.restoration.rebuildState(s.ctx))
				s.replaceInterlocks(s.file.state.Interlocks)
				if pending, found := s.file.findOperation("close 1"); found {
					require.NoError(t, s.finishOperation(s.ctx, pending, client.Event{}))
				}
				if !test.isListedAtTheStart {
					require.NoError(t, s.handleEvent(s.ctx, client.Event{Type: client.EventFailed, Decision: addDecision()}, client.StreamState{}))
				}
				s.startSupervision()
				time.Sleep(time.Minute)
				require.Equal(t, []string{"close 1"}, s.interlocks.ListHolders())
				require.Equal(t, test.expected, s.getDecision("close 1").Result)
			})
		})
	}
}
