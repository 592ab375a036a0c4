package daemon

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelham-grid/gonogo/internal/base/durable"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/fleetsync"
	"github.com/pelham-grid/gonogo/internal/server/access"
)

const (
	minTokenBytes = 16
	maxTokenBytes = 1024
)

// membership is a fleet file and a key that agree with each other.
type membership struct {
	fleet *fleet.Fleet
	self  *fleet.Station
	key   fleet.PrivateKey
	// snapshot is that of fleet, or nil without publishing.
	snapshot *fleetsync.Snapshot
}

func findMembership(config *Config, stations *fleet.Fleet) (membership, error) {
	key, err := fleet.LoadPrivateKey(config.KeyFile)
	if err != nil && stations.FindByName(config.Station) != nil {
		return membership{}, &fieldError{field: "key_file", cause: err}
	}
	return matchMembership(config, stations, key)
}

// unknownStationError is a configured name that a fleet lacks.
type unknownStationError struct {
	description string
	// keyOwner is the name that the fleet has for the configured key, or empty.
	keyOwner string
}

func (e *unknownStationError) Error() string {
	if e.keyOwner == "" {
		return e.description
	}
	return fmt.Sprintf("%s; key_file belongs to another name, so write station: %q", e.description, e.keyOwner)
}

// matchMembership uses no disk.
func matchMembership(config *Config, stations *fleet.Fleet, key fleet.PrivateKey) (membership, error) {
	self, public := stations.FindByName(config.Station), key.DerivePublicKey()
	if self == nil {
		source := config.FleetFile
		if config.Publishing.isEnabled() {
			source = fmt.Sprint("with serial number ", stations.GetSerial())
		}
		unknown := &unknownStationError{description: fmt.Sprintf("%q is not in the fleet file %s", config.Station, source)}
		if index := slices.IndexFunc(stations.Stations(), func(s fleet.Station) bool { return s.PublicKey == public }); index >= 0 {
			unknown.keyOwner = stations.Stations()[index].Name
		}
		return membership{}, &fieldError{field: "station", cause: unknown}
	}
	if public != self.PublicKey {
		return membership{}, newFieldError("key_file", "%s has the public key %s, but the fleet file lists %s for station %s",
			config.KeyFile, public, self.PublicKey, self.Name)
	}
	return membership{fleet: stations, self: self, key: key}, nil
}

// getUDPAddress returns the address to bind. The fleet file's address may be that of a NAT router.
func (m membership) getUDPAddress(config *Config) netip.AddrPort {
	switch {
	case config.ListenAddress != "":
		return netip.MustParseAddrPort(config.ListenAddress) // Config.validate has parsed it.
	case m.self.Address.Addr().IsLoopback():
		return m.self.Address
	default:
		// Go binds this wildcard for IPv6 too, where the host has it.
		return netip.AddrPortFrom(netip.IPv4Unspecified(), m.self.Address.Port())
	}
}

func loadToken(config *Config) (string, error) {
	const field = "api.token_file"
	path := config.GetTokenFile()
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return "", &fieldError{field: field, cause: err}
	case info.Mode().Perm()&0o007 != 0:
		return "", newFieldError(field, "%s has mode %04o, which admits every user; use 0600 or 0640", path, info.Mode().Perm())
	case info.Size() > maxTokenBytes:
		return "", newFieldError(field, "%s has %d bytes, above the limit of %d", path, info.Size(), maxTokenBytes)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return "", &fieldError{field: field, cause: err}
	}
	token := strings.TrimSpace(string(content))
	if len(token) < minTokenBytes || strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return "", newFieldError(field, "%s must hold one word of at least %d printable ASCII characters", path, minTokenBytes)
	}
	return token, nil
}

func loadNamedTokens(config *Config) ([]access.Token, error) {
	if config.API.TokensFile == "" {
		return nil, nil
	}
	tokens, err := access.ReadFile(config.API.TokensFile)
	if err != nil {
		return nil, &fieldError{field: "api.tokens_file", cause: err}
	}
	return tokens, nil
}

// removeRestoredToken deletes a default token that has come back with a copy of the data directory, since it may have been replaced.
func (d *daemon) removeRestoredToken() error {
	path := d.config.GetTokenFile()
	if !d.driver.store.IsRestoredCopy() || filepath.Dir(path) != filepath.Clean(d.config.DataDirectory) {
		return nil
	}
	if err := os.Remove(path); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return &fieldError{field: "api.token_file", cause: err}
	}
	d.logger.Warn("the data directory is a restored copy, so its default token is replaced", "token_file", path)
	return nil
}

// createTokenIfAbsent needs no write access to the directory if the file exists.
func createTokenIfAbsent(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := durable.CreateFile(path, []byte(rand.Text()+"\n"), 0o600); !errors.Is(err, os.ErrExist) {
		return err
	}
	return nil
}
