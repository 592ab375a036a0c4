package daemon

import (
	"errors"
	"net/netip"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// PublishingConfig makes a node accept signed revisions of the fleet file from the network, and refuse unsigned files.
type PublishingConfig struct {
	// Signers are the public keys of the signing keys. Without any, the node takes no revision from the network.
	Signers []string `yaml:"signers,omitempty"`
	// MinSerial is the lowest serial number that the node starts with.
	MinSerial int `yaml:"min_serial,omitempty"`
	// RelayAddress and RelayKey name the node that a station with no usable fleet file fetches one from.
	RelayAddress string `yaml:"relay_address,omitempty"`
	RelayKey     string `yaml:"relay_key,omitempty"`
}

func (c *PublishingConfig) isEnabled() bool { return len(c.Signers) > 0 }

// parseSigners requires a valid configuration.
func (c *PublishingConfig) parseSigners() (signers []fleet.Signer) {
	for _, text := range c.Signers {
		signer, _ := fleet.ParseSigner(text)
		signers = append(signers, signer)
	}
	return signers
}

// parseRelay requires a valid configuration. It returns nil if that names no relay.
func (c *PublishingConfig) parseRelay() *fleet.Station {
	if c.RelayAddress == "" {
		return nil
	}
	key, _ := fleet.ParsePublicKey(c.RelayKey)
	return &fleet.Station{Address: netip.MustParseAddrPort(c.RelayAddress), PublicKey: key}
}

func (c *PublishingConfig) validate() error {
	var problems []error
	require := func(isValid bool, field, format string, args ...any) {
		if !isValid {
			problems = append(problems, newFieldError("publishing."+field, format, args...))
		}
	}
	for index, text := range c.Signers {
		_, err := fleet.ParseSigner(text)
		require(err == nil, "signers", "key %d %v", index+1, err)
	}
	require(len(c.Signers) <= fleet.MaxSigners, "signers", "has %d keys, above the limit of %d", len(c.Signers), fleet.MaxSigners)
	require(c.MinSerial >= 0, "min_serial", "%d is negative", c.MinSerial)
	require(c.MinSerial == 0 || c.isEnabled(), "min_serial", "needs publishing.signers")
	if c.RelayAddress != "" || c.RelayKey != "" {
		address, err := netip.ParseAddrPort(c.RelayAddress)
		require(err == nil && address.Port() != 0 && !address.Addr().IsUnspecified(), "relay_address", "%q is not a relay's IP address and port, such as 192.0.2.10:7400", c.RelayAddress)
		_, err = fleet.ParsePublicKey(c.RelayKey)
		require(err == nil, "relay_key", "%v", err)
		require(c.MinSerial > 0, "relay_address", "needs publishing.min_serial, or the relay could supply any earlier revision")
	}
	return errors.Join(problems...)
}
