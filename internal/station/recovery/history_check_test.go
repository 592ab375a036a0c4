package recovery

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// startWithHistoryGap is startOnLostDisk with the history check, and with a clock that peers confirm at once.
func (s *testStation) startWithHistoryGap(gap decision.HistoryGap, records ...decision.Record) {
	s.disk = newTestDisk()
	s.disk.isLost, s.disk.historyGap = true, &gap
	for _, record := range records {
		s.disk.records[record.Spec.ID] = record
	}
	s.restartWithConfirmedClock()
}

func (s *testStation) restartWithConfirmedClock() {
	s.start()
	s.reconciler.ConfirmStart(s.cluster.getNow(), s.records.Origin.JoinAfter)
	s.advance()
}

func (s *testStation) checkWholeHistory() error {
	return s.reconciler.CheckHistory(s.cluster.getNow(), decision.ID{}, decision.ID{}, false)
}

// checkExport repeats the check of the whole history as an export does.
func (s *testStation) checkExport() (err error) {
	for index, endIndex := 0, 100; index < min(endIndex, 1200); index++ {
		if err = s.reconciler.CheckHistory(s.cluster.getNow(), decision.ID{}, decision.ID{}, true); errors.Is(err, decision.ErrHistorySweepPending) {
			endIndex = index + 100
		}
		if s.advance(); !errors.Is(err, decision.ErrHistoryCheckPending) {
			break
		}
		s.cluster.runFor(50 * time.Millisecond)
	}
	return err
}

// storeVetoes gives each of members count finished decisions of that group, a second apart.
func (c *testCluster) storeVetoes(count int, members ...*testStation) (records []decision.Record) {
	for range count {
		record := decision.Record{Spec: c.newSpec(members...), Group: protocol.GroupAllNoGo, Reason: decision.ReasonVetoed, Finished: true}
		record.Outcome = protocol.OutcomeNoGo
		for _, member := range members {
			member.applyEngineWrite(record)
		}
		records = append(records, record)
		c.runFor(time.Second)
	}
	return records
}

func TestReplacedDiskSaysThatItLacksOlderSettledDecisions(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2, 1)
	station, id := c.stations[0], c.executeDecision(switched, switched)
	c.runFor(2 * catchUpWindow)
	station.startWithHistoryGap(decision.HistoryGap{})
	c.runFor(time.Second)
	require.ErrorIs(t, station.checkWholeHistory(), errHistoryIncomplete, "the check")
	require.NoError(t, station.reconciler.CheckHistory(c.getNow(), decision.GetLowestID(c.getNow().Wall), decision.ID{}, false))

	c.stations[1].isDark = true
	c.runFor(time.Hour)
	station.restartWithConfirmedClock()
	c.runFor(time.Minute)
	require.ErrorIs(t, station.checkWholeHistory(), errHistoryIncomplete, "the check after a restart without the other member")

	c.stations[1].isDark = false
	_, _ = station.getView(id)
	c.runFor(4 * maxRoundDelay)
	require.NoError(t, station.checkWholeHistory())
	require.Equal(t, decision.HistoryGap{IsClosed: true}, *station.disk.historyGap, "the saved gap")
	c.assertIdle()
}

func TestHistoryGapOutlastsTheLossOfItsOnlyWitnessUntilRetention(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2, 1)
	station := c.stations[0]
	c.executeDecision(switched, switched)
	c.runFor(2 * catchUpWindow)
	station.startWithHistoryGap(decision.HistoryGap{})
	c.runFor(time.Minute)
	c.stations[1].startOnLostDisk()
	c.runFor(time.Hour)
	require.ErrorIs(t, station.checkWholeHistory(), errHistoryIncomplete, "the check")
	c.wallOffset += testRetention
	c.runFor(2 * maxRoundDelay)
	require.NoError(t, station.checkWholeHistory())
}

