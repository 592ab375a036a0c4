package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

// addBacklog saves decisions with an uncertain group, which a station reconciles at its next start.
func addBacklog(c *testCluster) {
	for range 1000 {
		spec := c.newSpec(c.stations...)
		for _, member := range c.stations {
			member.disk.records[spec.ID] = closeRecord(newOpenRecord(spec, k))
		}
	}
	c.runFor(testDeadline / 2)
}

func TestOpenRecordDoesNotWaitBehindABacklog(t *testing.T) {
	c := newTestCluster(t, 6, 1)
	s := c.stations[0]
	addBacklog(c)
	spec := c.newSpec(c.stations...)
	s.disk.records[spec.ID] = newOpenRecord(spec, k-1)
	c.runFor(testDeadline)
	for _, other := range c.stations[1:] {
		record := closeRecord(newOpenRecord(spec, k-1))
		record.Finished = true
		other.disk.records[spec.ID] = record
	}
	s.start()
	c.runFor(lifecycle.ReportTimeout)
	s.assertAnswer(spec.ID, "abstained/uncertain/")
}

// Only an answer with a state lets the record close, and a member without a record must first fetch one.
func TestOpenRecordDoesNotWaitBehindTheBacklogOfMembersWithoutARecord(t *testing.T) {
	testutil.SkipIfShort(t)
	c := newTestCluster(t, 12, 1)
	s := c.stations[0]
	addBacklog(c)
	spec := c.newSpec(c.stations...)
	s.disk.records[spec.ID] = newOpenRecord(spec, 0)
	c.runFor(testDeadline)
	for _, station := range c.stations {
		station.start()
	}
	c.runFor(5 * lifecycle.ReportTimeout)
	s.assertAnswer(spec.ID, "abstained/uncertain/")
}

// The links return from a long outage so congested that one exchange in ten succeeds.
func TestOpenRecordsCloseSoonAfterAnOutageInHeavyLoss(t *testing.T) {
	for seed := range uint64(5) {
		c := newTestCluster(t, 8, seed)
		s := c.stations[0]
		var ids []decision.ID
		for range 20 {
			spec := c.newSpec(c.stations...)
			ids, s.disk.records[spec.ID] = append(ids, spec.ID), newOpenRecord(spec, k-1)
			for _, other := range c.stations[1:] {
				record := closeRecord(newOpenRecord(spec, k-1))
				record.Finished = true
				other.disk.records[spec.ID] = record
			}
		}
		c.runFor(testDeadline)
		s.isDark = true
		s.start()
		c.runFor(30 * time.Second)
		s.isDark, c.loss = false, 0.68
		c.runFor(45 * time.Second)
		for _, id := range ids {
			require.Equal(t, protocol.OutcomeAbstained, s.disk.records[id].Outcome, "outcome with seed %d", seed)
		}
	}
}

func TestRequestsOfAnOpenRecordBackOffInALongOutage(t *testing.T) {
	c := newTestCluster(t, 8, 1)
	s, spec := c.stations[0], c.newSpec(c.stations...)
	s.disk.records[spec.ID], s.isDark = newOpenRecord(spec, k-1), true
	s.start()
	c.runFor(2 * time.Hour)
	require.Less(t, c.countBytesSent(s.id, c.mono-time.Hour, c.mono)/3600, 50, "bytes a second in the second hour")
}

func TestRequestedDecisionDoesNotWaitBehindTheCatchUp(t *testing.T) {
	for name, test := range map[string]struct {
		initiatorIndex int
		// wait is the time from the start until the first request.
		wait time.Duration
	}{"at once": {1, 0}, "after UnknownTimeout": {1, 8 * time.Second}, "own decision": {0, 0}} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 4, 1)
			s := c.stations[0]
			var id decision.ID
			for range 1000 {
				c.runFor(10 * time.Millisecond)
				spec := c.newSpec(c.stations...)
				spec.ID = decision.NewID(spec.ID.CreatedAt(), c.stations[test.initiatorIndex].id, [decision.IDRandomBytes]byte{})
				record := closeRecord(newOpenRecord(spec, k+1))
				id, record.Finished = spec.ID, true
				for _, member := range c.stations {
					member.disk.records[id] = record
				}
			}
			c.runFor(testDeadline - 3*time.Second) // The last decision is still in progress.
			s.startOnLostDisk()
			c.runFor(test.wait)
			require.Equal(t, "recovering//", s.formatAnswer(id), "the only request")
			c.runFor(6 * time.Second)
			s.assertAnswer(id, "go/all_go/missed")
			require.Less(t, len(s.disk.records), 900, "decisions that the catch-up has fetched")
		})
	}
}

func TestPollingClientDoesNotKeepALookupAtADeadInitiator(t *testing.T) {
	c := newTestCluster(t, 4, 1)
	id, s := c.decide(k+1, k+1, k+1, k+1), c.stations[3]
	c.runFor(time.Hour) // The catch-up no longer lists it.
	c.stations[0].isDark = true
	s.startOnLostDisk()
	for endAt := c.mono + lifecycle.UnknownTimeout; c.mono < endAt; c.runFor(100 * time.Millisecond) {
		require.NotRegexp(t, "^unknown", s.formatAnswer(id))
	}
	s.assertAnswer(id, "go/all_go/unknown")
}
