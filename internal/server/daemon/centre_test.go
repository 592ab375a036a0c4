package daemon

import (
	"bytes"
	"encoding/csv"
	"errors"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/fleet/fleettest"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

// startFleetWithCentres starts the members s0 to s2, and the centres s3 and s4, of which the second may only observe unless bothOperate.
func startFleetWithCentres(t *testing.T, bothOperate bool) (members, centres []*testStation) {
	configs, declared := createFleet(t, 5)
	declared[3].IsCentre, declared[3].CanOperate, declared[4].IsCentre, declared[4].CanOperate = true, true, true, bothOperate
	for index := range declared[:3] {
		declared[index].Tower = fleet.Tower{Name: "hill", Rate: 3 * declared[index].Link.Rate}
	}
	fleettest.Save(t, configs[0].FleetFile, declared)
	for index := range configs {
		configs[index].ConfirmTimeout = time.Second
	}
	nodes := startReadyStations(t, configs)
	return nodes[:3], nodes[3:]
}

func makeCentreRequest(deadline time.Duration) client.OpenRequest {
	return client.OpenRequest{Members: []string{"s2", "s0", "s1"}, Action: "close breaker 7", Rounds: 10, Deadline: client.Duration(deadline), IdempotencyKey: "order-1"}
}

// openAtCentre repeats the request while its member has only just started, as an operator would.
func (s *testStation) openAtCentre(t *testing.T, request client.OpenRequest) (opened client.Decision) {
	t.Helper()
	testutil.WaitUntil(t, "the centre has opened the decision", func() bool {
		var err error
		opened, err = s.Open(t.Context(), request)
		if _, isIndeterminate := errors.AsType[*client.IndeterminateError](err); !isIndeterminate {
			require.NoError(t, err)
		}
		return err == nil
	})
	return opened
}

func (s *testStation) stop(t *testing.T) {
	s.cancel()
	require.NoError(t, s.waitForExit(t))
}

func (s *testStation) waitForMemberResults(t *testing.T, id string) (found client.Decision) {
	t.Helper()
	testutil.WaitUntil(t, "every member's result is at the centre", func() bool {
		page, err := s.List(t.Context(), client.ListRequest{Filter: client.Filter{Member: "s1"}})
		require.NoError(t, err)
		if index := slices.IndexFunc(page.Decisions, func(d client.Decision) bool { return d.ID == id }); index >= 0 {
			found = page.Decisions[index]
		}
		return found.MemberStates != nil && !slices.ContainsFunc(found.MemberStates, func(state client.MemberState) bool { return state.ResultAt.IsZero() })
	})
	return found
}

func TestCentresOpenOnceAndRecordEveryMember(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	members, centres := startFleetWithCentres(t, true)
	for _, member := range members {
		member.runController(t)
	}
	request := apitest.ExtendDeadline(t, members[0].Client, makeCentreRequest(8*time.Second))
	opened := centres[0].openAtCentre(t, request)
	for _, centre := range centres {
		repeated := centre.openAtCentre(t, request)
		require.Equal(t, []any{opened.ID, true}, []any{repeated.ID, repeated.Repeated}, "repetition")
	}
	request.Members = []string{"s1", "s2"}
	_, err := centres[0].Open(t.Context(), request)
	require.Equal(t, client.CodeConflict, client.GetErrorCode(err), "error for the key with another initiator")

	confirmed, err := centres[1].WaitForConfirmation(t.Context(), opened.ID)
	require.NoError(t, err)
	require.Equal(t, []any{client.OutcomeGo, client.ConfirmationCompleted, "default@s3"}, []any{confirmed.Outcome, confirmed.Confirmation, confirmed.OpenedBy}, "decision")
	inspection, err := centres[0].Inspect(t.Context(), opened.ID, testTimeout)
	for ; client.GetErrorCode(err) == client.CodeTooEarly; inspection, err = centres[0].Inspect(t.Context(), opened.ID, testTimeout) {
		time.Sleep(100 * time.Millisecond)
	}
	require.NoError(t, err)
	require.Equal(t, inspection.Threshold+1, inspection.Members[2].Level, "level of the last member")

	// A centre that has lost its disk gets the history again.
	expected := centres[0].waitForMemberResults(t, opened.ID)
	centres[0].stop(t)
	require.NoError(t, os.RemoveAll(centres[0].config.DataDirectory))
	replaced := startStation(t, centres[0].config)
	require.Equal(t, expected, replaced.waitForMemberResults(t, opened.ID), "decision at the replaced centre")
	for index, member := range members {
		own, err := member.Get(t.Context(), opened.ID, 0)
		require.NoError(t, err)
		require.Equal(t, []time.Time{own.VotedAt, own.ResultAt}, []time.Time{expected.MemberStates[index].VotedAt, expected.MemberStates[index].ResultAt}, "times")
	}
	var export bytes.Buffer
	require.NoError(t, replaced.Export(t.Context(), client.Filter{}, client.FormatCSV, &export))
	rows, err := csv.NewReader(&export).ReadAll()
	require.NoError(t, err)
	require.Equal(t, 2, len(rows), "rows")
	require.Equal(t, len(members), strings.Count(rows[1][slices.Index(rows[0], "members_result_at")], "Z"), "times of results")
}

func TestCentreCancelsThroughAnotherMemberWhenTheInitiatorIsDown(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	members, centres := startFleetWithCentres(t, false)
	members[0].runController(t)
	members[1].runController(t)
	_, err := centres[1].Open(t.Context(), makeCentreRequest(time.Hour))
	require.Equal(t, client.CodeForbidden, client.GetErrorCode(err), "error at the observing centre")
	request := makeCentreRequest(time.Hour)
	request.VoteTime = client.Duration(10 * time.Minute)
	opened := centres[0].openAtCentre(t, request)
	testutil.WaitUntil(t, "the centre shows the missing vote", func() bool {
		pending, err := centres[1].Get(t.Context(), opened.ID, 0)
		return err == nil && slices.Equal(pending.MissingVotes, []string{"s2"})
	})
	members[0].stop(t)
	cancelled, err := centres[0].Cancel(t.Context(), opened.ID, "crew on site")
	require.NoError(t, err)
	require.Equal(t, []any{client.OutcomeNoGo, client.ReasonCancelled, "crew on site", "default@s3"}, []any{cancelled.Outcome, cancelled.Reason, cancelled.Note, cancelled.CancelledBy}, "decision")
}

func TestCentreRaisesAndClosesAlarms(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	members, centres := startFleetWithCentres(t, false)
	centre := centres[0]
	centre.waitForMetric(t, `gonogo_centre_station_alarm{alarm="no_controller",station="s2"} 1`)
	members[0].runController(t)
	members[1].runController(t)
	members[2].runVotingController(t)
	opened := centre.openAtCentre(t, apitest.ExtendDeadline(t, members[0].Client, makeCentreRequest(8*time.Second)))

	waitForAlarms := func(expected ...client.AlarmType) {
		t.Helper()
		testutil.WaitUntil(t, "the centre has the expected alarms", func() bool {
			list, err := centre.ListAlarms(t.Context(), 0)
			return err == nil && slices.EqualFunc(list.Alarms, expected, func(alarm client.Alarm, alarmType client.AlarmType) bool {
				return alarm.Type == alarmType && slices.Equal(alarm.Stations, []string{"s2"})
			})
		})
	}
	waitForAlarms(client.AlarmUnconfirmed)
	_, err := members[2].ReportResult(t.Context(), opened.ID, client.ResultFailed)
	require.NoError(t, err)
	waitForAlarms(client.AlarmFailed)
	centre.waitForMetric(t, `gonogo_open_alarms{alarm="failed"} 1`)
	acknowledged, err := centre.AcknowledgeAlarms(t.Context(), opened.ID, 2)
	require.NoError(t, err)
	require.Equal(t, "default", acknowledged.AcknowledgedBy, "acknowledged_by")
	waitForAlarms()

	_, err = members[0].ListAlarms(t.Context(), 0)
	require.Equal(t, client.CodeNotFound, client.GetErrorCode(err), "error at a station")
}

func TestCentreExportsWhatTheAlertsAndItsManualName(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	_, centres := startFleetWithCentres(t, false)
	centres[0].waitForMetric(t, `gonogo_centre_station_alarm{.*`)
	_, page := centres[0].getPage(t, "/metrics")
	alerts, alertsErr := os.ReadFile("../../../deploy/alerts.yaml")
	manual, manualErr := os.ReadFile("../../../docs/operating/centre.md")
	require.NoError(t, errors.Join(alertsErr, manualErr))
	for _, name := range regexp.MustCompile(`gonogo_\w+`).FindAllString(string(alerts), -1) {
		require.True(t, strings.Contains(page, "\n"+name), name+" is exported")
	}
	for _, match := range regexp.MustCompile(`# TYPE gonogo_centre_(\w+)`).FindAllStringSubmatch(page, -1) {
		require.True(t, strings.Contains(string(manual), "`"+match[1]), match[1]+" is documented")
	}
}

func TestCentreKeepsTheNamesOfADecisionsTime(t *testing.T) {
	t.Parallel()
	members, centres := startFleetWithCentres(t, false)
	centre := centres[0]
	members[0].openVetoed(t, "before", "s1", "s2")
	testutil.WaitUntil(t, "the centre has the decision", func() bool { return len(centre.exportMembersColumn(t, "s1")) == 1 })
	declared, err := fleet.Load(centre.config.FleetFile)
	require.NoError(t, err)
	changed := slices.Delete(slices.Clone(declared.Stations()), 2, 3)
	changed[1].Name = "renamed"
	fleettest.Save(t, centre.config.FleetFile, changed)
	centre.signals <- syscall.SIGHUP
	centre.waitForMetric(t, `gonogo_centre_station_info{.*station="renamed".*`)
	centre.stop(t)
	centre = startStation(t, centre.config)
	members[0].openVetoed(t, "after", "s1")
	testutil.WaitUntil(t, "the centre has both decisions", func() bool {
		return slices.Equal(centre.exportMembersColumn(t, "renamed"), []string{"s0 s1 s2", "s0 renamed"})
	})
	require.Equal(t, []string{"s0 s1 s2"}, centre.exportMembersColumn(t, "s2"), "export for the removed station")
}

// startCentreOnStalledDisk restarts a centre whose history cannot flush its log until isStalled is cleared.
func startCentreOnStalledDisk(t *testing.T, config Config, options Options) (isStalled *atomic.Bool, exited <-chan error) {
	startStation(t, config).stop(t)
	isStalled, isWaiting, result := new(atomic.Bool), new(atomic.Bool), make(chan error, 1)
	isStalled.Store(true)
	options.Logger = slog.New(slog.DiscardHandler)
	options.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isTable := filepath.Base(filepath.Dir(operation.Path)) == centreDirectoryName && filepath.Ext(operation.Path) == ".sst"
		for isTable && operation.Kind == errorfs.OpCreate && isStalled.Load() {
			isWaiting.Store(true)
			time.Sleep(10 * time.Millisecond)
		}
		return nil
	}))
	go func() { result <- Run(t.Context(), config, options) }()
	testutil.WaitUntil(t, "a flush has stalled", isWaiting.Load)
	return isStalled, result
}