func TestRecentDecisionOfASilentMemberIsReportedMissingUntilItReturns(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{time.Minute, catchUpTimeout + time.Minute, 5 * time.Hour} {
		for _, isRestarted := range []bool{false, true} {
			c := newTestCluster(t, 2, 1)
			station, id := c.stations[0], c.executeDecision(switched, switched)
			c.runFor(time.Minute)
			c.stations[1].isDark = true
			station.startWithHistoryGap(decision.HistoryGap{IsLossProven: true})
			if c.runFor(outage); isRestarted {
				station.restartWithConfirmedClock()
				c.runFor(time.Minute)
			}
			require.ErrorContains(t, station.checkWholeHistory(), "1 of the other nodes")
			c.stations[1].isDark = false
			c.runFor(4 * maxRoundDelay)
			require.Equal(t, protocol.OutcomeGo, station.disk.records[id].Outcome, fmt.Sprint("the outcome after an outage of ", outage))
			require.NoError(t, station.checkWholeHistory())
		}
	}
}

func TestHistoryCheckDoesNotTrustAnUnconfirmedClock(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		c := newTestCluster(t, 2, 1)
		station := c.stations[0]
		c.executeDecision(switched, switched)
		c.runFor(2 * catchUpWindow)
		station.disk, c.wallOffset = newTestDisk(), -time.Hour
		station.disk.isLost, station.disk.historyGap = true, &decision.HistoryGap{IsLossProven: true}
		station.start()
		c.runFor(3 * time.Second)
		if c.wallOffset = 0; isRestarted {
			station.restartWithConfirmedClock()
		} else {
			station.reconciler.ConfirmStart(c.getNow(), station.records.Origin.JoinAfter.Add(time.Hour))
		}
		c.runFor(time.Hour)
		require.ErrorIs(t, station.checkWholeHistory(), errHistoryIncomplete, "the check")
	}
}

func TestNewStationsHaveACompleteHistory(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 5, 1)
	c.storeVetoes(maxHistoryScanRecords+1, c.stations[1], c.stations[2])
	timedOut := decision.Record{Spec: c.newSpec(c.stations[1], c.stations[0]), Reason: decision.ReasonVotesMissing, HeldUpBy: protocol.OnlyMember(0), Finished: true}
	c.stations[1].applyEngineWrite(timedOut)
	c.runFor(2 * catchUpWindow)
	c.stations[4].isDark = true // It is not installed yet.
	station := c.stations[0]
	station.startWithHistoryGap(decision.HistoryGap{})
	c.runFor(neighborTimeout + time.Second)
	for range 2 {
		for range 600 {
			require.NoError(t, station.checkWholeHistory())
			c.runFor(time.Second / 10)
		}
		station.restartWithConfirmedClock()
	}
	require.NoError(t, station.checkExport())
	c.stations[4].isDark = false
	c.runFor(2 * time.Hour)
	require.True(t, station.disk.historyGap.IsClosed, "IsClosed")
}

func TestHistoryCheckOfANewFleetNeverFailsAndEnds(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 12, 1)
	for _, station := range c.stations {
		station.startWithHistoryGap(decision.HistoryGap{})
	}
	for range 600 {
		for _, station := range c.stations {
			require.NoError(t, station.checkWholeHistory())
		}
		c.runFor(time.Second / 10)
	}
	c.runFor(time.Hour)
	c.assertIdle()
}

func TestExportAsksBeyondNeighborsThatHaveLostTheirDisksToo(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 6, 1)
	c.storeVetoes(1, c.stations[0], c.stations[5])
	c.runFor(2 * catchUpWindow)
	for _, station := range c.stations[:5] {
		station.startWithHistoryGap(decision.HistoryGap{})
	}
	c.runFor(time.Second)
	require.ErrorIs(t, c.stations[0].checkExport(), errHistoryIncomplete, "the export of the member")
	require.NoError(t, c.stations[1].checkExport())
}

func TestExportOfALargeNewFleetSucceeds(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 200, 1)
	for _, station := range c.stations {
		station.startWithHistoryGap(decision.HistoryGap{})
	}
	for range 4 {
		require.NoError(t, c.stations[0].checkExport())
		c.runFor(4 * time.Second)
	}
}

