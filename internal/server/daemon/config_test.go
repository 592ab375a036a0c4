package daemon

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/storage/store"
)

const minimalConfig = "station: s0\nfleet_file: fleet.csv\nkey_file: s0.key\ndata_directory: /data\n"

func loadConfigText(t *testing.T, directory, text string) (Config, error) {
	t.Helper()
	path := filepath.Join(directory, "node.yaml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return LoadConfig(path)
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !regexp.MustCompile(expected).MatchString(err.Error()) {
		t.Errorf("error is %v, expected a match of %q", err, expected)
	}
}

func TestConfigVariantsLoadAlike(t *testing.T) {
	directory := t.TempDir()
	expected := DefaultConfig()
	expected.Station, expected.DataDirectory = "s0", "/data"
	expected.FleetFile, expected.KeyFile = filepath.Join(directory, "fleet.csv"), filepath.Join(directory, "s0.key")
	expected.API.TokensFile = filepath.Join(directory, "tokens.yaml")
	writtenPath := filepath.Join(directory, "written.yaml")
	require.NoError(t, expected.WriteFile(writtenPath))
	written, err := os.ReadFile(writtenPath)
	require.NoError(t, err)
	for name, text := range map[string]string{
		"plain":            minimalConfig,
		"BOM and CRLF":     "\ufeff" + strings.ReplaceAll(minimalConfig, "\n", "\r\n\r\n"),
		"document marker":  "# title\n---\n" + minimalConfig,
		"empty sections":   minimalConfig + "api:\n  #enable_pprof: true\nlog:\n",
		"partial sections": minimalConfig + "api: {enable_pprof: false}\nlog:\n  level: info\n",
		"WriteFile":        string(written),
	} {
		t.Run(name, func(t *testing.T) {
			config, err := loadConfigText(t, directory, text)
			require.NoError(t, err)
			require.Equal(t, expected, config, "config")
		})
	}
}

func TestConfigErrorsNameLineAndCause(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                                       `expected one YAML document`,
		"just text":                                              `node.yaml:1: expected lines`,
		"station: s0\n":                                          `(?s)fleet_file: is required.*key_file: is required`,
		strings.Repeat("#", maxConfigBytes+1):                    `limit of 65536 bytes`,
		minimalConfig + "staton: a\n":                            `node.yaml:5: unknown field "staton"`,
		minimalConfig + "station: a\n":                           `node.yaml:5: .*"station" already defined`,
		minimalConfig + "api:\n  port: 1\n":                      `node.yaml:6: unknown field "port"`,
		minimalConfig + "max_clock_error: 400\n":                 `node.yaml:5: .*max_clock_error.*400`,
		minimalConfig + "max_clock_error: soon\n":                `node.yaml:5: max_clock_error: .*"soon"`,
		minimalConfig + "max_clock_error: 2h\n":                  `node.yaml:5: max_clock_error: 2h0m0s is outside 10ms to 1m0s`,
		minimalConfig + "risk_ceiling: .nan\n":                   `node.yaml:5: risk_ceiling: ".nan" is not a decimal number`,
		minimalConfig + "risk_ceiling: 10%\n":                    `node.yaml:5: .*risk_ceiling`,
		minimalConfig + "default_risk: 0.5\n":                    `node.yaml:5: default_risk: 0.5 .* risk_ceiling \(0.1\)`,
		minimalConfig + "confirm_timeout: 1h\n":                  `node.yaml:5: confirm_timeout: 1h0m0s is outside 1s to 10m0s`,
		minimalConfig + "retention_days: 0\n":                    `node.yaml:5: retention_days: 0 is outside 1 to`,
		minimalConfig + "listen_address: host\n":                 `node.yaml:5: listen_address: "host" is not an IP address`,
		minimalConfig + "log:\n  level: loud\n":                  `node.yaml:6: log.level: "loud"`,
		minimalConfig + "api:\n  tls_key_file: k\n":              `node.yaml:6: api.tls_key_file: needs api.tls_certificate_file`,
		minimalConfig + "api:\n  listen_address: 0.0.0.0:7480\n": `node.yaml:6: api.listen_address: .* not a loopback address`,
		minimalConfig + "api:\n  listen_address: '[::]:7480'\n  enable_pprof: true\n": `node.yaml:7: api.enable_pprof: needs a loopback`,
	} {
		_, err := loadConfigText(t, t.TempDir(), text)
		requireErrorText(t, err, expected)
	}
}

