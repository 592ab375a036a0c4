package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pelham-grid/gonogo/client"
)

var measuredPairCount = flag.Int("pairs", 0, "measure this many crossing pairs, a multiple of 10, for each execution mode")

const crossingGroupSize = 5

const crossingConfig = `
equipment:
  selector: {simulated: {positions: [neutral, left, right]}}
actions:
  left: {members: any, set: {selector: left}}
  right: {members: any, set: {selector: right}}
`

// runCrossingPair opens two conflicting decisions at once, at random members, and returns the actions that completed.
func (g group) runCrossingPair(request client.OpenRequest, random *rand.Rand) ([]string, error) {
	t, initiators := g[0].t, random.Perm(len(g))
	var proposals errgroup.Group
	var completed, descriptions [2]string
	for index, action := range []string{"left", "right"} {
		initiator, request := g[initiators[index]], request
		request.Members, request.Action = g.listNames(), action
		proposals.Go(func() error {
			opened, err := initiator.Open(t.Context(), request)
			if client.GetErrorCode(err) == client.CodeBusy {
				descriptions[index] = fmt.Sprintf("refused at %s: %v", initiator.name, err)
				return nil
			} else if err != nil {
				return err
			}
			final, err := initiator.WaitForConfirmation(t.Context(), opened.ID)
			descriptions[index] = fmt.Sprintf("%s at %s: %s %s %s", final.ID, initiator.name, final.Reason, final.Confirmation, final.Note)
			if final.Confirmation == client.ConfirmationCompleted {
				completed[index] = action
			}
			return err
		})
	}
	err := proposals.Wait()
	actions := strings.Fields(completed[0] + " " + completed[1])
	t.Logf("%d switched: %s | %s", len(actions), descriptions[0], descriptions[1])
	return actions, err
}

// countSwitchedPairs fails if both decisions of a pair switch, or if any equipment moves without its group.
func countSwitchedPairs(t *testing.T, stations group, request client.OpenRequest, pairsPerGroup int) int {
	for _, s := range stations {
		s.writeConfig(crossingConfig)
		s.startController()
	}
	var groups errgroup.Group
	var switchedCount atomic.Int64
	seeds := rand.NewPCG(1, 1)
	for g := range slices.Chunk(stations, crossingGroupSize) {
		random, expectedLog := rand.New(rand.NewPCG(seeds.Uint64(), 1)), ""
		groups.Go(func() error {
			for range pairsPerGroup {
				completed, err := g.runCrossingPair(request, random)
				switch {
				case err != nil:
					return err
				case len(completed) > 1:
					return fmt.Errorf("both of %q switched", completed)
				case len(completed) == 1:
					expectedLog += completed[0] + "\n"
					switchedCount.Add(1)
				}
			}
			for _, s := range g {
				if log := readText(s.getPath("selector.log")); log != expectedLog {
					return fmt.Errorf("%s has the operations %q, expected %q", s.name, log, expectedLog)
				}
			}
			return nil
		})
	}
	require.NoError(t, groups.Wait())
	return int(switchedCount.Load())
}

func runInEachMode(t *testing.T, test func(*testing.T, client.ExecutionMode)) {
	t.Parallel()
	for name, mode := range map[string]client.ExecutionMode{"default": "", "earliest": client.ExecutionEarliest} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, mode)
		})
	}
}

func TestOneOfTwoCrossingProposalsSwitches(t *testing.T) {
	runInEachMode(t, func(t *testing.T, mode client.ExecutionMode) {
		const pairCount = 3
		g := startStations(t, crossingGroupSize)
		request := g.buildRequest("")
		request.Execution = mode
		require.Equal(t, pairCount, countSwitchedPairs(t, g, request, pairCount))
	})
}

func TestCrossingProposalsUnderLoss(t *testing.T) {
	if *measuredPairCount == 0 {
		t.Skip("takes minutes; give -pairs")
	}
	runInEachMode(t, func(t *testing.T, mode client.ExecutionMode) {
		const groupCount = 10
		stations := startStations(t, groupCount*crossingGroupSize, "network.loss=0.2")
		count := countSwitchedPairs(t, stations, client.OpenRequest{Execution: mode}, *measuredPairCount/groupCount)
		t.Logf("one decision switched in %d of %d pairs", count, *measuredPairCount)
		require.GreaterOrEqual(t, 100*count, 98**measuredPairCount)
	})
}
