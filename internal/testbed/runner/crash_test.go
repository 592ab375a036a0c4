package runner

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/server/daemon"
	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

func drainStation(t *testing.T, configPath string) error {
	config, err := daemon.LoadConfig(configPath)
	if err != nil {
		return err
	}
	token, err := os.ReadFile(config.GetTokenFile())
	if err != nil {
		return err
	}
	station, err := client.New(client.Config{Address: config.API.ListenAddress, Token: string(token)})
	if err == nil {
		_, err = station.Drain(t.Context())
	}
	return err
}

func TestUnrequestedExitFailsTheRunAndItsHistory(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	options, collector := newTestOptions(t, roleNode), new(check.Collector)
	options.Sink = history.Tee{collector.NewPart("run"), sinkFunc(func(entry *history.Entry) {
		if entry.Kind == history.KindOpen && entry.Request == 1 {
			if err := drainStation(t, filepath.Join(options.Directory, stationsName, "s0003", configName)); err != nil {
				t.Log("the station may have exited before it answered:", err)
			}
		}
	})}
	require.ErrorContains(t, Run(t.Context(), options), "exited unexpectedly")
	result, err := collector.Check(check.Options{Tolerance: testTolerance})
	require.NoError(t, err)
	require.Equal(t, 1, result.ViolationsByRule[check.RuleStationCrashed], "count of crashes")
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func TestExitBeforeTheLoadFailsTheRunAndItsHistory(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	options, collector := newTestOptions(t, roleNode), new(check.Collector)
	options.Hosts = &Hosts{Addresses: leaseHostAddresses(t)[:1], StartAt: time.Now().Add(2 * hostStartDelay).UTC()}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options.Sink = history.Tee{collector.NewPart("run"), sinkFunc(func(entry *history.Entry) {
		if entry.Kind == history.KindOpen {
			cancel()
		}
	})}
	log := options.Log.(*lockedLog)
	// The history begins only after this line has been logged.
	options.Log = writerFunc(func(line []byte) (int, error) {
		if strings.Contains(string(line), "all stations are ready") {
			t.Log("drain:", drainStation(t, filepath.Join(options.Directory, stationsName, "s0003", configName)))
			testutil.WaitUntil(t, "the exit is logged", func() bool { return strings.Contains(log.String(), "EXITED UNEXPECTEDLY") })
			time.Sleep(crashRestartDelay / 2)
		}
		return log.Write(line)
	})
	require.ErrorIs(t, Run(ctx, options), ErrInterrupted, "Run")
	result, err := collector.Check(check.Options{Tolerance: testTolerance})
	require.NoError(t, err)
	require.Equal(t, 1, result.ViolationsByRule[check.RuleStationCrashed], "count of crashes")
}
