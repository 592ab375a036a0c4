package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

const (
	// hostFaultSlack is the allowed error of a HostFault's stated times.
	hostFaultSlack = 2 * time.Second
	// maxLostTail is how long before a power loss a part may stop, as it does on a slow disk.
	maxLostTail = 30 * time.Second
)

// hostRecord says for which times a host's history is complete.
type hostRecord struct {
	parts []*part
	// downTimes are the starts of the parts that only list the disks.
	downTimes []time.Duration
	// gaps are the times for which entries may be missing.
	gaps []interval
	// end is when the host's last part stops.
	end time.Duration
}

// checkParts requires each host's parts to cover the run, except where hostFaults explain a gap.
func (c *checker) checkParts(hostFaults []resolvedHostFault) []hostRecord {
	hosts := make([]hostRecord, c.header.HostCount)
	for _, p := range c.parts {
		if host := &hosts[p.host]; p.hasOnlyDisks {
			host.downTimes = append(host.downTimes, p.start)
		} else {
			host.parts = append(host.parts, p)
		}
	}
	for index := range hosts {
		var crashes []resolvedHostFault
		for _, fault := range hostFaults {
			if fault.isCrash() && slices.Contains(fault.hosts, index) {
				crashes = append(crashes, fault)
			}
		}
		c.checkHost(index, &hosts[index], crashes)
	}
	return hosts
}

func (c *checker) checkHost(index int, host *hostRecord, crashes []resolvedHostFault) {
	fail := func(rule Rule, format string, args ...any) {
		c.addViolation(newViolation(rule, fmt.Sprintf("host %d: ", index)+fmt.Sprintf(format, args...)))
	}
	if len(host.parts) == 0 {
		fail(RuleMissingPart, "no part was given; the run had %d hosts", c.header.HostCount)
		host.gaps = []interval{{-never, never}}
		return
	}
	slices.SortFunc(host.parts, func(a, b *part) int { return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(a.name, b.name)) })
	if first := host.parts[0]; first.start > hostFaultSlack {
		// Only a replaced disk can take the earlier part with it.
		lostAt := -never
		for _, crash := range crashes {
			if crash.kind == HostReplaceDisk && crash.start <= first.start {
				lostAt = max(lostAt, crash.start)
			}
		}
		if lostAt == -never {
			fail(RuleMissingPart, "its first part, %s, starts at %s", first.name, formatTime(first.start))
			lostAt = first.start
		}
		host.gaps = append(host.gaps, interval{-never, lostAt + hostFaultSlack})
	}
	for i, p := range host.parts {
		host.end = max(host.end, p.last)
		resumedAt := never
		if i+1 < len(host.parts) {
			next := host.parts[i+1]
			if resumedAt = next.start; p.isEnded || next.start == p.start || next.start < p.last {
				fail(RuleDuplicatePart, "%s and %s both cover it", p.name, next.name)
				continue
			}
		}
		if p.isEnded {
			continue
		}
		// Stations' entries reach the file in slightly different orders, so the gap starts earlier.
		gap := interval{p.last - history.SyncInterval, resumedAt}
		cause := slices.IndexFunc(crashes, func(f resolvedHostFault) bool {
			return f.start >= p.last-hostFaultSlack && f.start <= min(p.last+maxLostTail, resumedAt)
		})
		if cause < 0 {
			fail(RuleTruncatedPart, "%s stops at %s with no end entry, and no power loss was declared then", p.name, formatTime(p.last))
		} else if resumedAt == never && crashes[cause].end != never {
			fail(RuleMissingPart, "it came back at %s, and no part follows %s", formatTime(crashes[cause].end), p.name)
		} else {
			// Nothing is missing for the time without power, so a GO opened then still breaks promise 1.
			gap.end = min(gap.end, crashes[cause].start+hostFaultSlack)
		}
		for _, downAt := range host.downTimes {
			if downAt >= p.last {
				gap.end = min(gap.end, downAt)
			}
		}
		host.gaps = append(host.gaps, gap)
	}
}

// findRestart returns the start of the host's first part after at, or never.
func (h *hostRecord) findRestart(at time.Duration) time.Duration {
	for _, p := range h.parts {
		if p.start > at {
			return p.start
		}
	}
	return never
}
