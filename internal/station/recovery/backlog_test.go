package recovery

import "testing"

func TestOpenRecordDoesNotWaitBehindABacklog(t *testing.T) {
	c := newTestCluster(t, 6, 1)
	s := c.stations[0]
	for range 1000 {
		spec := c.newSpec(c.stations...)
		for _, member := range c.stations {
			member.disk.records[spec.ID] = closeRecord(newOpenRecord(spec, k))
		}
	}
	c.runFor(testDeadline / 2)
	spec := c.newSpec(c.stations...)
	s.disk.records[spec.ID] = newOpenRecord(spec, k-1)
	c.runFor(testDeadline)
	for _, other := range c.stations[1:] {
		record := closeRecord(newOpenRecord(spec, k-1))
		record.Finished = true
		other.disk.records[spec.ID] = record
	}
	s.start()
	c.runFor(reportTimeout)
	s.assertAnswer(spec.ID, "abstained/uncertain/")
}
