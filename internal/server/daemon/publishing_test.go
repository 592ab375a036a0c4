package daemon

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

var testSigningKey = fleet.SigningKey{1}

// signRevision returns the signed successor of previous.
func signRevision(t *testing.T, previous *fleet.Fleet, stations []fleet.Station, key fleet.SigningKey) *fleet.Fleet {
	t.Helper()
	next, err := previous.Revise(stations)
	require.NoError(t, err)
	var content bytes.Buffer
	require.NoError(t, fleet.Write(&content, next))
	next, err = fleet.Sign(content.Bytes(), key, []fleet.Signer{key.DeriveSigner()})
	require.NoError(t, err)
	return next
}

// createSignedFleet is createFleet with publishing. The first node is a centre.
func createSignedFleet(t *testing.T, nodeCount int) ([]Config, *fleet.Fleet) {
	configs, stations := createFleet(t, nodeCount)
	stations[0].IsCentre = true
	unsigned, err := fleet.Load(configs[0].FleetFile)
	require.NoError(t, err)
	signed := signRevision(t, unsigned, stations, testSigningKey)
	require.NoError(t, fleet.Save(configs[0].FleetFile, signed))
	for index := range configs {
		configs[index].Publishing.Signers = []string{testSigningKey.DeriveSigner().String()}
	}
	return configs, signed
}

func (s *testStation) publishFleet(t *testing.T, f *fleet.Fleet) {
	t.Helper()
	_, err := s.PublishFleetFile(t.Context(), f.GetSignedFile().Encode())
	require.NoError(t, err)
}

func (s *testStation) waitForSerial(t *testing.T, f *fleet.Fleet) {
	t.Helper()
	s.waitForMetric(t, fmt.Sprint("gonogo_fleet_serial ", f.GetSerial()))
}

func TestCentreRefusesAndCountsBadRevisions(t *testing.T) {
	t.Parallel()
	configs, first := createSignedFleet(t, 4)
	centre := startStation(t, configs[0])
	second := signRevision(t, first, first.Stations()[:3], testSigningKey)
	centre.publishFleet(t, second)
	valid := signRevision(t, second, first.Stations()[:2], testSigningKey).GetSignedFile()
	for _, test := range []struct {
		content      []byte
		code         client.ErrorCode
		expectedLine string
	}{
		{signRevision(t, second, first.Stations(), fleet.SigningKey{2}).GetSignedFile().Encode(), client.CodeInvalid, `"signature"} 1`},
		{valid.Body, client.CodeInvalid, `"signature"} 2`},
		{valid.Encode()[:len(valid.Body)], client.CodeInvalid, `"signature"} 3`},
		{first.GetSignedFile().Encode(), client.CodeConflict, `"outdated"} 1`},
		{make([]byte, fleet.MaxFileBytes+1), client.CodeInvalid, `"oversized"} 1`},
		{signRevision(t, second, second.Stations()[1:], testSigningKey).GetSignedFile().Encode(), client.CodeConflict, `"unusable"} 1`},
	} {
		_, err := centre.PublishFleetFile(t.Context(), test.content)
		require.Equal(t, test.code, client.GetErrorCode(err), "%s: %v", test.expectedLine, err)
		centre.waitForMetric(t, "gonogo_fleet_revisions_refused_total{reason="+test.expectedLine)
	}
	saved, err := fleet.Load(configs[0].getAcceptedFleetFile())
	require.NoError(t, err)
	require.True(t, saved.Equal(second))
}

