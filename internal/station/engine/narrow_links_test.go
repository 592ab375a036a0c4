package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// Seven relays send offers to two whose links have 19 kbit/s.
func TestBurstOfOffersDoesNotOverflowANarrowRelay(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	requireFewDrops(t, 150, `
seed: 930270
duration: 12s
fleet: {stations: 12, towers: 8, tower_rate: 70304kbit, wired_relays: 0, queue: 142ms, links: [
  {class: first, share: 0.49, delay: 1ms, jitter: 1ms, rate: 19kbit}, {class: second, share: 0.51, delay: 13ms, jitter: 23ms, rate: 592kbit}]}
network: {loss: 0, burst: 0ms}
load: {group_size: {min: 5, max: 12}, spread: 0, zipf: 0.7, no_vote: 0.03, vote_delay: 71ms, rounds: 50,
  rate: [{at: 0s, rate: 95}, {at: 3s, rate: 509}, {at: 6.6s, rate: 95}]}`)
}

// OfferCredits of a quarter of a second each would together exceed the queue of a 500 kbit/s link.
func TestSurgeOfOffersFitsTheQueueOfASlowerRelay(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	requireFewDrops(t, 20, `
seed: 2
duration: 4s
fleet: {stations: 16, towers: 16, tower_rate: 8Mbit, wired_relays: 0, queue: 100ms, links: [
  {class: first, share: 0.85, delay: 2ms, jitter: 1ms, rate: 14Mbit}, {class: second, share: 0.15, delay: 12ms, jitter: 2ms, rate: 500kbit}]}
network: {loss: 0, burst: 0ms}
load: {group_size: {min: 10, max: 16}, spread: 0, vote_delay: 200ms, rounds: 10, deadline: 15s, rate: [{at: 0s, rate: 36}, {at: 2s, rate: 545}]}`)
}

// requireFewDrops simulates text, which must break no promise.
func requireFewDrops(t *testing.T, maxDropCount uint64, text string) {
	t.Helper()
	parsed, err := scenario.Parse([]byte(text))
	require.NoError(t, err)
	var collector check.Collector
	_, err = sim.Run(t.Context(), sim.Config{World: parsed.Expand(), Workers: 1, Sink: collector.NewPart(t.Name())})
	require.NoError(t, err)
	result, err := collector.Check(check.Options{})
	require.NoError(t, err)
	r := report.New(result)
	for _, violation := range r.ViolationList {
		t.Error(violation.Message)
	}
	if dropCount := r.Drops["receiver_link_queue"]; dropCount > maxDropCount {
		t.Errorf("full queues dropped %d datagrams, expected at most %d", dropCount, maxDropCount)
	}
}
