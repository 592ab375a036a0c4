package recovery

import (
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

const k = testThreshold

func TestUncertainGroupResolves(t *testing.T) {
	for name, test := range map[string]struct {
		levels   []protocol.Level
		expected string
		event    decision.EventType
	}{
		"all at K":       {[]protocol.Level{k, k, k}, "go/all_go/executed", decision.EventReconciled},
		"one at K+1":     {[]protocol.Level{k, k + 1, k}, "go/all_go/executed", decision.EventReconciled},
		"all at K-1":     {[]protocol.Level{k - 1, k - 1, k - 1}, "no_go/all_no_go/", decision.EventReconciled},
		"one at K-2":     {[]protocol.Level{k - 1, k - 2, k - 1}, "no_go/all_no_go/", decision.EventReconciled},
		"split, GO side": {[]protocol.Level{k, k, k, k, k, k - 1}, "go/split/executed", decision.EventSplit},
		"split, NO side": {[]protocol.Level{k - 1, k - 1, k}, "no_go/split/", decision.EventSplit},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, len(test.levels), 1)
			c.loss = 0.2
			id := c.decide(test.levels...)
			c.assertIdle()
			c.stations[0].assertAnswer(id, test.expected)
			for i, s := range c.stations {
				if level := test.levels[i]; level == k || level == k-1 {
					s.assertEventCount(id, test.event, 1)
					if !s.disk.records[id].WasUncertain {
						t.Errorf("station %d has not saved WasUncertain, which a replay of reconciled needs", i)
					}
				}
			}
		})
	}
}

func TestSplitAlarmReachesMemberThatLostTheDecision(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	s := c.stations[2]
	s.isDark = true
	id := c.decide(k, k-1, k)
	c.runFor(2 * catchUpWindow)
	s.isDark = false
	s.startOnLostDisk()
	c.assertIdle()
	s.assertEventCount(id, decision.EventSplit, 1)
}

func TestUnreachedMemberSavesNoGoBeforeItReports(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	record := newOpenRecord(c.newSpec(c.stations...), 0)
	record.Threshold = 1
	id := record.Spec.ID
	c.runFor(testDeadline)
	c.stations[1].assertAnswer(id, "not_found")
	c.stations[1].syncError = errDiskFull
	c.stations[0].release(closeRecord(record))
	c.runFor(10 * time.Second)
	c.stations[0].assertAnswer(id, "no_go/uncertain/")
	c.stations[1].syncError = nil
	c.assertIdle()
	// A missing record proves nothing of the group.
	c.stations[0].assertAnswer(id, "no_go/uncertain/")
	c.stations[1].assertAnswer(id, "no_go/uncertain/")
	if saved := c.stations[0].disk.records[id].SavedNoGo; !saved.Has(1) {
		t.Errorf("SavedNoGo = %b at the initiator, expected it to include the unreached member", saved)
	}
}

func TestMissedAlarmReachesEveryMemberAcrossRestarts(t *testing.T) {
	c := newTestCluster(t, 5, 1)
	c.loss = 0.3
	spec := c.newSpec(c.stations...)
	c.runFor(testDeadline + decision.ExecuteWindow)
	missing, dark, full := c.stations[0], c.stations[1], c.stations[2]
	dark.isDark, full.syncError = true, errDiskFull
	for _, s := range c.stations {
		record := closeRecord(newOpenRecord(spec, k+1))
		if s == missing {
			record.Execution = decision.ExecutionMissed
		}
		s.release(record)
	}
	c.runFor(20 * time.Second)
	full.assertEventCount(spec.ID, decision.EventMissed, 1)
	if record := full.disk.records[spec.ID]; record.Missed != 0 {
		t.Fatalf("the full disk has saved %+v", record)
	}
	missing.start()
	dark.isDark, full.syncError = false, nil
	full.start()
	c.assertIdle()
	for _, s := range c.stations[1:] {
		if len(s.events) != 1 || s.events[0].Type != decision.EventMissed || s.events[0].Member != missing.id {
			t.Errorf("station %d: events = %+v, expected one missed event for station %d", s.id, s.events, missing.id)
		}
	}
}