func TestPublishedRevisionOutlastsReloadsAndRestarts(t *testing.T) {
	t.Parallel()
	configs, first := createSignedFleet(t, 4)
	configs[2].Publishing = PublishingConfig{}
	centre, station, withoutSigners := startStation(t, configs[0]), startStation(t, configs[1]), startStation(t, configs[2])
	second := signRevision(t, first, first.Stations()[:3], testSigningKey)
	centre.publishFleet(t, second)
	station.waitForSerial(t, second)

	require.NoError(t, os.WriteFile(configs[1].FleetFile, signRevision(t, second, first.Stations(), testSigningKey).GetSignedFile().Body, 0o644))
	station.signals <- syscall.SIGHUP
	station.waitForMetric(t, "gonogo_last_reload_successful 0")
	station.waitForMetric(t, `gonogo_fleet_revisions_refused_total{reason="signature"} 1`)
	require.NoError(t, fleet.Save(configs[1].FleetFile, first))
	station.signals <- syscall.SIGHUP
	station.waitForMetric(t, "gonogo_last_reload_successful 1")

	centre.stop(t)
	station.stop(t)
	station = startStation(t, configs[1])
	require.True(t, station.driver.GetFleet().Equal(second))
	require.True(t, withoutSigners.driver.GetFleet().Equal(first))

	// A file that is copied to one node reaches the others.
	centre = startStation(t, configs[0])
	third := signRevision(t, second, first.Stations(), testSigningKey)
	require.NoError(t, fleet.Save(configs[0].FleetFile, third))
	centre.signals <- syscall.SIGHUP
	station.waitForSerial(t, third)
}

func TestRestartWithANewKeyOrNameFetchesItsRevision(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	configs, first := createSignedFleet(t, 3)
	centre, rekeyed, renamed := startStation(t, configs[0]), startStation(t, configs[1]), startStation(t, configs[2])
	configs[1].KeyFile, configs[2].Station = configs[1].KeyFile+".new", "new name"
	key, err := fleet.GeneratePrivateKey(rand.Reader)
	require.NoError(t, errors.Join(err, fleet.WritePrivateKey(configs[1].KeyFile, key)))
	stations := slices.Clone(first.Stations())
	stations[1].PublicKey, stations[2].Name = key.DerivePublicKey(), configs[2].Station
	second := signRevision(t, first, stations, testSigningKey)
	centre.publishFleet(t, second)
	renamed.waitForMetric(t, `gonogo_fleet_revisions_refused_total{reason="unusable"} [1-9]`)
	testutil.WaitUntil(t, "the lagging station has reported, and has no alarm for it yet", func() bool {
		listing, err := centre.ListStations(t.Context())
		require.NoError(t, err)
		require.NotContains(t, listing.Stations[1].Alarms, client.AlarmFleetMismatch)
		return listing.Stations[1].FleetRevision == first.GetRevision().String()
	})
	for index, station := range []*testStation{rekeyed, renamed} {
		station.stop(t)
		startStation(t, configs[index+1]).waitForSerial(t, second)
	}
}

func TestCheckExplainsPublishingMistakes(t *testing.T) {
	t.Parallel()
	relayKey := fleet.PrivateKey{1}.DerivePublicKey().String()
	for expected, change := range map[string]func(*Config){
		"publishing.signers: key 1 has 3 characters":                                         func(c *Config) { c.Publishing.Signers = []string{"abc"} },
		"is refused: it has no valid signature":                                              func(c *Config) { c.Publishing.Signers = []string{relayKey} },
		"publishing.min_serial: needs publishing.signers":                                    func(c *Config) { c.Publishing = PublishingConfig{MinSerial: 1} },
		"publishing.relay_key: has 0 characters":                                             func(c *Config) { c.Publishing.RelayAddress = "127.0.0.1:1" },
		"publishing.relay_address: needs publishing.min_serial":                              func(c *Config) { c.Publishing.RelayAddress, c.Publishing.RelayKey = "127.0.0.1:1", relayKey },
		"absent.csv is absent":                                                               func(c *Config) { c.FleetFile = "absent.csv" },
		"will fetch a fleet file from a relay, because of publishing.min_serial: 9 is above": func(c *Config) { c.Publishing.MinSerial = 9 },
	} {
		configs, _ := createSignedFleet(t, 2)
		change(&configs[1])
		path := configs[1].KeyFile + ".yaml"
		require.NoError(t, configs[1].WriteFile(path))
		summary, err := CheckConfig(path)
		require.Contains(t, fmt.Sprint(summary, err), expected)
	}
}