func TestNewStationAmongManySilentOnesListsAndExports(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 150, 1)
	for _, other := range c.stations[3:] {
		other.isDark = true
	}
	c.stations[0].startWithHistoryGap(decision.HistoryGap{})
	for range 4 {
		c.runFor(time.Second / 2)
		require.NoError(t, c.stations[0].checkWholeHistory())
		require.NoError(t, c.stations[0].checkExport())
		c.runFor(historyRefreshInterval)
	}
}

func TestFirstExportAfterGetSucceeds(t *testing.T) {
	t.Parallel()
	for _, stationCount := range []int{2, 120} {
		for _, delay := range []time.Duration{time.Second / 2, time.Minute} {
			c := newTestCluster(t, stationCount, 1)
			station, holder := c.stations[0], c.stations[stationCount-1]
			records := c.storeVetoes(2, holder, station)
			c.runFor(2 * catchUpWindow)
			for _, other := range c.stations[1 : stationCount-1] {
				other.isDark = true
			}
			station.startWithHistoryGap(decision.HistoryGap{})
			c.runFor(2 * time.Hour)
			for _, record := range records {
				require.ErrorContains(t, station.checkExport(), record.Spec.ID.String())
				_, _ = station.getView(record.Spec.ID)
				c.runFor(delay)
			}
			require.NoError(t, station.checkExport())
		}
	}
}

func TestExportWaitsUntilEachNodeIsAsked(t *testing.T) {
	t.Parallel()
	for _, stationCount := range []int{120, 400} {
		c := newTestCluster(t, stationCount, 1)
		station, holder := c.stations[0], c.stations[stationCount-1]
		id := c.storeVetoes(1, holder, station)[0].Spec.ID
		c.runFor(2 * catchUpWindow)
		station.startWithHistoryGap(decision.HistoryGap{})
		c.runFor(time.Second / 2)
		require.ErrorContains(t, station.checkExport(), id.String())
	}
}

func TestExportOfANewStationSucceedsIfPacingStallsTheSweep(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 6, 1)
	station := c.stations[0]
	station.startWithHistoryGap(decision.HistoryGap{})
	station.reconciler.history.fastRequestAt = c.getNow().Mono + time.Hour
	for range 2 {
		require.NoError(t, station.checkExport())
		c.runFor(historyRefreshInterval)
	}
}

func TestOrderFromBeforeTheFirstBootProvesNoLoss(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 4, 1)
	station, initiator, late := c.stations[0], c.stations[1], c.stations[2]
	timedOut := decision.Record{Spec: c.newSpec(initiator, station, late), Reason: decision.ReasonVotesMissing, HeldUpBy: 0b101, Finished: true}
	initiator.applyEngineWrite(timedOut)
	timedOut.Reason, timedOut.HeldUpBy = decision.ReasonNoLocalVote, 0b100
	late.applyEngineWrite(timedOut)
	c.runFor(time.Second)
	vetoedID := c.storeVetoes(1, initiator, station)[0].Spec.ID
	c.runFor(2 * catchUpWindow)
	c.stations[3].isDark = true
	station.startWithHistoryGap(decision.HistoryGap{})
	c.runFor(time.Minute)
	require.ErrorContains(t, station.checkExport(), vetoedID.String())
	_, _ = station.getView(vetoedID)
	c.runFor(2 * maxRoundDelay)
	require.NoError(t, station.checkExport())
}

func TestOwnRecoveredDecisionProvesTheLoss(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, 1)
	station := c.stations[0]
	c.storeVetoes(1, station, c.stations[1])
	c.runFor(time.Minute)
	c.stations[2].isDark = true
	station.startWithHistoryGap(decision.HistoryGap{})
	c.runFor(time.Minute)
	require.ErrorContains(t, station.checkExport(), "1 of the other nodes")
}

