package daemon

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/otfabric/go-iec104/asdu"
	iec104client "github.com/otfabric/go-iec104/client"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/fleet/fleettest"
)

func TestScadaFileErrorsNameTheCause(t *testing.T) {
	shipped, err := os.ReadFile("../../../deploy/scada.yaml")
	require.NoError(t, err)
	config := &Config{Station: "north", ScadaFile: filepath.Join(t.TempDir(), "scada.yaml")}
	for _, test := range []struct{ old, replacement, expected string }{
		{"# A control", "\ufeff# A control", ""},
		{"value: on", "value: ON, deadline: 30s, max_risk: 0.01", ""},
		{"[north, east]", "[007, east]", ""},
		{"members: [north, east], ", "", "actions[0].members: needs the names of the group"},
		{"127.0.0.1:2404", "2404", `listen_address: "2404" is not`},
		{"common_address: 1", "common_address: 65535", "common_address: is required, from 1 to 65534"},
		{"# tls:", "tls:", "scada.crt: no such file"},
		{"# tls:", "tls: {} #", "tls: needs certificate_file"},
		{"# tls:", "tls: #", "tls: has no value"},
		{"# tls:", "tls: {} #", "tls: needs certificate_file"},
		{"# tls:", "---\ntls:", "expected one YAML document"},
		{"address: 127.0.0.1,", "address: 0.0.0.0,", "is not the IP address of one host"},
		{"can_operate:", "operate:", `unknown field "operate"`},
		{"value: off", "value: on", "actions[1]: has the command and value of actions[0]"},
		{"value: off", "value: 1", `expected on or off, got "1"`},
		{"state: 2002", "state: 1001", "the address 1001 is that of actions[0].command too"},
		{"command: 1001, value: off", "value: off", "the address 0 is outside"},
		{"priority: urgent", "priority: high", "expected normal or urgent"},
		{"priority: urgent", "deadline: 2h", "deadline: 2h0m0s is outside"},
		{"priority: urgent", "max_skew: 3s", "max_skew: 3s is outside 0s to 2s"},
		{"split:", "splits:", "alarms.splits: is not the name of an alarm"},
	} {
		require.Contains(t, string(shipped), test.old)
		require.NoError(t, os.WriteFile(config.ScadaFile, []byte(strings.Replace(string(shipped), test.old, test.replacement, 1)), 0o600))
		if _, err := loadScadaConfig(config, true); test.expected == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, test.expected)
		}
	}
	_, err = loadScadaConfig(config, false)
	require.ErrorContains(t, err, "only a control centre")
}

func TestScadaWithTLSServesOnlyAMasterWithItsCertificate(t *testing.T) {
	testutil.SkipIfShort(t)
	configs, declared := createFleet(t, 2)
	declared[1].IsCentre = true
	fleettest.Save(t, configs[1].FleetFile, declared)
	// Each of these only holds the paths of one certificate.
	own, listed, other := configs[1], configs[0], Config{KeyFile: filepath.Join(t.TempDir(), "other")}
	expiry := time.Now().Add(time.Hour)
	roots := writeCertificate(t, &own, expiry)
	writeCertificate(t, &listed, expiry)
	writeCertificate(t, &other, expiry)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	configs[1].ScadaFile = filepath.Join(filepath.Dir(own.KeyFile), "scada.yaml")
	require.NoError(t, os.WriteFile(configs[1].ScadaFile, fmt.Appendf(nil,
		"listen_address: %s\ncommon_address: 1\nmasters: [{name: ems, address: 127.0.0.1}]\nalarms: {split: 1}\ntls: {certificate_file: %q, key_file: %q, client_ca_file: %q}\n",
		listener.Addr(), filepath.Base(own.API.TLSCertificateFile), own.API.TLSKeyFile, listed.API.TLSCertificateFile), 0o600))
	centre := startReadyStations(t, configs)[1]

	interrogate := func(options ...iec104client.Option) error {
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		master, err := iec104client.Dial(ctx, listener.Addr().String(), options...)
		if err == nil {
			defer master.Close()
			_, err = master.Interrogate(ctx, 1, asdu.QOIStation)
		}
		return err
	}
	withCertificate := func(holder *Config) iec104client.Option {
		certificate, err := loadCertificate(holder)
		require.NoError(t, err)
		return iec104client.WithTLS(&tls.Config{RootCAs: roots, Certificates: []tls.Certificate{*certificate}})
	}
	require.NoError(t, interrogate(withCertificate(&listed)))
	require.Error(t, interrogate(withCertificate(&other)))
	require.Error(t, interrogate(iec104client.WithTLS(&tls.Config{RootCAs: roots})))
	require.Error(t, interrogate())
	centre.stop(t)
}
