package daemon

import (
	"bytes"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/fleet/fleettest"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

func TestSocketSendsFromFleetAddressUnlessBoundToAnother(t *testing.T) {
	for listenAddress, expected := range map[string]string{"0.0.0.0:0": "127.0.0.9", "127.0.0.5:0": "127.0.0.5"} {
		sender, receiver := openTestSocket(t, listenAddress), openTestSocket(t, "127.0.0.1:0")
		sender.setSourceAddress(netip.MustParseAddr("127.0.0.9"))
		sender.sendDatagrams([]engine.Datagram{{Address: receiver.getLocalAddress(), Payload: []byte{1}}})
		_, source, err := receiver.connection.ReadFromUDPAddrPort(make([]byte, 1))
		require.NoError(t, err)
		require.Equal(t, expected, source.Addr().String(), "source of a socket on "+listenAddress)
	}
}

func TestCheckConfigFindsWhatWouldStopTheStation(t *testing.T) {
	configs, _ := createFleet(t, 2)
	directory := t.TempDir()
	path, danglingLink := filepath.Join(directory, "node.yaml"), filepath.Join(directory, "link")
	require.NoError(t, os.Symlink("absent", danglingLink))
	for _, test := range []struct {
		modify   func(*Config)
		expected string
	}{
		{func(c *Config) { c.DataDirectory = "new/nested" }, ""},
		{func(c *Config) { c.DataDirectory = path }, "data_directory: .*not a directory$"},
		{func(c *Config) { c.DataDirectory = path + "/data" }, "data_directory: .*not a directory$"},
		{func(c *Config) { c.DataDirectory = danglingLink }, "data_directory: .*no such file or directory$"},
		{func(c *Config) { c.API.TokenFile = "token" }, ""},
		{func(c *Config) { c.API.TokenFile = "absent/token" }, "api.token_file: .*cannot be generated"},
		{func(c *Config) { c.ListenAddress = "[::]:7400" }, ""},
		{func(c *Config) { c.ListenAddress = "[::1]:7400" }, `listen_address: .*no address family in common with station "s1"`},
	} {
		config := configs[0]
		test.modify(&config)
		require.NoError(t, config.WriteFile(path))
		if _, err := CheckConfig(path); test.expected == "" {
			require.NoError(t, err)
		} else {
			requireErrorText(t, err, test.expected)
		}
	}
}

func TestQuotedStationNamesSurviveYAML(t *testing.T) {
	configs, stations := createFleet(t, 2)
	path := filepath.Join(t.TempDir(), "node.yaml")
	for _, name := range []string{"Mill Lane", "Plant #2", "Yard: north", "[Old] Côte S/S", `"B" d'été`, "007", "1e3", "null", "no", "*x", "? x", "2027-01-08"} {
		stations[0].Name = name
		fleettest.Save(t, configs[0].FleetFile, stations)
		text := fmt.Sprintf("station: %q\nfleet_file: %q\nkey_file: %q\ndata_directory: data\n", name, configs[0].FleetFile, configs[0].KeyFile)
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		if _, err := CheckConfig(path); err != nil {
			t.Errorf("%q: %v", name, err)
		}
	}
}

func TestServiceUnitAgreesWithCheckConfig(t *testing.T) {
	content, err := os.ReadFile("../../../deploy/gonogo.service")
	require.NoError(t, err)
	unit := string(content)
	for _, expected := range []string{"\nStateDirectory=" + strings.TrimPrefix(serviceStateDirectory, "/var/lib/") + "\n", "gonogo node wait-for-clock\n"} {
		if !strings.Contains(unit, expected) {
			t.Errorf("the unit lacks %q", expected)
		}
	}
	hidesPaths := regexp.MustCompile(`(?m)^(ProtectSystem|ProtectHome|PrivateTmp|DynamicUser|ReadOnlyPaths|InaccessiblePaths)=`)
	require.Zero(t, hidesPaths.FindString(unit), "the setting that hides a data directory which CheckConfig accepts")
	timeout, err := time.ParseDuration(regexp.MustCompile(`TimeoutStartSec=(\d+m)in`).FindStringSubmatch(unit)[1])
	if err != nil || timeout <= maxClockWaitUptime {
		t.Errorf("TimeoutStartSec is %v (%v), expected more than %v", timeout, err, maxClockWaitUptime)
	}
}

func TestConfirmationAlarmsNameMembers(t *testing.T) {
	configs, stations := createFleet(t, 2)
	stations[1].Name = "Ford, East"
	fleettest.Save(t, configs[0].FleetFile, stations)
	declared, err := fleet.Load(configs[0].FleetFile)
	require.NoError(t, err)
	view := decision.View{FailedBy: []fleet.StationID{1}, Unreported: []fleet.StationID{2, 9}}
	for eventType, expected := range map[decision.EventType]string{
		decision.EventFailed: `failed_by=s0`, decision.EventUnconfirmed: `unreported="\"Ford, East\",#9"`,
	} {
		var output bytes.Buffer
		logEvent(slog.New(slog.NewTextHandler(&output, nil)), declared, &decision.Event{Type: eventType, View: view})
		if !strings.Contains(output.String(), "level=ERROR") || !strings.Contains(output.String(), expected) {
			t.Errorf("the log is %q, expected an error with %s", &output, expected)
		}
	}
}

func TestStationSendsFromItsFleetAddress(t *testing.T) {
	configs, stations := createFleet(t, 2)
	configs[0].ListenAddress = "0.0.0.0:0"
	peer := openTestSocket(t, stations[1].Address.String())
	station := startStation(t, configs[0])
	go func() {
		for t.Context().Err() == nil {
			// The call cannot succeed without the peer, but makes the station contact it.
			_, _ = station.Open(t.Context(), client.OpenRequest{Members: []string{"s1"}, Action: "test", Vote: client.VoteYes})
			time.Sleep(100 * time.Millisecond)
		}
	}()
	_, source, err := peer.connection.ReadFromUDPAddrPort(make([]byte, 1))
	require.NoError(t, err)
	require.Equal(t, netip.AddrPortFrom(stations[0].Address.Addr(), station.udpAddress.Port()), source, "source")
}

func TestClonesAreLoggedOncePerChange(t *testing.T) {
	_, stations := createFleet(t, 2)
	declared, err := fleet.New(stations)
	require.NoError(t, err)
	var output bytes.Buffer
	var previous []fleet.StationID
	for _, current := range [][]fleet.StationID{nil, {2}, {2}, {1, 2}, nil, nil} {
		logClones(slog.New(slog.NewTextHandler(&output, nil)), declared, previous, current)
		previous = current
	}
	require.Equal(t, []string{"ERROR", "stations=s1", "ERROR", "stations=s0,s1", "INFO"}, regexp.MustCompile(`ERROR|INFO|stations=.*`).FindAllString(output.String(), -1), "levels and stations")
}
