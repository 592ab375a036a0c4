package daemon

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// The revision changes every station, so the sources of the last one have refused it, or cannot read it.
func TestStationFetchesItsRevisionFromACentreIfItsRelaysLackIt(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, change := range map[string]func(*testing.T, *Config, *fleet.Station){
		"renamed": func(_ *testing.T, config *Config, row *fleet.Station) {
			row.Name += " north"
			config.Station = row.Name
		},
		"re-keyed": func(t *testing.T, config *Config, row *fleet.Station) {
			key, err := fleet.GeneratePrivateKey(rand.Reader)
			config.KeyFile, row.PublicKey = config.KeyFile+".new", key.DerivePublicKey()
			require.NoError(t, errors.Join(err, fleet.WritePrivateKey(config.KeyFile, key)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			configs, first := createSignedFleet(t, 4)
			centre, stations := startStation(t, configs[0]), slices.Clone(first.Stations())
			for index := 1; index < len(configs); index++ {
				if index < len(configs)-1 {
					startStation(t, configs[index])
				}
				change(t, &configs[index], &stations[index])
			}
			second := signRevision(t, first, stations, testSigningKey)
			centre.publishFleet(t, second)
			path := configs[3].KeyFile + ".yaml"
			require.NoError(t, configs[3].WriteFile(path))
			summary, err := CheckConfig(path)
			require.NoError(t, err)
			require.NotContains(t, summary, "write station")
			startStation(t, configs[3]).waitForSerial(t, second)
		})
	}
}

func TestDamagedAcceptedFleetIsReplaced(t *testing.T) {
	t.Parallel()
	for _, isPublishing := range []bool{false, true} {
		t.Run(fmt.Sprint("publishing: ", isPublishing), func(t *testing.T) {
			configs, intact := createSignedFleet(t, 3)
			config := &configs[1]
			if !isPublishing {
				var err error
				config.Publishing = PublishingConfig{}
				intact, err = intact.Revise(intact.Stations()[:2])
				require.NoError(t, errors.Join(err, fleet.Save(config.FleetFile, intact)))
			}
			require.NoError(t, os.MkdirAll(config.DataDirectory, 0o700))
			require.NoError(t, openFleetCopy(config, slog.New(slog.DiscardHandler)).save(func() *membership { return &membership{fleet: intact} }))
			content, err := os.ReadFile(config.getAcceptedFleetFile())
			require.NoError(t, err)
			otherKey := fleet.PrivateKey{8: 1}.DerivePublicKey()
			content = bytes.Replace(content, []byte(intact.Stations()[0].PublicKey.String()), []byte(otherKey.String()), 1)
			require.NoError(t, os.WriteFile(config.getAcceptedFleetFile(), content, 0o644))
			member, err := checkMembership(config)
			require.NoError(t, err)
			require.True(t, member.fleet.Equal(intact))
		})
	}
}

// The earlier file stands for the disk that is mounted again after a save into the bare mount point.
func TestAcceptedFleetIsSavedAgainIfAnEarlierFileReturns(t *testing.T) {
	t.Parallel()
	configs, first := createSignedFleet(t, 3)
	path, member := configs[1].getAcceptedFleetFile(), &membership{fleet: signRevision(t, first, first.Stations()[:2], testSigningKey)}
	require.NoError(t, os.MkdirAll(configs[1].DataDirectory, 0o700))
	saver := openFleetCopy(&configs[1], slog.New(slog.DiscardHandler))
	getMember := func() *membership { return member }
	require.NoError(t, errors.Join(saver.save(getMember), fleet.Save(path, first), saver.save(getMember)))
	saved, err := fleet.Load(path)
	require.NoError(t, err)
	require.True(t, saved.Equal(member.fleet))
}
