package main

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
	"github.com/pelham-grid/gonogo/internal/server/api/display"
)

// proposeAndReadRequest runs propose with flags, and returns what reached the station.
func proposeAndReadRequest(t *testing.T, station *apitest.Station, flags ...string) (request decision.Request) {
	t.Helper()
	requireCommand(t, 0, "PENDING", append([]string{"propose", "a", "--no-wait"}, flags...)...)
	station.Update(func(script *apitest.Script) { request = script.Requests[len(script.Requests)-1] })
	return request
}

func TestProposeLeavesTheVoteToTheController(t *testing.T) {
	station := startScriptedStation(t)
	for flags, expected := range map[string]protocol.Vote{
		"": protocol.VoteNone, "--vote yes": protocol.VoteYes, "--vote NO": protocol.VoteNo,
		"--test": protocol.VoteYes, "--test --vote later": protocol.VoteNone,
	} {
		require.Equal(t, expected, proposeAndReadRequest(t, station, strings.Fields("-m east "+flags)...).Vote, "vote with "+flags)
	}
}

func TestProposePassesTimesAndRetry(t *testing.T) {
	station := startScriptedStation(t)
	previous := apitest.NewView(time.Now(), 1, decision.StatusNoGo).Spec.ID
	request := proposeAndReadRequest(t, station, "-m", "east", "--vote-time", "2m", "--execute-at", "2030-01-02T04:00:00+01:00",
		"--retry-of", previous.String(), "--vote", "no", "--note", "lockout")
	require.Equal(t, []any{2 * time.Minute, time.Date(2030, 1, 2, 3, 0, 0, 0, time.UTC), previous, "lockout"}, []any{request.VoteTime, request.ExecuteAt.UTC(), request.RetryOf, request.Note}, "request")
}

func TestMemberNamesSurviveFlagsAndDisplay(t *testing.T) {
	station := startScriptedStation(t)
	names := []string{"Église (Nord) 132/33 kV", "Basalt, East", `Bus "A"`}
	displayed := strings.TrimPrefix(display.FormatEvent(client.Event{Type: client.EventFailed, Decision: client.Decision{FailedBy: names}}, time.Time{}), "  failed         at ")
	for _, flags := range [][]string{
		{"-m", `Église (Nord) 132/33 kV , "Basalt, East", Bus "A"`},
		{"-m", "Église (Nord) 132/33 kV\r\n\"Basalt, East\"\r\n", "-m", `Bus "A"`},
		{"--member", names[0], "--member", names[1], "--member", names[2]},
		{"-m", strings.TrimSuffix(displayed, ": \n")},
	} {
		require.Equal(t, names, proposeAndReadRequest(t, station, flags...).Members, "members")
	}
}

func TestFlagsThatWouldBeIgnoredAreRefused(t *testing.T) {
	station := startScriptedStation(t)
	for expected, flags := range map[string][]string{
		"--idempotency-key is empty":                     {"--idempotency-key", ""},
		"--retry-of is empty":                            {"--retry-of", ""},
		"--config is empty":                              {"--config", ""},
		"not a list of station":                          {"-m", ""},
		"--vote is given 2 times":                        {"--vote", "no", "--vote", "yes"},
		"--vote-time is 0s":                              {"--vote-time", "0"},
		"--deadline is 0s":                               {"--deadline", "0s"},
		`"--min-go" flag: "nan" is not a decimal number`: {"--min-go", "nan"},
		"with a zone":                                    {"--execute-at", "2030-01-02T03:00:00"},
		"not valid UTF-8":                                {"--idempotency-key", "caf\xe9"},
	} {
		requireCommand(t, exitCodeUsage, expected, append([]string{"propose", "a", "-m", "east"}, flags...)...)
	}
	station.Update(func(script *apitest.Script) { require.Zero(t, len(script.Requests), "requests at the station") })
}

func TestRepeatedProposalIsNotReportedAsOpened(t *testing.T) {
	station := startScriptedStation(t)
	station.Update(func(script *apitest.Script) { script.OpenedStatus, script.IsRepeat = decision.StatusGo, true })
	requireCommand(t, 0, "nothing new: this idempotency key belongs to decision", "propose", "a", "-m", "east", "--idempotency-key", "k")
	requireCommand(t, 0, `"repeated":true`, "propose", "a", "-m", "east", "--idempotency-key", "k", "--json")
}