func TestOpenRecordOnCurrentDiskAbstains(t *testing.T) {
	for name, test := range map[string]struct {
		isDark    bool
		syncError error
		expected  string
	}{
		"group answers":   {expected: "abstained/uncertain/"},
		"group is silent": {isDark: true, expected: "recovering//"},
		"write fails":     {syncError: errDiskFull, expected: "unsaved//"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3, 1)
			s, spec := c.stations[0], c.newSpec(c.stations...)
			s.disk.records[spec.ID] = newOpenRecord(spec, k-1)
			s.isDark, s.syncError = test.isDark, test.syncError
			c.runFor(testDeadline / 2)
			s.start()
			c.runFor(testDeadline / 2)
			for _, other := range c.stations[1:] {
				other.release(closeRecord(newOpenRecord(spec, k-1)))
			}
			s.assertAnswer(spec.ID, "recovering//")
			c.runFor(lifecycle.ReportTimeout)
			s.assertAnswer(spec.ID, test.expected)
			if test.syncError != nil {
				s.assertEventCount(spec.ID, decision.EventUnsaved, 1)
				s.assertEventCount(spec.ID, decision.EventDecided, 0)
			}
			s.isDark, s.syncError = false, nil
			c.assertIdle()
			s.assertAnswer(spec.ID, "abstained/uncertain/")
			s.assertEventCount(spec.ID, decision.EventDecided, 1)
			if actual, expected := s.disk.records[spec.ID].WasUnsaved, test.syncError != nil; actual != expected {
				t.Errorf("WasUnsaved = %t on disk, expected %t", actual, expected)
			}
		})
	}
}

func TestLostDiskSettlesOnlyByProof(t *testing.T) {
	for name, test := range map[string]struct {
		// levels[0] is the level that station 1 had before the loss.
		levels []protocol.Level
		// hasReported means that station 1 exchanged reports before the loss.
		hasReported bool
		// staleLevel is the level on the restored copy, or -1 for an empty disk.
		staleLevel int
		expected   string
	}{
		"member at K+1":              {[]protocol.Level{k, k + 1, k}, false, -1, "go/all_go/unknown"},
		"member below K-1":           {[]protocol.Level{k - 1, k - 2, k - 1}, false, -1, "no_go/all_no_go/"},
		"all others GO":              {[]protocol.Level{k - 1, k, k}, false, -1, "unknown/uncertain/"},
		"all others NO-GO":           {[]protocol.Level{k, k - 1, k - 1}, false, -1, "unknown/uncertain/"},
		"others split":               {[]protocol.Level{k, k, k - 1}, false, -1, "unknown/split/"},
		"copy of GO":                 {[]protocol.Level{k, k - 1, k - 1}, true, -1, "go/split/executed"},
		"copy of NO-GO":              {[]protocol.Level{k - 1, k, k}, true, -1, "no_go/split/"},
		"own stale level at K":       {[]protocol.Level{k, k, k}, false, k, "go/all_go/unknown"},
		"own stale level is too low": {[]protocol.Level{k, k, k}, false, 1, "unknown/uncertain/"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3, 1)
			s := c.stations[0]
			s.isDark = !test.hasReported
			id := c.decide(test.levels...)
			c.runFor(5 * time.Second)
			s.isDark = false
			if test.staleLevel < 0 {
				s.startOnLostDisk()
			} else {
				s.startOnLostDisk(newOpenRecord(s.disk.records[id].Spec, protocol.Level(test.staleLevel)))
			}
			c.assertIdle()
			s.assertAnswer(id, test.expected)
			s.start()
			s.assertAnswer(id, test.expected)
		})
	}
}

