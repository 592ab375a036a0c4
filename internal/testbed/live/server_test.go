package live

import (
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/testbed/runner"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// startTestServer serves a testbed whose stations have not been started.
func startTestServer(t *testing.T) (*Server, *Client) {
	t.Helper()
	return startServerWithFleet(t, "{stations: 4, towers: 2, centres: 1}")
}

func startServerWithFleet(t *testing.T, fleetYAML string) (*Server, *Client) {
	t.Helper()
	parsed, err := scenario.Parse([]byte("{fleet: " + fleetYAML + ", network: {loss: 0}, load: {group_size: {min: 2, max: 2}}}"))
	if err != nil {
		t.Fatal(err)
	}
	testbed, err := runner.Open(runner.Config{World: parsed.Expand(), Directory: t.TempDir(), Log: io.Discard, NodeCommand: []string{os.Args[0], nodeArgument}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(testbed.Close)
	server, err := Start(testbed, Options{RunsStations: true, Log: io.Discard})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Close)
	control, err := NewClient(testbed.GetDirectory())
	if err != nil {
		t.Fatal(err)
	}
	return server, control
}

func TestCutDropsDatagramsUntilItIsHealed(t *testing.T) {
	server, control := startTestServer(t)
	proxy := server.testbed.GetProxy()
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(proxy.GetPrivateAddress(0)))
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	sendAndWait := func(isExpected func(NetworkStatus) bool) {
		t.Helper()
		if _, err := socket.WriteToUDPAddrPort([]byte("datagram"), proxy.GetPublicAddress(1)); err != nil {
			t.Fatal(err)
		}
		for timeout := time.Now().Add(20 * time.Second); ; time.Sleep(10 * time.Millisecond) {
			status, err := control.GetNetworkStatus(t.Context())
			if isExpected(status) {
				return
			} else if err != nil || time.Now().After(timeout) {
				t.Fatalf("status is %+v, %v", status, err)
			}
		}
	}
	if _, err := control.AddFault(t.Context(), FaultRequest{Kind: scenario.FaultLinkCut, Targets: []string{"S0001", "s0000"}}); err != nil {
		t.Fatal(err)
	}
	sendAndWait(func(s NetworkStatus) bool { return s.Drops["link_cut"] == 1 && len(s.Faults) == 1 })
	if _, err := control.Heal(t.Context(), HealRequest{}); err != nil {
		t.Fatal(err)
	}
	sendAndWait(func(s NetworkStatus) bool { return s.Forwarded == 1 && len(s.Faults) == 0 })
}

func TestInvalidFaultsAreRefusedWithTheCause(t *testing.T) {
	_, control := startTestServer(t)
	for expected, request := range map[string]FaultRequest{
		`no tower "t09"; the names are t00 to t01`: {Kind: scenario.FaultTowerOutage, Targets: []string{"t09"}},
		"two different stations":                   {Kind: scenario.FaultLinkCut, Targets: []string{"s0000", "s0000"}},
		"no station is named":                      {Kind: scenario.FaultPartition},
		"loss is 60":                               {Kind: scenario.FaultLoss, Loss: 60},
		"for is -1s":                               {Kind: scenario.FaultLoss, For: client.Duration(-time.Second)},
		`kind is "kill"`:                           {Kind: scenario.FaultKill},
	} {
		if _, err := control.AddFault(t.Context(), request); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestCallsNeedTheTokenAndTheSameOrigin(t *testing.T) {
	server, _ := startTestServer(t)
	token := "Bearer " + server.testbed.GetToken()
	for expected, header := range map[int]http.Header{
		http.StatusOK:           {"Authorization": {token}, "Sec-Fetch-Site": {"same-origin"}},
		http.StatusUnauthorized: {"Sec-Fetch-Site": {"same-origin"}},
		http.StatusForbidden:    {"Authorization": {token}, "Sec-Fetch-Site": {"cross-site"}},
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.url+"/testbed/state", strings.NewReader("{}"))
		if err != nil {
			t.Fatal(err)
		}
		request.Header = header
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if response.StatusCode != expected {
			t.Errorf("headers %v gave status %d, expected %d", header, response.StatusCode, expected)
		}
	}
}