func createCentreFleet(t *testing.T) (Config, []fleet.Station) {
	configs, declared := createFleet(t, 4)
	declared[0].IsCentre = true
	fleettest.Save(t, configs[0].FleetFile, declared)
	return configs[0], declared
}

func TestCentreThatWaitsForItsDiskStopsOnSIGTERM(t *testing.T) {
	t.Parallel()
	config, _ := createCentreFleet(t)
	signals := make(chan os.Signal, 1)
	isStalled, exited := startCentreOnStalledDisk(t, config, Options{Signals: signals})
	signals <- syscall.SIGTERM
	testutil.WaitUntil(t, "the centre has exited", func() bool { return len(exited) > 0 })
	require.ErrorIs(t, <-exited, errStoppedWhileOpening, "error")

	isStalled.Store(false)
	testutil.WaitUntil(t, "the abandoned history is closed and opens again", func() bool {
		history, err := database.Open(database.Options{Directory: filepath.Join(config.DataDirectory, centreDirectoryName)})
		return err == nil && history.Close() == nil
	})
}

func TestSIGHUPDuringTheStartIsApplied(t *testing.T) {
	t.Parallel()
	config, declared := createCentreFleet(t)
	signals, listening := make(chan os.Signal), make(chan netip.AddrPort, 1)
	isStalled, exited := startCentreOnStalledDisk(t, config, Options{Signals: signals, OnListening: func(_, apiAddress netip.AddrPort) { listening <- apiAddress }})
	t.Cleanup(func() { require.NoError(t, <-exited) })
	fleettest.Save(t, config.FleetFile, declared[:3])
	signals <- syscall.SIGHUP
	isStalled.Store(false)
	token, err := loadToken(&config)
	require.NoError(t, err)
	centre, err := client.New(client.Config{Address: (<-listening).String(), Token: token})
	require.NoError(t, err)
	defer centre.Close()
	testutil.WaitUntil(t, "the centre lists the 2 remaining stations", func() bool {
		listed, err := centre.ListStations(t.Context())
		require.NoError(t, err)
		return len(listed.Stations) == 2
	})
}