func TestLackOutlastsARestartWhileNoPeerConfirmsTheClock(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2, 1)
	station := c.stations[0]
	c.storeVetoes(1, c.stations[1], station)
	c.runFor(2 * catchUpWindow)
	station.disk = newTestDisk()
	station.disk.isLost, station.disk.historyGap = true, &decision.HistoryGap{}
	for range 2 {
		station.start()
		c.runFor(time.Minute)
		require.ErrorIs(t, station.checkWholeHistory(), errHistoryIncomplete, "the check")
		require.NoError(t, station.reconciler.CheckHistory(c.getNow(), decision.GetLowestID(c.getNow().Wall), decision.ID{}, false))
		c.stations[1].isDark = true
	}
}

func TestRollbackThatAPeerProvesReopensTheHistoryGap(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2, 1)
	station := c.stations[0]
	station.startWithHistoryGap(decision.HistoryGap{})
	c.runFor(time.Minute)
	id := c.executeDecision(switched, switched)
	c.runFor(2 * catchUpWindow)
	delete(station.disk.records, id)
	station.restartWithConfirmedClock()
	require.NoError(t, station.checkWholeHistory())
	station.reconciler.declareDiskLost(c.getNow(), time.Time{})
	station.advance()
	c.runFor(time.Second)
	require.ErrorIs(t, station.checkWholeHistory(), errHistoryIncomplete, "the check")
}

// A restored copy lacks a random end of the history, or nothing. Loss, outages and restarts follow.
func TestHistoryCheckPassesOnlyAWholeHistory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		c := newTestCluster(t, 4, seed)
		station := c.stations[0]
		var records []decision.Record
		for range 1 + c.random.IntN(4) {
			records = append(records, c.storeVetoes(1+c.random.IntN(2*maxListedIDs), station, c.stations[1+c.random.IntN(3)])...)
			c.runFor(time.Duration(c.random.Int64N(int64(catchUpWindow))))
		}
		copiedCount := min(len(records), c.random.IntN(2*len(records)))
		c.loss = c.random.Float64() / 2
		station.startWithHistoryGap(decision.HistoryGap{IsLossProven: true}, records[:copiedCount]...)
		isWhole := func() bool {
			return !slices.ContainsFunc(records, func(record decision.Record) bool { return station.disk.records[record.Spec.ID].Spec.ID.IsZero() })
		}
		for step := range 60 {
			check := []func() error{station.checkWholeHistory, station.checkExport}[encodeFlag(c.random.IntN(8) == 0, 1)]
			if err := check(); err == nil && !isWhole() {
				t.Fatalf("seed %d, step %d: the check passes a history that lacks a decision", seed, step)
			}
			switch c.random.IntN(8) {
			case 0:
				station.restartWithConfirmedClock()
			case 1, 2:
				c.stations[c.random.IntN(4)].isDark = c.random.IntN(2) == 0
			}
			c.runFor(time.Duration(c.random.Int64N(int64(time.Second) << c.random.IntN(9))))
		}
		c.loss = 0
		for _, other := range c.stations {
			other.isDark = false
		}
		c.runFor(time.Hour)
		if err := station.checkWholeHistory(); (err == nil) != isWhole() || errors.Is(err, decision.ErrHistoryCheckPending) {
			t.Fatalf("seed %d: the check gives %v, and isWhole is %v", seed, err, isWhole())
		}
	}
}

func TestExportWaitsUntilTheHolderHasListedItsArchive(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 120, 1)
	station, holder := c.stations[0], c.stations[119]
	c.storeVetoes(2*maxHistoryScanRecords, holder, c.stations[118])
	c.storeVetoes(1, holder, station)
	c.runFor(2 * catchUpWindow)
	for _, other := range c.stations[1:119] {
		other.isDark = true
	}
	station.startWithHistoryGap(decision.HistoryGap{})
	c.runFor(time.Second / 2)
	require.ErrorIs(t, station.checkExport(), errHistoryIncomplete)
}
