package daemon

import (
	"log/slog"
	"net/netip"
	"path/filepath"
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
)

// startCentreWithFaults gives each write to a file of the centre's history the error of inject.
func startCentreWithFaults(t *testing.T, config Config, inject func() error) *client.Client {
	listening, exited := make(chan netip.AddrPort, 1), make(chan error, 1)
	options := Options{Logger: slog.New(slog.DiscardHandler), OnListening: func(_, apiAddress netip.AddrPort) { listening <- apiAddress }}
	options.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && filepath.Base(filepath.Dir(operation.Path)) == centreDirectoryName {
			return inject()
		}
		return nil
	}))
	go func() { exited <- Run(t.Context(), config, options) }()
	t.Cleanup(func() { require.NoError(t, <-exited) })
	testutil.WaitUntil(t, "the centre listens", func() bool { return len(listening) > 0 })
	token, err := loadToken(&config)
	require.NoError(t, err)
	centre, err := client.New(client.Config{Address: (<-listening).String(), Token: token})
	require.NoError(t, err)
	t.Cleanup(centre.Close)
	return centre
}

// waitForCentreFault waits until the status and the list of alarms both name cause or, if that is empty, until the centre is ready.
func waitForCentreFault(t *testing.T, centre *client.Client, cause string) {
	t.Helper()
	testutil.WaitUntil(t, "the centre's fault is "+cause, func() bool {
		status, err := centre.GetStatus(t.Context())
		require.NoError(t, err)
		list, err := centre.ListAlarms(t.Context(), 0)
		hasOwnAlarm := slices.ContainsFunc(list.Alarms, func(alarm client.Alarm) bool {
			return slices.Equal(alarm.Stations, []string{status.Station}) && strings.Contains(alarm.Detail, cause)
		})
		return err == nil && status.Ready == (cause == "") && hasOwnAlarm != status.Ready && strings.Contains(status.DiskFault, cause)
	})
}

func TestCentreWithAFaultyDiskSaysSoCancelsAndResumes(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for cause, fault := range map[string]error{"the disk is full": syscall.ENOSPC, "input/output error": syscall.EIO, "stalled": nil} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			_, centres := startFleetWithCentres(t, true)
			request := makeCentreRequest(time.Hour)
			request.VoteTime = client.Duration(10 * time.Minute)
			var isFaulty atomic.Bool
			defer isFaulty.Store(false)
			isFaulty.Store(cause == "the disk is full")
			centres[0].stop(t)
			centre := startCentreWithFaults(t, centres[0].config, func() error {
				for isFaulty.Load() {
					if fault != nil {
						return fault
					}
					time.Sleep(10 * time.Millisecond)
				}
				return nil
			})
			isFaulty.Store(true)
			id := centres[1].openAtCentre(t, request).ID
			waitForCentreFault(t, centre, cause)
			cancelled, err := centre.Cancel(t.Context(), id, "crew on the line")
			require.NoError(t, err)
			require.Equal(t, client.ReasonCancelled, cancelled.Reason, "reason")

			isFaulty.Store(false)
			waitForCentreFault(t, centre, "")
			testutil.WaitUntil(t, "the centre lists the cancelled decision", func() bool {
				page, err := centre.List(t.Context(), client.ListRequest{})
				require.NoError(t, err)
				return len(page.Decisions) == 1 && page.Decisions[0].Reason == client.ReasonCancelled
			})
		})
	}
}