func TestExitCodeInvitesARetryOnlyIfNoMemberSwitches(t *testing.T) {
	station := startScriptedStation(t)
	west := []fleet.StationID{3}
	for _, test := range []struct {
		view decision.View
		code int
		text string
	}{
		{decision.View{Status: decision.StatusPending, MissingVotes: west}, 5, "missing votes west"},
		{decision.View{Status: decision.StatusNoGo, Group: protocol.GroupAllNoGo, Note: "lockout"}, 3, "note lockout"},
		{decision.View{Status: decision.StatusNoGo, Group: protocol.GroupAllNoGo, Reason: "duplicate"}, 13, "may switch or have switched"},
		{decision.View{Status: decision.StatusNoGo, Group: protocol.GroupUncertain}, 13, "another outcome"},
		{decision.View{Status: decision.StatusAbstained}, 13, "another outcome"},
		{decision.View{Status: decision.StatusGo, Group: protocol.GroupUncertain}, 13, "another outcome"},
		{decision.View{Status: decision.StatusGo, Group: protocol.GroupSplit}, 14, "the group split"},
		{decision.View{Status: decision.StatusNoGo, Group: protocol.GroupSplit}, 14, "the group split"},
		{decision.View{Status: decision.StatusGo, Group: protocol.GroupSplit, Confirmation: decision.ConfirmationCompleted}, 14, "the group split"},
		{decision.View{Status: decision.StatusGo, Group: protocol.GroupAllGo, MissedBy: west}, 15, "missed by west"},
		{decision.View{Status: decision.StatusGo, Confirmation: decision.ConfirmationFailed, FailedBy: west}, 15, "failed at west"},
		{decision.View{Status: decision.StatusGo, Confirmation: decision.ConfirmationUnconfirmed, Unreported: west}, 16, "no result from west"},
		{decision.View{Status: decision.StatusGo, Group: protocol.GroupAllGo, Confirmation: decision.ConfirmationPending}, 0, "confirmation pending"},
		{decision.View{Status: decision.StatusGo, Group: protocol.GroupUncertain, Confirmation: decision.ConfirmationCompleted}, 0, "completed"},
	} {
		test.view.Spec = apitest.NewView(time.Now(), 1, test.view.Status).Spec
		station.Store(test.view)
		requireCommand(t, test.code, test.text, "get", test.view.Spec.ID.String())
	}
}

func TestWaitForConfirmationOutlastsGo(t *testing.T) {
	station := startScriptedStation(t)
	for final, code := range map[decision.Confirmation]int{
		decision.ConfirmationCompleted: 0, decision.ConfirmationFailed: 15, decision.ConfirmationUnconfirmed: 16, decision.ConfirmationNone: 16,
	} {
		view := apitest.NewView(time.Now(), 1, decision.StatusGo)
		view.Confirmation = decision.ConfirmationPending
		station.Store(view)
		id := view.Spec.ID.String()
		view.Confirmation = final
		time.AfterFunc(50*time.Millisecond, func() { station.Store(view, decision.EventType(final)) })
		requireCommand(t, code, string(final), "get", id, "--wait-for-confirmation")
	}
}

func TestVoteCancelAndResultCommands(t *testing.T) {
	station := startScriptedStation(t)
	view := apitest.NewView(time.Now(), 1, decision.StatusPending)
	station.Store(view)
	id := view.Spec.ID.String()
	requireCommand(t, 0, "note earth applied", "vote", id, "no", "--note", "earth applied")
	requireCommand(t, 0, "reason cancelled note crew on site", "cancel", id, "--note", "crew on site")
	requireCommand(t, 0, "own result failed", "result", id, "FAILED")
	requireCommand(t, 2, "switched", "result", id, "done")
}

