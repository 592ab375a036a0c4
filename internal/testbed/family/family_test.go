package family

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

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
			isOneOf := func(names string) bool { return slices.Contains(strings.Fields(names), listed.Name) }
			load := &generated.Loads[0]
			if isOneOf("clean incident") {
				require.True(t, generated.Network.Loss <= 0.02, generated.Name+" has at most 2% loss")
			} else {
				require.Equal(t, isOneOf("lossless field extreme extreme-backup"), generated.Network.Loss == 0, generated.Name+" has no loss")
			}
			require.Equal(t, isOneOf("surge lossless field extreme extreme-backup degraded"), len(load.Steps) == 3, generated.Name+" has a surge")
			require.Equal(t, isOneOf("faults execution incident degraded extreme-backup"), len(generated.Faults) > 0, generated.Name+" has faults")
			require.True(t, load.VoteDelay <= load.VoteTime, generated.Name+" votes within vote_time")
			if generated.Network.Loss > 0 {
				require.Equal(t, isOneOf("planned"), load.Deadline == 0, generated.Name+" has no deadline")
			}
		}
	}
}

func TestTextDependsOnlyOnTheSeed(t *testing.T) {
	found, err := Find("Faults")
	require.NoError(t, err)
	first := found.GenerateText(1, Options{})
	require.Equal(t, string(first), string(found.GenerateText(1, Options{})), "the second text of seed 1")
	_, body, _ := bytes.Cut(first, []byte("fleet:"))
	require.False(t, bytes.HasSuffix(found.GenerateText(2, Options{}), body), "seed 2 repeats seed 1")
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
		require.Equal(t, tight.Fleet, clean.Fleet, "fleet")
		require.Equal(t, tight.Loads, clean.Loads, "load")
		require.True(t, clean.Network.Loss < tight.Network.Loss && clean.Network.Burst == 0, "less loss and no fades")
	}
}

func TestGivenFleetIsKept(t *testing.T) {
	design, err := scenario.Parse([]byte(`fleet: {stations: 7, towers: 2, tower_rate: 1234567bit, links: [
  {class: 'a "b": {c}', share: 0.33, delay: 1500us, sync_time: 9ms, nat_timeout: 1m}, {share: 0.67, rate: 19200bit}]}`))
	require.NoError(t, err)
	for _, listed := range List() {
		generated, err := listed.Generate(3, Options{Fleet: &design.Fleet})
		require.NoError(t, err)
		require.Equal(t, design.Fleet, generated.Fleet, "the fleet of "+listed.Name)
	}
}