func TestLostOutcomeIsNeverReportedAsUnsaved(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	s, id := c.stations[0], c.decide(k+1, k+1)
	s.syncError = errDiskFull
	s.startOnLostDisk()
	c.runFor(2 * lifecycle.ReportTimeout)
	s.assertAnswer(id, "recovering//")
	s.assertEventCount(id, decision.EventUnsaved, 0)
	s.syncError = nil
	c.runFor(time.Second)
	s.assertAnswer(id, "go/all_go/unknown")
}

func TestLowLevelOnAnotherLostDiskProvesNothing(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	spec := c.newSpec(c.stations...)
	c.runFor(2 * testDeadline)
	for _, s := range c.stations {
		s.startOnLostDisk(newOpenRecord(spec, 0))
	}
	c.assertIdle()
	for _, s := range c.stations {
		s.assertAnswer(spec.ID, "unknown/uncertain/")
	}
}

func TestGoWithWindowAfterDiskLossIsMissed(t *testing.T) {
	c := newTestCluster(t, 4, 1)
	s, spec := c.stations[3], c.newSpec(c.stations...)
	for _, other := range c.stations[:3] {
		other.startLive(newOpenRecord(spec, k+1))
	}
	c.runFor(testDeadline / 2)
	s.startOnLostDisk()
	if s.reconciler.IsCaughtUp() {
		t.Error("IsCaughtUp = true before any neighbor answered")
	}
	c.runFor(testDeadline / 2)
	s.assertAnswer(spec.ID, "recovering//")
	for _, other := range c.stations[:3] {
		other.release(closeRecord(newOpenRecord(spec, k+1)))
	}
	c.runFor(3 * time.Second)
	s.assertAnswer(spec.ID, "go/all_go/missed")
	for _, member := range c.stations {
		member.assertEventCount(spec.ID, decision.EventMissed, 1)
	}
	c.assertIdle()
}

func TestPeerExposesUndetectedRollback(t *testing.T) {
	for name, keepsRecord := range map[string]bool{"level two below": true, "no record": false} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3, 1)
			s := c.stations[1]
			id := c.decide(k+1, k+1, k+1)
			older := newOpenRecord(s.disk.records[id].Spec, k-1)
			if delete(s.disk.records, id); keepsRecord {
				s.disk.records[id] = older
			}
			// The other members are still inside their execution window.
			c.stations[0].startLive(c.stations[0].disk.records[id])
			c.stations[2].startLive(c.stations[2].disk.records[id])
			s.start()
			s.assertAnswer(id, "recovering//")
			if s.records.Origin.IsSuspect(&older) {
				t.Error("IsSuspect = true before any evidence")
			}
			c.runFor(decision.ExecuteWindow)
			c.stations[0].endLive(id)
			c.stations[2].endLive(id)
			c.assertIdle()
			s.assertAnswer(id, "go/all_go/unknown")
			if !s.records.Origin.IsSuspect(&older) || s.disk.lostBefore.IsZero() {
				t.Errorf("IsSuspect = %v and LostBefore = %v after the evidence", s.records.Origin.IsSuspect(&older), s.disk.lostBefore)
			}
		})
	}
}

func TestRollbackDuringAnOutageRecoversGo(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	s := c.stations[0]
	id := c.decide(k+1, k+1, k+1)
	s.disk.records[id] = newOpenRecord(s.disk.records[id].Spec, 1)
	s.isDark = true
	s.start()
	c.runFor(5 * time.Second)
	s.isDark = false
	c.assertIdle()
	s.assertAnswer(id, "go/all_go/unknown")
	for _, member := range c.stations {
		member.assertEventCount(id, decision.EventSplit, 0)
	}
}

