package family

import (
	"bytes"
	"strings"
	"testing"

	"github.com/pelham-grid/gonogo/internal/require"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

func TestEverySeedGivesAValidScenarioOfItsFamily(t *testing.T) {
	for _, listed := range List() {
		for seed := range uint64(150) {
			// A count of 0 leaves the size to the family.
			generated, err := listed.Generate(seed, Options{StationCount: []int{0, 2, 50}[seed%3]})
			if err != nil {
				t.Fatalf("%s %d: %v", listed.Name, seed, err)
			}
			isOneOf := func(names string) bool { return strings.Contains(names, listed.Name) }
			load := &generated.Loads[0]
			if isOneOf("clean incident") {
				require.Equal(t, generated.Name+" has at most 2% loss", generated.Network.Loss <= 0.02, true)
			} else {
				require.Equal(t, generated.Name+" has no loss", generated.Network.Loss == 0, isOneOf("lossless field extreme"))
			}
			require.Equal(t, generated.Name+" has a surge", len(load.Steps) == 3, isOneOf("surge lossless field extreme degraded"))
			require.Equal(t, generated.Name+" has faults", len(generated.Faults) > 0, isOneOf("faults execution incident degraded"))
			require.Equal(t, generated.Name+" votes within vote_time", load.VoteDelay <= load.VoteTime, true)
			if generated.Network.Loss > 0 {
				require.Equal(t, generated.Name+" has no deadline", load.Deadline == 0, isOneOf("planned"))
			}
		}
	}
}

func TestTextDependsOnlyOnTheSeed(t *testing.T) {
	found, err := Find("Faults")
	require.NoError(t, err)
	first := found.GenerateText(1, Options{})
	require.Equal(t, "the second text of seed 1", string(found.GenerateText(1, Options{})), string(first))
	_, body, _ := bytes.Cut(first, []byte("fleet:"))
	require.Equal(t, "seed 2 repeats seed 1", bytes.HasSuffix(found.GenerateText(2, Options{}), body), false)
}

func TestCleanIsTightOnBetterLinks(t *testing.T) {
	generate := func(name string, seed uint64) *scenario.Scenario {
		found, err := Find(name)
		require.NoError(t, err)
		generated, err := found.Generate(seed, Options{})
		require.NoError(t, err)
		return generated
	}
	for seed := range uint64(20) {
		clean, tight := generate("clean", seed), generate("tight", seed)
		require.Equal(t, "fleet", clean.Fleet, tight.Fleet)
		require.Equal(t, "load", clean.Loads, tight.Loads)
		require.Equal(t, "less loss and no fades", clean.Network.Loss < tight.Network.Loss && clean.Network.Burst == 0, true)
	}
}

func TestGivenFleetIsKept(t *testing.T) {
	design, err := scenario.Parse([]byte(`fleet: {stations: 7, towers: 2, tower_rate: 1234567bit, links: [
  {class: 'a "b": {c}', share: 0.33, delay: 1500us, sync_time: 9ms, nat_timeout: 1m}, {share: 0.67, rate: 19200bit}]}`))
	require.NoError(t, err)
	for _, listed := range List() {
		generated, err := listed.Generate(3, Options{Fleet: &design.Fleet})
		require.NoError(t, err)
		require.Equal(t, "the fleet of "+listed.Name, generated.Fleet, design.Fleet)
	}
}