func TestSampleConfigShowsTheDefaults(t *testing.T) {
	sample, err := os.ReadFile("../../../deploy/node.yaml")
	require.NoError(t, err)
	config, err := loadConfigText(t, t.TempDir(), regexp.MustCompile(`#(\w+: )`).ReplaceAllString(string(sample), "$1"))
	require.NoError(t, err)
	defaults := DefaultConfig()
	defaults.DataDirectory = config.DataDirectory
	require.Equal(t, defaults.getSettings(), config.getSettings(), "settings")
	require.Equal(t, defaults.Log, config.Log, "log")
	require.Equal(t, defaults.API.ListenAddress, config.API.ListenAddress, "API address")
	require.Equal(t, defaults.GetTokenFile(), config.GetTokenFile(), "token file")
}

func TestCheckConfigReadsNamedFiles(t *testing.T) {
	configs, _ := createFleet(t, 2)
	path := filepath.Join(t.TempDir(), "node.yaml")
	checkModified := func(modify func(*Config)) error {
		config := configs[0]
		modify(&config)
		require.NoError(t, config.WriteFile(path))
		_, err := CheckConfig(path)
		return err
	}
	require.NoError(t, checkModified(func(*Config) {}))
	if _, err := os.Stat(configs[0].DataDirectory); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("the check created the data directory (error %v)", err)
	}
	other, _, err := store.Open(store.Options{Directory: configs[1].DataDirectory, Station: 2})
	require.NoError(t, err)
	defer other.Close()
	writeToken := func(token string, mode os.FileMode) func(*Config) {
		return func(c *Config) {
			c.API.TokenFile = filepath.Join(t.TempDir(), "token")
			require.NoError(t, errors.Join(os.WriteFile(c.API.TokenFile, []byte(token), 0o600), os.Chmod(c.API.TokenFile, mode)))
		}
	}
	for expected, modify := range map[string]func(*Config){
		`:1: station: "s9" is not in the fleet file`:   func(c *Config) { c.Station = "s9" },
		`:2: fleet_file: .*no such file`:               func(c *Config) { c.FleetFile += ".absent" },
		`:3: key_file: .* but the fleet file lists`:    func(c *Config) { c.KeyFile = configs[1].KeyFile },
		`:4: data_directory: .* another station`:       func(c *Config) { c.DataDirectory = configs[1].DataDirectory },
		`:\d+: api.token_file: .* mode 0644`:           writeToken("0123456789abcdef", 0o644),
		`:\d+: api.token_file: .* at least 16`:         writeToken("short\n", 0o600),
		`:\d+: api.tls_certificate_file: .* expired a`: func(c *Config) { writeCertificate(t, c, time.Now().Add(-time.Hour)) },
	} {
		requireErrorText(t, checkModified(modify), expected)
	}
}

func TestStationNameKeepsItsSourceText(t *testing.T) {
	for text, expected := range map[string]string{"007": "007", "1.50": "1.50", "True": "True", "0x1F": "0x1F", `"Plant #2"`: "Plant #2"} {
		config, err := loadConfigText(t, t.TempDir(), strings.Replace(minimalConfig, "s0", text, 1))
		require.NoError(t, err)
		require.Equal(t, expected, config.Station, "station")
	}
}

func TestUnknownStationNameIsMatchedByKey(t *testing.T) {
	configs, _ := createFleet(t, 2)
	configs[1].Station = "s"
	_, err := chooseFleet(&configs[1], nil).requireFile()
	requireErrorText(t, err, `"s" is not in the fleet file .* write station: "s1"`)
}
