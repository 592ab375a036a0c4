package fleet

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLookupsAgreeWithALinearSearch(t *testing.T) {
	const maxID = 40
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		var rows []Station
		for _, index := range random.Perm(maxID)[:1+random.IntN(maxID)] {
			rows = append(rows, Station{
				ID: StationID(index + 1), Name: fmt.Sprint("s ", index+1), PublicKey: PublicKey{byte(index + 1)},
				Address: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(index+1)),
			})
		}
		f, err := New(rows)
		require.NoError(t, err)
		for id := range StationID(maxID + 2) {
			var expected *Station
			if index := slices.IndexFunc(f.stations, func(s Station) bool { return s.ID == id }); index >= 0 {
				expected = &f.stations[index]
			}
			require.Same(t, expected, f.FindByID(id), "ID %d", id)
			require.Same(t, expected, f.FindByName(fmt.Sprint("s ", id)), "name of ID %d", id)
		}
	}
}

func TestReloadParsesOnlyAChangedFile(t *testing.T) {
	path, built := filepath.Join(t.TempDir(), "fleet.csv"), mustBuild(t, sampleList, nil)
	require.NoError(t, Save(path, built))
	known, err := Load(path)
	require.NoError(t, err)
	reloaded, err := Reload(path, known)
	require.NoError(t, err)
	require.Same(t, known, reloaded)

	changed, err := built.Revise(built.Stations()[1:])
	require.NoError(t, err)
	require.NoError(t, Save(path, changed))
	reloaded, err = Reload(path, known)
	require.NoError(t, err)
	require.True(t, changed.Equal(reloaded), "the changed file is loaded")
}