func TestGetWithoutRecord(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	initiator, s := c.stations[0], c.stations[2]
	foreignID := c.decide(0, 0)
	spec := c.newSpec(initiator, s)
	initiator.startLive(newOpenRecord(spec, 0))
	inventedID, ownInventedID := c.newSpec(initiator).ID, c.newSpec(s).ID
	s.start()
	for _, id := range []decision.ID{foreignID, spec.ID, inventedID, ownInventedID} {
		s.assertAnswer(id, "recovering//")
	}
	c.runFor(testDeadline - time.Millisecond)
	for _, id := range []decision.ID{foreignID, inventedID, ownInventedID, c.newSpec(initiator).ID} {
		s.assertAnswer(id, "not_found")
	}
	s.assertAnswer(spec.ID, "recovering//")
	initiator.release(closeRecord(newOpenRecord(spec, 0)))
	c.runFor(lifecycle.ReportTimeout)
	s.assertAnswer(spec.ID, "abstained/all_no_go/")
	s.assertAnswer(decision.NewID(testEpoch.Add(-testRetention), initiator.id, [decision.IDRandomBytes]byte{}), "expired//")
	c.assertIdle()
}

func TestGetRecoversDecisionOlderThanCatchUp(t *testing.T) {
	for name, index := range map[string]int{"initiator": 0, "other member": 2} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3, 1)
			s, id := c.stations[index], c.decide(k+1, k+1, k+1)
			c.runFor(48 * time.Hour)
			s.isDark = true
			s.startOnLostDisk()
			s.assertAnswer(id, "recovering//")
			c.runFor(lifecycle.UnknownTimeout)
			s.assertAnswer(id, "unknown//")
			s.isDark = false
			c.runFor(10 * time.Second)
			s.assertAnswer(id, "go/all_go/unknown")
		})
	}
}

// TestNothingDependsOnThresholdBeforeDeadline compares runs that differ only in K.
func TestNothingDependsOnThresholdBeforeDeadline(t *testing.T) {
	type trace struct {
		sent    []sentMessage
		answers []string
	}
	runWithThreshold := func(threshold protocol.Level) (result trace) {
		c := newTestCluster(t, 4, 1)
		record := newOpenRecord(c.newSpec(c.stations...), k)
		record.Threshold = threshold
		id := record.Spec.ID
		c.stations[0].startLive(record)
		c.stations[1].disk.records[id] = record
		c.stations[1].start()
		c.stations[2].startOnLostDisk(record)
		c.stations[3].startOnLostDisk()
		for range testDeadline/time.Second - 1 {
			c.runFor(time.Second)
			for _, s := range c.stations[1:] {
				result.answers = append(result.answers, s.formatAnswer(id))
				if inspection, _ := s.inspectDecision(id); inspection.Threshold != 0 || s.writeCount != 0 || len(s.events) != 0 {
					t.Errorf("station %d before the deadline: threshold %d, %d writes, %d events", s.id, inspection.Threshold, s.writeCount, len(s.events))
				}
			}
		}
		c.runFor(record.Spec.ExecuteAt().Sub(c.getNow().Wall) + testClockError - time.Millisecond)
		result.sent = c.sent
		return result
	}
	expected := runWithThreshold(k)
	for _, threshold := range []protocol.Level{k + 1, k + 3} {
		if actual := runWithThreshold(threshold); !slices.Equal(actual.sent, expected.sent) || !slices.Equal(actual.answers, expected.answers) {
			t.Errorf("threshold %d gives %+v, threshold %d gives %+v", threshold, actual, k, expected)
		}
	}
}

func TestNonMemberLearnsNothingAndChangesNothing(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	id := c.decide(k+1, k+1)
	c.runFor(time.Second)
	request := item{id: id, needsSpec: true, state: memberState{isFinal: true, report: decision.MemberReport{Group: protocol.GroupSplit}}}
	c.stations[0].receiveRequest(3, request)
	c.runFor(time.Second)
	const replyHeaderBytes = 7
	if len(c.sent) != 1 || c.sent[0].payload[replyHeaderBytes:] != string(codec.Encode((&item{kind: itemNotMember}).code)) {
		t.Errorf("messages = %v, expected one itemNotMember", c.sent)
	}
	c.stations[0].assertAnswer(id, "go/all_go/executed")
}

