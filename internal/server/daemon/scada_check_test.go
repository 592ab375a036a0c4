package daemon

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/fleet/fleettest"
)

func TestCheckRefusesAScadaFileThatCannotWork(t *testing.T) {
	configs, declared := createFleet(t, 3)
	declared[2].IsCentre = true
	config := configs[2]
	fleettest.Save(t, config.FleetFile, declared)
	expired := configs[0]
	writeCertificate(t, &expired, time.Now().Add(-time.Minute))
	directory := t.TempDir()
	config.ScadaFile = filepath.Join(directory, "scada.yaml")
	configPath := filepath.Join(directory, "node.yaml")
	require.NoError(t, config.WriteFile(configPath))
	first := declared[0].Name
	pair := fmt.Sprintf("members: [%s, %s]", first, declared[1].Name)
	for _, test := range []struct{ keys, otherLines, expected string }{
		{pair + ", max_risk: 0.002, deadline: 20s, vote_time: 3s", "", ""},
		{pair + ", max_risk: 0", "", "actions[0].max_risk"},
		{pair + ", deadline: 0s", "", "actions[0].deadline"},
		{pair + ", vote_time: 0s", "", "actions[0].vote_time"},
		{pair + ", max_risk: 0.0000001", "", "actions[0].max_risk"},
		{pair + ", vote_time: 30s, deadline: 5s", "", "actions[0].deadline"},
		{pair + ", deadline: 500ms", "", "actions[0].deadline"},
		{"members: [" + first + ", eats]", "", `actions[0].members: the fleet has no station "eats"`},
		{"members: [" + first + ", " + first + "]", "", "is listed twice"},
		{"members: [" + first + ", " + declared[2].Name + "]", "", "cannot be a member"},
		{pair, fmt.Sprintf("tls: {certificate_file: %[1]q, key_file: %[2]q, client_ca_file: %[1]q}", expired.API.TLSCertificateFile, expired.API.TLSKeyFile), "the SCADA certificate expired"},
	} {
		require.NoError(t, os.WriteFile(config.ScadaFile, fmt.Appendf(nil,
			"listen_address: 127.0.0.1:2404\ncommon_address: 1\nmasters: [{name: ems, address: 127.0.0.1}]\nactions: [{action: close, command: 1, value: on, %s}]\n%s",
			test.keys, test.otherLines), 0o600))
		if _, err := CheckConfig(configPath); test.expected == "" {
			require.NoError(t, err)
		} else {
			assert.ErrorContains(t, err, test.expected, test.keys)
		}
	}
}
