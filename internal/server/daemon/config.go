package daemon

import (
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

// Limits of the configuration.
const (
	minClockError     = 10 * time.Millisecond
	maxClockError     = time.Minute
	minRisk           = 1.0 / protocol.MaxRounds
	minRetentionDays  = 1
	maxRetentionDays  = 100 * 365
	minConfirmTimeout = time.Second
	maxConfirmTimeout = 10 * time.Minute
)

const day = 24 * time.Hour

// Config is a station's configuration file. Start from DefaultConfig.
type Config struct {
	// Station is this station's name in the fleet file.
	Station       string `yaml:"station"`
	FleetFile     string `yaml:"fleet_file"`
	KeyFile       string `yaml:"key_file"`
	DataDirectory string `yaml:"data_directory"`
	// ListenAddress is the UDP address to bind. If empty, it is the port of the station's address in
	// the fleet file, on all interfaces unless that address is loopback.
	ListenAddress string `yaml:"listen_address,omitempty"`
	// BackupInterface is the network interface of the backup link that the fleet file declares.
	BackupInterface string `yaml:"backup_interface,omitempty"`
	// BackupListenAddress is ListenAddress for that link. Without a backup_address in the fleet file, the default port is the primary link's.
	BackupListenAddress string `yaml:"backup_listen_address,omitempty"`

	MaxClockError time.Duration `yaml:"max_clock_error"`
	RiskCeiling   float64       `yaml:"risk_ceiling"`
	DefaultRisk   float64       `yaml:"default_risk"`
	RetentionDays int           `yaml:"retention_days"`
	// ConfirmTimeout is the time from the end of the execution window to the unconfirmed alarm.
	ConfirmTimeout time.Duration `yaml:"confirm_timeout"`

	Publishing PublishingConfig `yaml:"publishing,omitempty"`

	// ScadaFile, if set, makes a control centre serve IEC 104.
	ScadaFile string `yaml:"scada_file,omitempty"`

	API APIConfig `yaml:"api"`
	Log LogConfig `yaml:"log"`
}

// APIConfig configures the HTTP server.
type APIConfig struct {
	// ListenAddress needs TLS unless it is loopback. Port 0 selects a free port.
	ListenAddress string `yaml:"listen_address"`
	// TokenFile holds the bearer token, and is generated if absent. If empty, it is api.token in
	// the data directory.
	TokenFile string `yaml:"token_file,omitempty"`
	// TokensFile holds the named tokens, and may be absent. In a configuration file it defaults to
	// tokens.yaml beside that file.
	TokensFile         string `yaml:"tokens_file,omitempty"`
	TLSCertificateFile string `yaml:"tls_certificate_file,omitempty"`
	TLSKeyFile         string `yaml:"tls_key_file,omitempty"`
	// EnablePprof serves /debug/pprof/ without a token. It is off by default because stacks can leak
	// a live threshold; turn it on only to diagnose a station that is out of service.
	EnablePprof bool `yaml:"enable_pprof,omitempty"`
}

// LogConfig configures the log on standard error.
type LogConfig struct {
	// Level is debug, info, warn or error.
	Level string `yaml:"level"`
	// Format is text or json.
	Format string `yaml:"format"`
}

// DefaultConfig returns the defaults. Station, FleetFile, KeyFile and DataDirectory have none.
func DefaultConfig() Config {
	settings := engine.DefaultSettings()
	return Config{
		MaxClockError:  settings.MaxClockError,
		RiskCeiling:    settings.RiskCeiling,
		DefaultRisk:    settings.DefaultRisk,
		RetentionDays:  int(settings.Retention / day),
		ConfirmTimeout: settings.ConfirmTimeout,
		API:            APIConfig{ListenAddress: "127.0.0.1:7480"},
		Log:            LogConfig{Level: "info", Format: "text"},
	}
}

// GetTokenFile returns the path of the API token.
func (c *Config) GetTokenFile() string {
	if c.API.TokenFile != "" {
		return c.API.TokenFile
	}
	return filepath.Join(c.DataDirectory, "api.token")
}

func (c *Config) getSettings() engine.Settings {
	return engine.Settings{
		MaxClockError:  c.MaxClockError,
		RiskCeiling:    c.RiskCeiling,
		DefaultRisk:    c.DefaultRisk,
		Retention:      time.Duration(c.RetentionDays) * day,
		ConfirmTimeout: c.ConfirmTimeout,
	}
}

// fieldError blames one key of the configuration file, given as a dotted path.
type fieldError struct {
	field string
	cause error
}

func newFieldError(field, format string, args ...any) error {
	return &fieldError{field: field, cause: fmt.Errorf(format, args...)}
}

func (e *fieldError) Error() string { return e.field + ": " + e.cause.Error() }

func (e *fieldError) Unwrap() error { return e.cause }

// validate checks everything that needs no other file, and reports all problems.
func (c *Config) validate() error {
	var problems []error
	require := func(isValid bool, field, format string, args ...any) {
		if !isValid {
			problems = append(problems, newFieldError(field, format, args...))
		}
	}
	const addressSyntax = "%q is not an IP address and port, such as 127.0.0.1:7480"

	require(c.Station != "", "station", "is required")
	require(c.FleetFile != "" || c.Publishing.RelayAddress != "", "fleet_file", "is required")
	require(c.KeyFile != "", "key_file", "is required")
	require(c.DataDirectory != "", "data_directory", "is required")
	_, err := netip.ParseAddrPort(c.ListenAddress)
	require(c.ListenAddress == "" || err == nil, "listen_address", addressSyntax, c.ListenAddress)
	_, err = unix.NewIfreq(c.BackupInterface)
	require(err == nil && !strings.ContainsAny(c.BackupInterface, "/: \t"), "backup_interface", "%q is not the name of a network interface, such as wwan0", c.BackupInterface)
	_, err = netip.ParseAddrPort(c.BackupListenAddress)
	require(c.BackupListenAddress == "" || err == nil, "backup_listen_address", addressSyntax, c.BackupListenAddress)
	require(c.BackupListenAddress == "" || c.BackupInterface != "", "backup_listen_address", "needs backup_interface")

	require(c.MaxClockError >= minClockError && c.MaxClockError <= maxClockError,
		"max_clock_error", "%v is outside %v to %v", c.MaxClockError, minClockError, maxClockError)
	require(c.RiskCeiling >= minRisk && c.RiskCeiling <= 1, "risk_ceiling", "%v is outside %v to 1", c.RiskCeiling, minRisk)
	require(c.DefaultRisk >= minRisk && c.DefaultRisk <= c.RiskCeiling,
		"default_risk", "%v is outside %v to risk_ceiling (%v)", c.DefaultRisk, minRisk, c.RiskCeiling)
	require(c.RetentionDays >= minRetentionDays && c.RetentionDays <= maxRetentionDays,
		"retention_days", "%d is outside %d to %d", c.RetentionDays, minRetentionDays, maxRetentionDays)
	require(c.ConfirmTimeout >= minConfirmTimeout && c.ConfirmTimeout <= maxConfirmTimeout,
		"confirm_timeout", "%v is outside %v to %v", c.ConfirmTimeout, minConfirmTimeout, maxConfirmTimeout)

	hasCertificate, hasKey := c.API.TLSCertificateFile != "", c.API.TLSKeyFile != ""
	require(hasKey || !hasCertificate, "api.tls_certificate_file", "needs api.tls_key_file")
	require(hasCertificate || !hasKey, "api.tls_key_file", "needs api.tls_certificate_file")
	apiAddress, err := netip.ParseAddrPort(c.API.ListenAddress)
	require(err == nil, "api.listen_address", addressSyntax, c.API.ListenAddress)
	require(err != nil || apiAddress.Addr().IsLoopback() || hasCertificate, "api.listen_address",
		"%s is not a loopback address, so api.tls_certificate_file and api.tls_key_file are required", apiAddress)
	require(err != nil || apiAddress.Addr().IsLoopback() || !c.API.EnablePprof, "api.enable_pprof",
		"needs a loopback api.listen_address, not %s", apiAddress)

	var level slog.Level
	require(level.UnmarshalText([]byte(c.Log.Level)) == nil, "log.level", "%q is not debug, info, warn or error", c.Log.Level)
	require(c.Log.Format == "text" || c.Log.Format == "json", "log.format", "%q is not text or json", c.Log.Format)
	return errors.Join(append(problems, c.Publishing.validate())...)
}