func TestWaitGivesAnUncertainGroupTimeToReconcile(t *testing.T) {
	station := startScriptedStation(t)
	reconciled := apitest.NewView(time.Now(), 1, decision.StatusNoGo)
	uncertain := reconciled
	uncertain.Group = protocol.GroupUncertain
	station.Store(uncertain)
	time.AfterFunc(2*retryInterval, func() { station.Store(reconciled, decision.EventReconciled) })
	requireCommand(t, exitCodeNoGo, "all_no_go", "get", reconciled.Spec.ID.String(), "--wait")
}

func TestProposeAndPlanPassTheirOptions(t *testing.T) {
	station := startScriptedStation(t)
	for flags, expected := range map[string][]any{
		"": {decision.Timing(""), decision.Priority(""), (*time.Duration)(nil), (*float64)(nil)},
		"--execution Earliest --priority URGENT --cancel-time 1m --min-go 0.99": {decision.TimingEarliest, decision.PriorityUrgent, new(time.Minute), new(0.99)},
		"--execution fixed --priority normal --cancel-time 0 --min-go 0":        {decision.TimingFixed, decision.PriorityNormal, new(time.Duration), new(0.0)},
	} {
		for _, command := range []string{"propose a --no-wait", "plan"} {
			requireCommand(t, 0, "", strings.Fields(command+" -m east "+flags)...)
			station.Update(func(script *apitest.Script) {
				request := script.Requests[len(script.Requests)-1]
				require.Equal(t, expected, []any{request.Timing, request.Priority, request.CancelTime, request.MinGo}, command+" "+flags)
			})
		}
	}
}

func TestMaxSkewIsPassedAndShown(t *testing.T) {
	station := startScriptedStation(t)
	for _, command := range []string{"propose a --no-wait", "plan"} {
		requireCommand(t, 0, "", strings.Fields(command+" -m east --execution earliest --max-skew 1.5s")...)
		station.Update(func(script *apitest.Script) {
			require.Equal(t, 1500*time.Millisecond, script.Requests[len(script.Requests)-1].MaxSkew, command)
		})
	}
	view := apitest.NewView(time.Date(2030, 1, 2, 3, 0, 0, 0, time.UTC), 1, decision.StatusGo)
	view.Spec.CutoffSpan, view.Lead, view.Skew = time.Second, 5*time.Second, time.Second
	view.Spec.SetMaxSkew(2 * time.Second)
	station.Store(view)
	requireCommand(t, 0, "max skew 2s execute at 2030-01-02T03:00:14.000Z execute not after 2030-01-02T03:00:16.000Z", "get", view.Spec.ID.String())
}

func TestEarliestExecutionShowsTheLatestTimeUntilGo(t *testing.T) {
	station := startScriptedStation(t)
	createdAt := time.Date(2030, 1, 2, 3, 0, 0, 0, time.UTC)
	view := apitest.NewView(createdAt, 1, decision.StatusPending)
	view.Spec.CutoffSpan, view.Unreachable = time.Second, []fleet.StationID{3}
	station.Store(view)
	id := view.Spec.ID.String()
	requireCommand(t, exitCodeNoOutcome, "execution mode earliest execute at 2030-01-02T03:00:20.000Z or earlier", "get", id)
	requireCommand(t, exitCodeNoOutcome, `"unreachable":["west"]`, "get", id, "--json")
	view.Status, view.Group, view.Lead = decision.StatusGo, protocol.GroupAllGo, 5*time.Second
	station.Store(view)
	requireCommand(t, 0, "execute at 2030-01-02T03:00:15.000Z execute not after 2030-01-02T03:00:17.000Z", "get", id)
}

func TestPlanShowsWaitExposureAndUnreachableMembers(t *testing.T) {
	startScriptedStation(t).Update(func(script *apitest.Script) {
		script.Plans.Chosen = decision.Plan{Rounds: 10, ExpectedWait: 3 * time.Second, ExpectedExposure: time.Second, Unreachable: []fleet.StationID{2}}
	})
	requireCommand(t, 0, `"expected_wait":"3s","expected_exposure":"1s","unreachable":["east"]`, "plan", "-m", "east", "--json")
	requireCommand(t, 0, "3s 1s 0 - yes unreachable, and assumed to return in time: east", "plan", "-m", "east")
}
