package recovery

import (
	"testing"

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
