package feed

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

type archiveHost struct {
	Host
	records []decision.Record
}

func (h *archiveHost) LoadRecords(decision.ID, int) ([]decision.Record, error) { return h.records, nil }

// A read may predate the final write, whose entry has been acknowledged by a centre that then loses its disk.
func TestSecondScanReplacesTheEntryOfTheFirst(t *testing.T) {
	for _, isReportLost := range []bool{false, true} {
		now, host := clock.Now{Wall: testTime}, &archiveHost{records: []decision.Record{{Spec: testSpec}}}
		random := rand.New(rand.NewPCG(1, 1))
		s := newSender(now, &Station{host: host, config: Config{Self: 1, Random: random, RPC: rpc.New(1, random)}}, operatingCentre)
		s.requestScan(decision.ID{})
		s.scanArchive(now, scanFull)
		if isReportLost {
			s.sendReport(now)
			s.requeueEntries(s.sent[0].Entries)
		}
		host.records[0].Outcome, host.records[0].Finished = protocol.OutcomeNoGo, true
		s.requestScan(decision.ID{})
		s.scanArchive(now, scanFull)
		require.Equal(t, decision.StatusNoGo, s.items[testID].entry.Own.Status, "queued status")
	}
}
