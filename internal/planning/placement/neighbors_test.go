package placement

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// makeScatteredFleet puts many stations at equal distances from each other.
func makeScatteredFleet(t testing.TB, count int) *fleet.Fleet {
	random := rand.New(rand.NewPCG(1, 1))
	return makeFleet(t, count, func(index int, station *fleet.Station) {
		station.Location, station.IsCentre = fleet.Location{X: float64(random.IntN(5)), Y: float64(random.IntN(5))}, index == 1
	})
}

func TestListOfAllMembersHasTheOrderOfAShorterList(t *testing.T) {
	const count = 200
	f := makeScatteredFleet(t, count)
	for index := range f.Stations() {
		origin := &f.Stations()[index]
		require.Equal(t, ListNearestMembers(f, origin, count-1), ListNearestMembers(f, origin, count), "origin %d", origin.ID)
	}
}

func BenchmarkListAllMembers(b *testing.B) {
	const count = 20_000
	f := makeScatteredFleet(b, count)
	for b.Loop() {
		ListNearestMembers(f, &f.Stations()[0], count)
	}
}
