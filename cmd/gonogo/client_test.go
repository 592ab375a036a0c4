package main

import (
	"context"
	"encoding/json"
	"encoding/pem"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
	"github.com/pelham-grid/gonogo/internal/server/daemon"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

// startScriptedStation names the station in the environment.
func startScriptedStation(t *testing.T) *apitest.Station {
	station := apitest.Start(t)
	t.Setenv("GONOGO_API", station.Address)
	t.Setenv("GONOGO_TOKEN", apitest.Token)
	return station
}

func TestProposeExitCodes(t *testing.T) {
	station := startScriptedStation(t)
	for _, test := range []struct {
		script apitest.Script
		code   int
		text   string
	}{
		{apitest.Script{OpenedStatus: decision.StatusGo}, 0, "outcome GO"},
		{apitest.Script{OpenedStatus: decision.StatusNoGo}, 3, "outcome NO-GO"},
		{apitest.Script{OpenedStatus: decision.StatusAbstained}, 4, "split bound 1/50"},
		{apitest.Script{OpenedStatus: decision.StatusUnsaved}, 5, "UNSAVED"},
		{apitest.Script{Err: &decision.Error{Code: decision.CodeInvalid, Field: "members", Message: "m"}}, 2, "members: m"},
		{apitest.Script{Err: &decision.Error{Code: decision.CodeBusy, RetryAfter: time.Second}}, 6, "retry after 1s"},
		{apitest.Script{Err: &decision.Error{Code: decision.CodeInfeasible, Nearest: &decision.Plan{Rounds: 9, Deadline: time.Minute}}}, 7, "--deadline 1m0s --rounds 9"},
		{apitest.Script{Err: &decision.Error{Code: decision.CodeUnavailable}}, 8, "unavailable"},
		{apitest.Script{Err: &decision.Error{Code: decision.CodeConflict}}, 10, "conflict"},
		{apitest.Script{Err: context.DeadlineExceeded}, 12, "idempotency key"},
	} {
		station.Update(func(script *apitest.Script) { *script = test.script })
		requireCommand(t, test.code, test.text, "propose", "close tie", "--members", "east, west")
	}
	requireCommand(t, 2, "--max-risk is 0", "propose", "a", "-m", "east", "--max-risk", "0")
	requireCommand(t, 2, "missing ACTION", "propose", "-m", "east")
	requireCommand(t, 2, `unexpected argument "tie" after ACTION`, "propose", "close", "tie", "-m", "east")
	requireCommand(t, 2, "not yes or no", "propose", "a", "-m", "east", "--vote", "maybe")
	requireCommand(t, 9, `"code":"not_found"`, "get", "--json", decision.ID{}.String())
	t.Setenv("GONOGO_TOKEN", "wrong")
	requireCommand(t, 11, "unauthorized", "events")
}

func TestClientCommandsEscapeUserText(t *testing.T) {
	station := startScriptedStation(t)
	const action = "é\x1b[2J\u009b\u202e\n\U000e0041"
	view := apitest.NewView(time.Now(), 1, decision.StatusPending)
	view.Spec.Action = action
	station.Store(view, decision.EventProposed)
	id := view.Spec.ID.String()
	for _, args := range [][]string{{"events", "--count", "1"}, {"list"}, {"inspect", id, "--wait", "0"}, {"vote", id, "YES"}} {
		requireCommand(t, 0, `é\x1b[2J\u009b\u202e\n\U000e0041`, args...)
	}
	var decoded client.Decision
	output := requireCommand(t, 5, `\u009b\u202e`, "get", id, "--json")
	if err := json.Unmarshal([]byte(output), &decoded); err != nil || decoded.Action != action || decoded.Vote != client.VoteYes {
		t.Errorf("decoded %+v, error %v", decoded, err)
	}
}

func TestHistoryPlanAndStatusCommands(t *testing.T) {
	station := startScriptedStation(t)
	old := apitest.NewView(time.Now().Add(-48*time.Hour), 1, decision.StatusNoGo)
	station.Store(old)
	station.Store(apitest.NewView(time.Now(), 2, decision.StatusGo))
	station.Update(func(script *apitest.Script) {
		script.Plans = decision.PlanTable{
			Chosen:       decision.Plan{Rounds: 50, Deadline: 20 * time.Second, CommitAt: 9 * time.Second, ExpectedBytes: 4200, PredictedGo: 0.99999, Topology: "relay"},
			Alternatives: []decision.Plan{{Rounds: 10, Deadline: 5 * time.Second, PredictedGo: 0.99, Topology: "relay"}},
		}
		script.Status.Peers = []engine.PeerStatus{{Station: 2, Reachable: true, RoundTrip: 240 * time.Millisecond, Loss: 0.2}}
	})
	if output := requireCommand(t, 0, `"outcome":"go"`, "list", "--json"); strings.Count(output, "\n") != 1 {
		t.Errorf("list of the last hour:\n%s", output)
	}
	requireCommand(t, 0, old.Spec.ID.String(), "list", "--since", "3d", "--outcome", "NO-GO")
	requireCommand(t, 0, "newer decisions exist", "list", "--since", "2000-01-01", "--limit", "1")
	requireCommand(t, 2, `--since "soon"`, "list", "--since", "soon")
	exported := requireCommand(t, 0, "id,created_at,", "export")
	if _, rows, _ := strings.Cut(exported, "\n"); !strings.HasPrefix(rows, old.Spec.ID.String()+",") {
		t.Errorf("export does not start with the oldest decision:\n%s", exported)
	}
	requireCommand(t, 2, `{"code":"invalid"`, "export", "--json", "--member", "nobody")
	requireCommand(t, 0, "5s 0s 0s 10 1/10 99% 0s 0s 0 relay - 20s 0s 9s 50 1/50 99.99% 0s 0s 4200 relay yes", "plan", "-m", "east")
	requireCommand(t, 0, "east yes 240ms 20%", "status")
	station.Update(func(script *apitest.Script) { script.Status = engine.Status{NotReadyReason: "starting"} })
	requireCommand(t, 8, "starting", "status")
}

func TestDrainWaitsForTheExit(t *testing.T) {
	station := startScriptedStation(t)
	requireCommand(t, 1, "still draining", "drain", "--timeout", "50ms")
	station.Update(func(script *apitest.Script) { script.Status.Draining = false })
	go func() {
		for isDraining := false; !isDraining && t.Context().Err() == nil; {
			station.Update(func(script *apitest.Script) { isDraining = script.Status.Draining })
			time.Sleep(300 * time.Millisecond)
		}
		station.Stop()
	}()
	requireCommand(t, 0, "north has stopped", "drain")
}

func TestClientConnectsFromConfigFileOverTLS(t *testing.T) {
	station := apitest.Start(t)
	secured := httptest.NewTLSServer(httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: station.Address}))
	defer secured.Close()
	directory := t.TempDir()
	config := daemon.DefaultConfig()
	config.Station, config.FleetFile, config.KeyFile, config.DataDirectory = "north", "fleet.csv", "station.key", "."
	config.API = daemon.APIConfig{ListenAddress: secured.Listener.Addr().String(), TLSCertificateFile: "api.pem", TLSKeyFile: "api.key"}
	configFile, tokenFile := filepath.Join(directory, "node.yaml"), filepath.Join(directory, "api.token")
	for _, err := range []error{
		config.WriteFile(configFile),
		os.WriteFile(tokenFile, []byte(apitest.Token+"\r\n"), 0o600),
		os.WriteFile(filepath.Join(directory, "api.pem"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: secured.Certificate().Raw}), 0o600),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	t.Setenv("GONOGO_TOKEN", "another station's token")
	requireCommand(t, 0, "station north", "status", "--config", configFile)
	requireCommand(t, 8, "certificate", "status", "--api", secured.URL, "--token-file", tokenFile)
	requireCommand(t, 2, "name the station", "status", "--config", filepath.Join(directory, "absent.yaml"))
	if err := os.Remove(tokenFile); err != nil {
		t.Fatal(err)
	}
	requireCommand(t, 8, "not running", "status", "--config", configFile)
	requireCommand(t, 2, "read API token", "status", "--config", configFile, "--token-file", tokenFile)
}

func TestVoteWaitsForTheProposal(t *testing.T) {
	station := startScriptedStation(t)
	view := apitest.NewView(time.Now(), 1, decision.StatusPending)
	time.AfterFunc(3*retryInterval, func() { station.Store(view, decision.EventProposed) })
	requireCommand(t, 0, `"vote":"yes"`, "vote", view.Spec.ID.String(), "yes", "--json")
}

func TestInterruptIsNotReportedAsAnUnreachableStation(t *testing.T) {
	startScriptedStation(t)
	var stderr strings.Builder
	root := newRootCommand()
	root.SetArgs([]string{"get", "--wait", decision.ID{}.String()})
	root.SetErr(&stderr)
	ctx, cancel := context.WithCancel(t.Context())
	time.AfterFunc(50*time.Millisecond, cancel)
	if code := executeRoot(ctx, root); code != exitCodeFailure || !strings.Contains(stderr.String(), "interrupted") {
		t.Errorf("exit code %d and %q, expected %d and \"interrupted\"", code, stderr.String(), exitCodeFailure)
	}
}