func TestInspectCollectsReports(t *testing.T) {
	c := newTestCluster(t, 5, 1)
	c.loss = 0.2
	s, id := c.stations[2], c.decide(k+1, k+1, k+1, k+1, k)
	if _, err := s.inspectDecision(id); getErrorCode(err) != decision.CodeTooEarly {
		t.Errorf("Inspect within max_clock_error of the deadline: error = %v, expected too_early", err)
	}
	var inspection decision.Inspection
	for range 10 {
		c.runFor(time.Second)
		inspection, _ = s.inspectDecision(id)
		s.advance()
	}
	var levels []protocol.Level
	for _, report := range inspection.Reports {
		levels = append(levels, report.Level)
	}
	if inspection.Threshold != k || !slices.Equal(levels, []protocol.Level{k + 1, k + 1, k + 1, k + 1, k}) || len(s.events) != 0 {
		t.Errorf("inspection = %+v with events %+v", inspection, s.events)
	}
	c.assertIdle()
}

func TestFirstBootIsCheapAndReadyWithinTimeout(t *testing.T) {
	c := newTestCluster(t, 200, 1)
	c.loss = 0.2
	c.stations[0].isDark = true
	c.stations[1].syncError = errDiskFull
	for _, s := range c.stations {
		s.startOnLostDisk()
	}
	c.runFor(emptyBlockTimeout)
	for _, s := range c.stations {
		if actual, expected := s.reconciler.IsCaughtUp(), s.syncError == nil; actual != expected {
			t.Errorf("station %d: IsCaughtUp = %v, expected %v", s.id, actual, expected)
		}
	}
	c.runFor(time.Minute)
	pairs := map[[2]fleet.StationID]bool{}
	for _, sent := range c.sent {
		pairs[[2]fleet.StationID{min(sent.from, sent.to), max(sent.from, sent.to)}] = true
	}
	t.Logf("%d messages between %d pairs of %d stations", len(c.sent), len(pairs), len(c.stations))
	if len(pairs) > firstListCount*len(c.stations) || len(c.sent) > 10*len(c.stations) {
		t.Errorf("%d messages between %d pairs for %d stations", len(c.sent), len(pairs), len(c.stations))
	}
}

func TestCatchUpPagesAndResumesAfterRestart(t *testing.T) {
	const decisionCount = maxPeerLookups + 300
	c := newTestCluster(t, 3, 1)
	for range decisionCount {
		record := closeRecord(newOpenRecord(c.newSpec(c.stations...), k+1))
		c.stations[0].release(record)
		c.stations[1].release(record)
		c.stations[1].release(closeRecord(newOpenRecord(c.newSpec(c.stations[:2]...), k+1)))
		c.runFor(100 * time.Millisecond)
	}
	c.runFor(2 * testDeadline)
	c.loss = 0.2
	s := c.stations[2]
	s.startOnLostDisk()
	c.runFor(blockTimeout)
	if !s.reconciler.IsCaughtUp() {
		t.Errorf("IsCaughtUp = false after %v", blockTimeout)
	}
	s.start()
	c.runFor(3 * time.Minute)
	c.assertIdle()
	if len(s.disk.records) != decisionCount {
		t.Errorf("recovered %d records, expected %d", len(s.disk.records), decisionCount)
	}
}

// Only a few of these lookups are sent within widenDelay.
func TestQueuedLookupsAreNotWidened(t *testing.T) {
	c := newTestCluster(t, 10, 1)
	s, initiator := c.stations[0], c.stations[1]
	for range maxClientLookups {
		initiator.release(closeRecord(newOpenRecord(c.newSpec(initiator, s), k+1)))
	}
	c.runFor(2 * testDeadline)
	s.startOnLostDisk()
	c.runFor(time.Minute)
	if len(s.disk.records) != maxClientLookups {
		t.Errorf("fetched %d records, expected %d", len(s.disk.records), maxClientLookups)
	}
	for _, sent := range c.stateRequests {
		if sent.from == s.id && sent.to != initiator.id {
			t.Fatalf("station %d was asked at %v, expected requests only to the initiator", sent.to, sent.at)
		}
	}
}

