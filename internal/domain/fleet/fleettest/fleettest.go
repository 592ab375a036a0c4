// Package fleettest writes the files of small fleets on loopback, for tests.
package fleettest

import (
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// firstPort is below the ephemeral range, so no other socket is given the port of a stopped station.
const firstPort = 27400

// DrawHost returns one of 16 million loopback addresses, on which a test can keep its ports over a restart.
func DrawHost() netip.Addr {
	return netip.AddrFrom4([4]byte{127, byte(1 + mathrand.N(254)), byte(mathrand.N(256)), byte(1 + mathrand.N(254))})
}

// Files is a fleet file and the key file of each of its stations.
type Files struct {
	FleetFile string
	KeyFiles  []string
	Stations  []fleet.Station
}

// Create writes a fleet with the given station names, on fast links, into directory.
func Create(t testing.TB, directory string, names ...string) Files {
	t.Helper()
	files, host := Files{FleetFile: filepath.Join(directory, "fleet.csv")}, DrawHost()
	for index, name := range names {
		keyFile := filepath.Join(directory, fmt.Sprint(index, ".key"))
		key, err := fleet.GeneratePrivateKey(rand.Reader)
		require.NoError(t, errors.Join(err, fleet.WritePrivateKey(keyFile, key)))
		files.KeyFiles = append(files.KeyFiles, keyFile)
		files.Stations = append(files.Stations, fleet.Station{
			ID: fleet.StationID(index + 1), Name: name, PublicKey: key.DerivePublicKey(),
			Address: netip.AddrPortFrom(host, uint16(firstPort+index)), Link: fleet.Link{Rate: 10 * fleet.Mbit, Delay: 5 * time.Millisecond},
		})
	}
	Save(t, files.FleetFile, files.Stations)
	return files
}

// Save replaces the fleet file at path with its successor.
func Save(t testing.TB, path string, stations []fleet.Station) {
	t.Helper()
	declared, err := fleet.New(stations)
	if previous, loadErr := fleet.Load(path); loadErr == nil {
		declared, err = previous.Revise(stations)
	}
	require.NoError(t, err)
	require.NoError(t, fleet.Save(path, declared))
}
