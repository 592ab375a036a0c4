package control

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
)

const operationLine = "d \"close\"\n"

// fixture is a controller whose station knows only the decision "d".
type fixture struct {
	*controller
	logPath string
}

func newFixture(t *testing.T, stateText, log string, stationResult client.Result) fixture {
	stored := client.Decision{ID: "d", Result: stationResult}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = json.NewDecoder(r.Body).Decode(&stored) // Only a report has a body.
		_ = json.NewEncoder(w).Encode(stored)
	}))
	t.Cleanup(server.Close)
	station, err := client.New(client.Config{Address: server.URL})
	require.NoError(t, err)
	directory := t.TempDir()
	logPath := filepath.Join(directory, "operations.log")
	require.NoError(t, os.WriteFile(logPath, []byte(log), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "state.json"), []byte(stateText), 0o600))
	file, err := loadState(directory, []string{trialDevice})
	require.NoError(t, err)
	return fixture{&controller{
		station: station, switchgear: newSwitchgear(&config.Config{Directory: directory}), file: file, tasks: &errgroup.Group{},
		interlocks: station.NewInterlocks(file.state.Interlocks, nil), logger: slog.New(slog.DiscardHandler),
	}, logPath}
}

func (f fixture) requireEnd(t *testing.T, expectedLog string, expectedResult client.Result) {
	t.Helper()
	require.NoError(t, f.tasks.Wait())
	log, err := os.ReadFile(f.logPath)
	require.NoError(t, err)
	stored, err := f.station.Get(t.Context(), "d", 0)
	require.NoError(t, err)
	require.Equal(t, []any{expectedLog, expectedResult, false}, []any{string(log), stored.Result, f.file.hasOperation("d")})
}

// The state files have the format of the former example controller.
func TestInterruptedOperationIsReadBackAndNeverRepeated(t *testing.T) {
	for name, test := range map[string]struct {
		log                                  string
		savedResult, stationResult, expected client.Result
	}{
		"before the command":            {"", "", "", client.ResultFailed},
		"after its read-back":           {operationLine, client.ResultSwitched, "", client.ResultSwitched},
		"after a failure":               {operationLine, client.ResultFailed, "", client.ResultFailed},
		"another controller has result": {"", "", client.ResultSwitched, client.ResultSwitched},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, fmt.Sprintf(`{"stream":{"cursor":"c"},"interlock_holder":"d",
				"operation":{"decision_id":"d","action":"close","expires_at":"2100-01-01T00:00:00Z","result":%q}}`, test.savedResult), test.log, test.stationResult)
			require.Equal(t, []string{"c", "d"}, []string{f.file.state.Stream.Cursor, f.interlocks.GetHolder(trialDevice)})
			require.NoError(t, f.finishOperation(t.Context(), f.file.state.Operations["d"], client.Event{}))
			f.requireEnd(t, test.log, test.expected)
		})
	}
}

func TestExecuteNeedsTheInterlockAndTheWindow(t *testing.T) {
	for name, test := range map[string]struct {
		holder         string
		windowLeft     time.Duration
		expectedLog    string
		expectedResult client.Result
	}{
		"both":         {"d", time.Hour, operationLine, client.ResultSwitched},
		"no window":    {"d", -time.Millisecond, "", client.ResultFailed},
		"no interlock": {"other", time.Hour, "", ""},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, fmt.Sprintf(`{"interlocks":{"operations":%q}}`, test.holder), "", "")
			f.startOperation(t.Context(), client.Event{Type: client.EventExecute, Decision: client.Decision{ID: "d", Action: "close"}, ExpiresAt: time.Now().Add(test.windowLeft),
				SentAt: &client.ClockReading{}, ValidFor: client.Duration(test.windowLeft)}, func(*state) {})
			f.requireEnd(t, test.expectedLog, test.expectedResult)
		})
	}
}