func TestBacklogIsProbedThenPaced(t *testing.T) {
	testutil.SkipIfShort(t)
	const decisionCount, outage = 300, 30 * time.Second
	c := newTestCluster(t, 41, 1)
	c.loss = 0.2
	s := c.stations[0]
	var specs []decision.Spec
	for range decisionCount {
		members := []*testStation{s}
		for _, index := range c.random.Perm(40)[:10] {
			members = append(members, c.stations[index+1])
		}
		specs = append(specs, c.newSpec(members...))
	}
	c.runFor(testDeadline)
	s.isDark = true
	for _, spec := range specs {
		for _, member := range spec.Members {
			c.stations[member-1].release(closeRecord(newOpenRecord(spec, k)))
		}
	}
	c.runFor(outage)
	s.isDark = false
	returnedAt, peakRate := c.mono, 0
	for s.reconciler.CountUnresolved() > 0 && c.mono < returnedAt+5*time.Minute {
		c.runFor(time.Second)
		peakRate = max(peakRate, c.countBytesSent(s.id, c.mono-time.Second, c.mono))
	}
	darkRate := c.countBytesSent(s.id, returnedAt-10*time.Second, returnedAt) / 10
	t.Logf("dark: %d B/s; after the return: peak %d B/s, resolved in %v", darkRate, peakRate, c.mono-returnedAt)
	if radioBytesPerSecond := 32_000; darkRate > radioBytesPerSecond/20 || peakRate > radioBytesPerSecond/2 {
		t.Errorf("sent %d B/s while dark and %d B/s at the peak on a %d B/s link", darkRate, peakRate, radioBytesPerSecond)
	}
	if c.mono > returnedAt+outage {
		t.Errorf("the returned station resolved its backlog in %v, expected at most %v", c.mono-returnedAt, outage)
	}
	// A member that the returned station never asks keeps its backoff, and can lose several probes in a row.
	isUnresolved := func(member *testStation) bool { return member.reconciler.CountUnresolved() > 0 }
	for slices.ContainsFunc(c.stations, isUnresolved) && c.mono < returnedAt+maxRoundDelay-2*clientLookupTimeout {
		c.runFor(time.Second)
	}
	c.assertIdle()
}

func TestRequestsStopAfterExchangeTimeout(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	c.stations[1].isDark = true
	id := c.decide(k, k)
	c.runFor(exchangeTimeout)
	c.assertIdle()
	c.stations[0].assertAnswer(id, "go/uncertain/executed")
}

func TestOverflowStaysOnDiskUntilThereIsRoom(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	s := c.stations[0]
	for range lifecycle.MaxEntries + 200 {
		spec := c.newSpec(c.stations...)
		s.release(closeRecord(newOpenRecord(spec, k)))
		c.stations[1].release(closeRecord(newOpenRecord(spec, k+1)))
	}
	if count := len(s.reconciler.tracked); count != lifecycle.MaxTrackedEntries {
		t.Errorf("%d entries, expected %d", count, lifecycle.MaxTrackedEntries)
	}
	c.assertIdle()
}

func TestLookupsAreBounded(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	s, sender := c.stations[0], c.stations[1]
	s.isDark = true
	s.start()
	var ids []decision.ID
	for range 2*maxPeerLookups + maxClientLookups + 1 {
		ids = append(ids, c.newSpec(sender).ID)
	}
	for _, id := range ids[maxClientLookups+1:] {
		s.receiveRequest(sender.id, item{id: id})
		c.runFor(time.Millisecond)
	}
	for _, id := range ids[:maxClientLookups] {
		s.assertAnswer(id, "recovering//")
	}
	s.assertAnswer(ids[maxClientLookups], "busy")
	if count := len(s.reconciler.finder.lookups); count != maxPeerLookups+maxClientLookups {
		t.Errorf("%d lookups, expected %d", count, maxPeerLookups+maxClientLookups)
	}
	c.runFor(2 * clientLookupTimeout)
	s.assertAnswer(decision.NewID(testEpoch, sender.id, [decision.IDRandomBytes]byte{}), "recovering//")
}
