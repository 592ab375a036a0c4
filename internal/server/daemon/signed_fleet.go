package daemon

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/fleetsync"
)

// With publishing, the accepted fleet is the node's fleet file, and fleet_file is one more way for a revision to arrive.

// loadSignedFile returns the revision in fleet_file if that follows current, and otherwise current, which may be nil.
// An absent or older file is no error, since published revisions do not replace it.
func loadSignedFile(config *Config, current *fleetsync.Snapshot) (*fleetsync.Snapshot, error) {
	content, err := readFleetText(config.FleetFile)
	if config.FleetFile == "" || errors.Is(err, fs.ErrNotExist) {
		return current, nil
	} else if err != nil {
		return current, &fieldError{field: "fleet_file", cause: err}
	}
	next, err := cmp.Or(current, fleetsync.NewEmptySnapshot(nil, config.Publishing.parseSigners())).AcceptFile(content)
	if err == nil {
		return next, nil
	}
	if loaded, loadErr := fleet.Load(config.FleetFile); loadErr == nil && current != nil && loaded.GetSerial() < current.Fleet.GetSerial() {
		return current, nil
	}
	return current, newFieldError("fleet_file", "%s is refused: %w", config.FleetFile, err)
}

// readFleetText returns at most one byte more than a fleet file may have.
func readFleetText(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, fleet.MaxFileBytes+1))
}

// findSignedMembership is findMembership for a verified revision. accepted is the node's earlier fleet, signed or not, or nil.
func findSignedMembership(config *Config, snapshot *fleetsync.Snapshot, accepted *fleet.Fleet) (membership, error) {
	if serial := snapshot.Fleet.GetSerial(); serial < fleet.Serial(config.Publishing.MinSerial) {
		return membership{}, newFieldError("publishing.min_serial", "%d is above the serial number %d of the fleet file", config.Publishing.MinSerial, serial)
	}
	if accepted != nil {
		if err := accepted.CheckSuccessor(snapshot.Fleet); err != nil {
			return membership{}, newFieldError("fleet_file", "the signed fleet does not follow the one that this node has accepted (%s): %w", config.getAcceptedFleetFile(), err)
		}
	}
	member, err := findMembership(config, snapshot.Fleet)
	member.snapshot = snapshot
	return member, err
}

// chooseSignedFleet is chooseFleet with publishing.
func chooseSignedFleet(config *Config, accepted *fleet.Fleet) (choice fleetChoice) {
	var held *fleetsync.Snapshot
	choice.unusableErr = newFieldError("fleet_file", "%s is absent, and the node has accepted no fleet file of publishing.signers", cmp.Or(config.FleetFile, "the file"))
	if accepted != nil {
		history, _ := os.ReadFile(config.getFleetHistoryFile()) // Without it the node only serves longer updates.
		// A copy from before publishing, or of other signers, still bounds the serial number.
		held, _ = fleetsync.NewSnapshot(accepted, config.Publishing.parseSigners(), history)
	}
	if choice.newest, choice.fileErr = loadSignedFile(config, held); choice.newest == nil {
		choice.unusableErr = cmp.Or(choice.fileErr, choice.unusableErr)
		return choice
	}
	choice.member, choice.unusableErr = findSignedMembership(config, choice.newest, accepted)
	if choice.unusableErr != nil && held != nil && held != choice.newest {
		if member, err := findSignedMembership(config, held, accepted); err == nil {
			choice.member, choice.fileErr, choice.unusableErr = member, choice.unusableErr, nil
		}
	}
	return choice
}

// listRelays returns the nodes that may have a usable revision. If a fetch cannot help, it is empty and unusableErr says why.
func (c *fleetChoice) listRelays(config *Config) (relays []*fleet.Station) {
	if !config.Publishing.isEnabled() {
		return nil
	}
	key, err := fleet.LoadPrivateKey(config.KeyFile)
	if err != nil {
		c.unusableErr = &fieldError{field: "key_file", cause: err}
	}
	if err != nil || c.newest == nil && c.fileErr != nil {
		return nil
	}
	if relay := config.Publishing.parseRelay(); relay != nil {
		relays = append(relays, relay)
	}
	if c.newest != nil {
		// The station has been given a new key or name, or a higher min_serial.
		public, named := key.DerivePublicKey(), c.newest.Fleet.FindByName(config.Station)
		for _, station := range c.newest.Fleet.Stations() {
			if station.PublicKey == public || named != nil && named.ID == station.ID {
				relays = append(relays, c.newest.ListServers(station.ID)...)
			}
		}
	}
	return relays
}
