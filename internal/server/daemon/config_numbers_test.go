package daemon

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConfigNumbersAreDecimalOrRefused(t *testing.T) {
	for _, text := range []string{
		"retention_days: 365", "retention_days: 0365", "retention_days: +365 # a year", `retention_days: "0365"`,
		"retention_days: &days 0365", "<<: {retention_days: 0365}", "retention_days:\n  0365",
	} {
		t.Run(text, func(t *testing.T) {
			config, err := loadConfigText(t, t.TempDir(), minimalConfig+text+"\ndefault_risk: 1e-3\n")
			require.NoError(t, err)
			require.Equal(t, []any{365, 0.001}, []any{config.RetentionDays, config.DefaultRisk}, "retention and risk")
		})
	}
	for _, text := range []string{
		"retention_days: 1.825", "retention_days: 1.000", `retention_days: "1.825"`, "retention_days: 1,825", "retention_days: 1 825",
		"retention_days: 0x16d", "retention_days: 0o365", "retention_days: 1_0", "retention_days: 18446744073709551981",
		"retention_days: !!float 1.825", "retention_days: [1]", "risk_ceiling: 0x1", "default_risk: 0x1p-4",
	} {
		t.Run(text, func(t *testing.T) {
			_, err := loadConfigText(t, t.TempDir(), minimalConfig+text+"\n")
			requireErrorText(t, err, `node.yaml:5: \w+: .*decimal`)
		})
	}
}

func TestConfigKeepsTextThatLooksNumeric(t *testing.T) {
	config, err := loadConfigText(t, t.TempDir(), "station: 007\nfleet_file: 1.10\nkey_file: 0x1f\ndata_directory: 0123\n")
	require.NoError(t, err)
	actual := []string{config.Station, filepath.Base(config.FleetFile), filepath.Base(config.KeyFile), filepath.Base(config.DataDirectory)}
	require.Equal(t, []string{"007", "1.10", "0x1f", "0123"}, actual, "name and paths")
}
