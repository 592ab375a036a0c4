package clockoffset

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// wiredRelay is an Estimator with a sample of every station of some towers, all of whose clocks are right.
type wiredRelay struct {
	Estimator
	towers [][]fleet.StationID
	now    time.Duration
}

func newWiredRelay(t testing.TB, towerSizes ...int) *wiredRelay {
	r := &wiredRelay{towers: make([][]fleet.StationID, len(towerSizes))}
	var stations []fleet.Station
	for tower, size := range towerSizes {
		for range size {
			id := fleet.StationID(len(stations) + 1)
			r.towers[tower], stations = append(r.towers[tower], id), append(stations, fleet.Station{
				ID: id, Name: fmt.Sprint("s", id), PublicKey: fleet.PrivateKey{1: byte(id), 2: byte(id >> 8)}.DerivePublicKey(), Link: fleet.Link{Rate: fleet.Mbit},
				Address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, 1}), uint16(id)), Tower: fleet.Tower{Name: fmt.Sprint("t", tower), Rate: fleet.Mbit},
			})
		}
	}
	f, err := fleet.New(stations)
	require.NoError(t, err)
	r.CountByDomain(f)
	r.addSamples(0, 0, r.towers...)
	return r
}

// addSamples advances by 1 s, and samples stations whose wall clocks are ahead by lead, of which step is not on their monotonic clocks.
func (r *wiredRelay) addSamples(lead, step time.Duration, towers ...[]fleet.StationID) {
	r.now += time.Second
	r.GetOffset(readClock(r.now, 0))
	for _, tower := range towers {
		for _, id := range tower {
			r.AddSample(readClock(r.now, 0), id, Sample{UnixMillis: readClock(r.now, lead).Wall.UnixMilli(), StepMillis: step.Milliseconds()}, 0)
		}
	}
}

func (r *wiredRelay) makeSample() Sample { return r.MakeSample(readClock(r.now+cacheTime, 0)) }

func TestLargestTowerDoesNotConfirmItsOwnError(t *testing.T) {
	for _, sizes := range [][]int{{40, 5}, {40, 5, 5}, {300, 2, 1, 2}} {
		r := newWiredRelay(t, sizes...)
		r.addSamples(time.Minute, time.Minute, r.towers[0])
		sample := r.makeSample()
		require.LessOrEqual(t, max(sample.MaxOffsetMillis, -sample.MinOffsetMillis), tolerance.Milliseconds(), "offset of the reference with towers of %v", sizes)
		distance, _ := r.GetDistances(readClock(r.now+cacheTime, 0), r.towers[0][0])
		require.InDelta(t, time.Minute, distance, float64(tolerance), "distance of a wrong clock with towers of %v", sizes)
	}
}

func TestCellsOfAWiredRelayAreOneClock(t *testing.T) {
	var e Estimator
	for anchor := range fleet.StationID(3) {
		e.AddSample(readClock(0, 0), fleet.NewCellID(7, anchor), Sample{UnixMillis: readClock(0, time.Minute).Wall.UnixMilli()}, 0)
	}
	require.False(t, e.GetOffset(readClock(0, 0)).HasQuorum, "quorum of one process")
}

func TestWiredRelayReportsOnlyAPauseThatTwoWitnessesShow(t *testing.T) {
	const pause = 5 * time.Second
	for name, test := range map[string]struct {
		towerCount, witnessCount int
		gap, expected            time.Duration
	}{
		"one station of many":       {towerCount: 4, witnessCount: 1},
		"two stations of many":      {towerCount: 4, witnessCount: 2, expected: pause},
		"one station of few":        {towerCount: 3, witnessCount: 1, expected: pause},
		"two stations, a long time": {towerCount: 4, witnessCount: 2, gap: 3 * witnessLifetime},
	} {
		for _, isRestart := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", restart ", isRestart), func(t *testing.T) {
				r := newWiredRelay(t, []int{1, 1, 3, 3}[:test.towerCount]...)
				for count := 1; count <= test.witnessCount; count++ {
					for _, id := range r.towers[count-1] {
						if isRestart {
							r.ResetPeer(id)
						}
					}
					for range 1 + test.gap/time.Second {
						r.addSamples(pause, 0, r.towers[:count]...)
						r.addSamples(0, 0, r.towers[count:]...)
					}
				}
				require.InDelta(t, test.expected.Milliseconds(), r.makeSample().PausedMillis, float64(tolerance.Milliseconds()), "reported pause")
			})
		}
	}
}

// Across a restart only wall clocks can be compared, and a tower can start with one wrong time.
func TestWiredRelayReportsAPauseThatOnlyOneTowerHasNotShared(t *testing.T) {
	const pause = 5 * time.Second
	for isRestart, expected := range map[bool]time.Duration{false: pause, true: 0} {
		r := newWiredRelay(t, 3, 3, 3, 3)
		for _, id := range r.towers[0] {
			if isRestart {
				r.ResetPeer(id)
			}
		}
		r.addSamples(pause, 0, r.towers[0])
		require.InDelta(t, expected.Milliseconds(), r.makeSample().PausedMillis, float64(tolerance.Milliseconds()), "reported pause, restart %t", isRestart)
	}
}

func TestReferenceDoesNotFollowAJumpOfTheMonotonicClock(t *testing.T) {
	const jump = 3 * time.Second
	relay, member := samplePeers(0, 0), new(Estimator)
	member.AddSample(readClock(time.Second, 0), 9, relay.MakeSample(readClock(time.Second, 0)), 0)
	now := readClock(2*time.Second, 0)
	member.AddSample(now, 9, relay.MakeSample(readClock(now.Mono+jump, -jump)), 0)
	require.Zero(t, member.GetLag(now, 0), "lag by which the member would move its timers")
}

func BenchmarkWiredRelayRefresh(b *testing.B) {
	sizes := make([]int, 125)
	for index := range sizes {
		sizes[index] = 40
	}
	r := newWiredRelay(b, sizes...)
	for b.Loop() {
		r.validUntil = 0
		r.makeSample()
	}
}

// A field relay that helps a member reports this reference to it.
func TestWrongClocksOfBothWiredRelaysDoNotSetAStationsReference(t *testing.T) {
	const offset = 3 * time.Second
	var e Estimator
	now := readClock(time.Second, 0)
	for _, relay := range relayIDs {
		sample := Sample{UnixMillis: readClock(time.Second, offset).Wall.UnixMilli(), MinOffsetMillis: offset.Milliseconds() - 1, MaxOffsetMillis: offset.Milliseconds() + 1}
		e.AddSample(now, fleet.NewCellID(relay, 10), sample, 0)
	}
	e.AddSample(now, 11, Sample{UnixMillis: now.Wall.UnixMilli()}, 0)
	sample := e.MakeSample(now)
	require.LessOrEqual(t, max(sample.MaxOffsetMillis, -sample.MinOffsetMillis), tolerance.Milliseconds(), "offset of the reference")
}
