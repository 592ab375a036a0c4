package feed

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

var (
	testTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)
	testID   = decision.NewID(testTime, 1, [6]byte{1, 2, 3, 4, 5, 6})
	testSpec = decision.Spec{
		ID: testID, Members: []fleet.StationID{1, 2, 900}, Action: "open 7", Test: true, Rounds: 50, PredictedGo: 0.9951,
		VoteBy: time.Second, CommitAt: 2 * time.Second, Deadline: time.Minute, RetryOf: decision.ID{1}, PriorBound: 0.02, CutoffSpan: 9 * time.Second,
		KeyScope: decision.KeyScopeCentres, Lineage: decision.Lineage{
			ActionID: decision.ActionID{2}, Number: 3, Listed: []decision.CancellationID{{4}}, FirstGroup: decision.FirstGroup{Members: []fleet.StationID{1, 5}}, PublishedID: decision.Tag{6},
		},
	}
)

func TestAcknowledgementCoversOnlyStoredReports(t *testing.T) {
	const first = math.MaxUint32 - 3
	var previous Acknowledgement
	isStored := map[uint32]bool{}
	for _, offset := range []uint32{0, 1, 3, 3, 4, 6, 5, 7, 50, 51} {
		next := Acknowledgement{Sequence: first + offset, Receipt: previous.Receipt + 1}
		next.AddEarlier(&previous)
		isStored[next.Sequence] = true
		for sequence := uint32(first - 40); sequence != 100; sequence++ {
			if next.covers(sequence) && !isStored[sequence] {
				t.Errorf("%+v covers %d, which is not stored", next, sequence)
			}
		}
		if previous = next; offset == 4 {
			require.EqualValues(t, 0b1101, next.Earlier, "earlier reports")
		}
	}
}

func newSampleReport() *Report {
	resolution := &decision.Resolution{By: "a@c", At: testTime, Note: "note", Switched: 1, Failed: 2, KnownFailed: 4}
	full := &Entry{
		ID: testID, Spec: &testSpec,
		Own: decision.MemberState{
			Vote: protocol.VoteYes, Status: decision.StatusGo, Reason: "a future reason", Execution: decision.ExecutionMissed, Result: decision.ResultFailed,
			HasLevel: true, Level: 300, VotedAt: testTime.Add(-time.Second), ResultAt: testTime.Add(time.Hour),
		},
		GroupState: GroupState{protocol.GroupSplit, decision.ConfirmationFailed, 300, time.Second, resolution, Details{1, 2, 1 << 63, 4, "note", "a@c", "b@c", 1 << 2, 1 << 3, RaisedUnconfirmed}},
	}
	older := &Entry{ID: decision.NewID(testTime.Add(-time.Hour), fleet.MaxStationID, [6]byte{9}), Own: full.Own, GroupState: getUsualGroupState(&full.Own, time.Minute)}
	return &Report{
		Sequence: 1 << 31, Receipt: 7, ResumeFrom: testTime, Health: Health{true, true, true, 5, "v1", "why", [2]bool{false, true}, true}, HasTexts: true, IsBehind: true, Name: "alder",
		Backlog: &Backlog{AgeSeconds: 300}, Disk: &DiskHistory{testTime, testTime.Add(-time.Hour)},
		Entries: []*Entry{full, older, {ID: testID}},
	}
}

func TestReportsAndAcknowledgementsSurviveEncoding(t *testing.T) {
	report, err := DecodeReport(newSampleReport().Encode())
	require.NoError(t, err)
	require.Equal(t, newSampleReport(), report)
	for _, expected := range []*Acknowledgement{
		{Sequence: 3, Receipt: 4, MustResume: true, ResumeFrom: testTime, ReportedAt: testTime.Add(time.Hour), LostBefore: testTime}, {Sequence: 1, IsThrottling: true, NeedsName: true},
	} {
		// The last byte stands for a field of a later release.
		decoded, err := DecodeAcknowledgement(append(expected.Encode(), 1), expected.Sequence)
		require.NoError(t, err)
		require.Equal(t, expected, decoded)
	}
}

func TestReportSkipsTheFieldsOfALaterRelease(t *testing.T) {
	const flagsIndex, reportFlag, entryFlag, isAbsent = 6, 1 << 2, 1 << 4, 0
	expected := &Report{Entries: []*Entry{{ID: testID}}}
	header, extension := (&Report{}).Encode(), []byte{2, 0xff, 0xff}
	entry := expected.Encode()[len(header):]
	header[flagsIndex] |= reportFlag
	entry[0] |= entryFlag
	decoded, err := DecodeReport(slices.Concat(header, []byte{6, isAbsent, isAbsent, isAbsent, isAbsent, 0xff, 0xff}, entry, extension))
	require.NoError(t, err)
	require.Equal(t, expected, decoded)
}

func FuzzDecodeReportAndAcknowledgement(f *testing.F) {
	f.Add(newSampleReport().Encode())
	f.Add((&Report{Traffic: &Traffic{Month: 202701}}).Encode())
	f.Add((&Report{Equipment: &EquipmentUpdate{To: 3, Items: []Item{{ItemKey: ItemKey{ItemDevice, "Q1"}}, {ItemKey: ItemKey{ItemAction, "a"}}, {ItemKey: ItemKey{ItemFailure, "a"}}}}}).Encode())
	f.Add((&Acknowledgement{MustResume: true, ResumeFrom: testTime}).Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if report, err := DecodeReport(encoded); err == nil {
			_, err := DecodeReport(report.Encode())
			require.NoError(t, err)
		}
		if acknowledgement, err := DecodeAcknowledgement(encoded, 1); err == nil {
			_, err := DecodeAcknowledgement(acknowledgement.Encode(), 1)
			require.NoError(t, err)
		}
	})
}

func TestEntryOfOpenMemberRevealsNoLevelOrThreshold(t *testing.T) {
	encodeAt := func(level, threshold protocol.Level) []byte {
		record := decision.Record{Spec: testSpec, Threshold: threshold, FirstCutoff: 3 * time.Second, Durable: protocol.Durable{Vote: protocol.VoteYes, Level: level}}
		record.Spec.SettleAt = 50 * time.Second
		return (&Reply{Entry: NewRecordEntry(&record, 1)}).Encode()
	}
	require.Equal(t, encodeAt(3, 50), encodeAt(7, 7), "entry at the threshold")
}
