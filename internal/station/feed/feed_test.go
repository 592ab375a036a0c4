package feed

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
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
		InheritedTag: decision.Tag{2}, KeyScope: decision.KeyScopeCentres,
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

func listSampleMessages() []Message {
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
	plan := decision.Plan{Rounds: 50, Deadline: time.Minute, VoteBy: time.Second, CommitAt: 2 * time.Second, PredictedGo: 0.99, ExpectedBytes: 9, Topology: "star"}
	return []Message{
		&Report{Sequence: 1 << 31, Receipt: 7, ResumeFrom: testTime, Health: Health{true, true, true, 5, "v1", "why"}, HasTexts: true, Entries: []*Entry{full, older, {ID: testID}}},
		&Acknowledgement{Sequence: 3, Receipt: 4, MustResume: true, ResumeFrom: testTime, ReportedAt: testTime.Add(time.Hour)},
		&Call{ID: 3, Operation: OperationResolve, Decision: testID, Resolution: resolution},
		&Call{ID: 1 << 63, Operation: OperationCancel, Decision: testID, Note: "note", Caller: "a@c"},
		&Call{ID: 2, Operation: OperationPing, IssuedAt: testTime, NeedsProbe: true}, &Reply{CallID: 2, IsAvailable: true}, &Acknowledgement{Sequence: 1, IsThrottling: true},
		&Call{ID: 1, Operation: OperationOpen, IssuedAt: testTime, Members: testSpec.Members, Request: decision.Request{
			Action: "a", Vote: protocol.VoteYes, Rounds: -1, MaxRisk: 0.02, Deadline: 1, ExecuteAt: testTime, VoteTime: -2, RideThrough: 3,
			RetryOf: testID, OpenedBy: "a@c", Test: true, IdempotencyKey: "k",
		}},
		&Reply{
			CallID: 2, Entry: full, Progress: Progress{MissingVotes: []fleet.StationID{2}}, IsRepeat: true, Plans: &decision.PlanTable{Chosen: plan, Alternatives: []decision.Plan{plan}},
			Refusal: &decision.Error{Code: decision.CodeBusy, Field: "f", Message: "m", RetryAfter: time.Second, Nearest: &plan, Alternatives: []decision.Plan{plan}},
		},
	}
}

func TestMessagesSurviveEncoding(t *testing.T) {
	for _, message := range listSampleMessages() {
		decoded, err := Decode(Encode(message))
		require.NoError(t, err)
		require.Equal(t, message, decoded, "message")
	}
}

func FuzzDecode(f *testing.F) {
	for _, message := range listSampleMessages() {
		f.Add(Encode(message))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if message, err := Decode(encoded); err == nil {
			_, err := Decode(Encode(message))
			require.NoError(t, err)
		}
	})
}

func TestEntryOfOpenMemberRevealsNoLevelOrThreshold(t *testing.T) {
	encodeAt := func(level, threshold protocol.Level) []byte {
		record := decision.Record{Spec: testSpec, Threshold: threshold, FirstCutoff: 3 * time.Second, Durable: protocol.Durable{Vote: protocol.VoteYes, Level: level}}
		record.Spec.SettleAt = 50 * time.Second
		return Encode(&Reply{Entry: NewRecordEntry(&record, 1)})
	}
	require.Equal(t, encodeAt(3, 50), encodeAt(7, 7), "entry at the threshold")
}

// callTest is a Host that refuses or opens, and the Station around it.
type callTest struct {
	Host
	now         clock.Now
	station     *Station
	refusal     error
	isSaved     bool
	openCount   int
	denialCount int
}

const operatingCentre, observingCentre fleet.StationID = 3, 4

func newCallTest(t *testing.T) *callTest {
	var rows []fleet.Station
	for id := range observingCentre {
		rows = append(rows, fleet.Station{
			ID: id + 1, Name: string(rune('a' + id)), Address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(id+1)),
			PublicKey: fleet.PrivateKey{1: byte(id + 1)}.DerivePublicKey(), Link: fleet.Link{Rate: fleet.Mbit},
			IsCentre: id+1 >= operatingCentre, CanOperate: id+1 == operatingCentre,
		})
	}
	stations, err := fleet.New(rows)
	require.NoError(t, err)
	c := &callTest{now: clock.Now{Wall: testTime}}
	c.station = NewStation(c.now, Config{Self: 1, MaxClockError: 400 * time.Millisecond, Random: rand.New(rand.NewPCG(1, 1))}, c, stations)
	return c
}

func (c *callTest) Open(clock.Now, decision.Request) (decision.ID, error) {
	c.openCount++
	return testID, c.refusal
}

func (c *callTest) Get(clock.Now, decision.ID) (decision.View, error) {
	return decision.View{Spec: testSpec, Status: decision.StatusPending}, nil
}

func (*callTest) GetCorrectedTime(now clock.Now) (time.Time, bool) { return now.Wall, true }

func (*callTest) WasJustOpened(decision.ID) bool { return true }

func (c *callTest) IsSaved(decision.ID) bool { return c.isSaved }

func (c *callTest) MayLackAttempts(clock.Now, *decision.Spec) bool { return false }

func (*callTest) FindLocalSwitchingAttempt(*decision.Spec) (id decision.ID, isHeld bool, err error) {
	return id, false, nil
}

func (*callTest) ListAddedMembers(*decision.Spec) ([]fleet.StationID, error) { return nil, nil }

func (*callTest) LogActionAnswer(clock.Now, *decision.Spec) {}

func (c *callTest) DenyRetries(clock.Now, *decision.Spec, []fleet.StationID) { c.denialCount++ }

func (c *callTest) GetHealth(clock.Now) Health { return Health{} }

// sendOpenCall delivers, at the time arrival, one and the same call. It returns the reply, or nil.
func (c *callTest) sendOpenCall(from fleet.StationID, issuedAt, arrival time.Duration) *Reply {
	return c.sendCall(from, OperationOpen, issuedAt, arrival)
}

func (c *callTest) sendCall(from fleet.StationID, operation Operation, issuedAt, arrival time.Duration) (reply *Reply) {
	c.now = clock.Now{Mono: arrival, Wall: testTime.Add(arrival)}
	c.station.Receive(from, Encode(&Call{ID: 9, Operation: operation, IssuedAt: testTime.Add(issuedAt), Members: []fleet.StationID{1, 2}}))
	for _, sent := range c.station.Advance(c.now) {
		if message, _ := Decode(sent.Payload); sent.Payload[0] == kindReply {
			reply = message.(*Reply)
		}
	}
	return reply
}

func TestCopyOfRefusedCallNeverOpens(t *testing.T) {
	c := newCallTest(t)
	c.refusal = decision.NewError(decision.CodeBusy, "", "busy")
	require.Equal(t, decision.CodeBusy, c.sendOpenCall(operatingCentre, time.Minute, time.Minute).Refusal.Code, "code")
	c.refusal = nil
	require.Equal(t, decision.CodeBusy, c.sendOpenCall(operatingCentre, time.Minute, 61*time.Second).Refusal.Code, "code for the copy")
	require.Equal(t, &Reply{CallID: 9}, c.sendOpenCall(operatingCentre, time.Minute, time.Hour), "reply to a forgotten copy")
	require.Equal(t, 1, c.openCount, "calls of Open")

	restarted := newCallTest(t)
	require.Equal(t, &Reply{CallID: 9}, restarted.sendOpenCall(operatingCentre, -time.Second, 2*time.Second), "reply to a copy from before the start")
	require.Zero(t, restarted.openCount, "calls of Open after the restart")
}

func TestPingSucceedsOnlyWhenAnOpenCallWould(t *testing.T) {
	c := newCallTest(t)
	c.isSaved = true
	require.Nil(t, c.sendCall(operatingCentre, OperationPing, time.Second, time.Second), "reply just after the start")
	const availableAt, clockDifference = 1600 * time.Millisecond, 800 * time.Millisecond
	require.True(t, c.sendCall(operatingCentre, OperationPing, time.Second, availableAt).IsAvailable, "availability")
	require.Equal(t, testID, c.sendOpenCall(operatingCentre, availableAt-clockDifference, availableAt).Entry.ID, "ID")
	require.ErrorContains(t, c.sendCall(operatingCentre, OperationPing, time.Hour, time.Minute).Refusal, "differ by about 59m0s")
}

func TestOnlyAnOperatingCentreCanHaveRetriesDenied(t *testing.T) {
	for centre, expected := range map[fleet.StationID]int{operatingCentre: 1, observingCentre: 0} {
		c := newCallTest(t)
		c.now.Mono = time.Minute
		c.station.Receive(centre, Encode(&Call{Operation: OperationPing, IssuedAt: testTime, EndedSpec: &testSpec, Responders: []fleet.StationID{1}}))
		c.station.Advance(c.now)
		require.Equal(t, expected, c.denialCount, "calls of DenyRetries")
	}
}

func TestReplyToARepeatedCallAsksForASecondPath(t *testing.T) {
	c := newCallTest(t)
	for _, isRepeated := range []bool{false, true} {
		c.station.Receive(operatingCentre, Encode(&Call{Operation: OperationGet, NeedsProbe: isRepeated, Decision: testID}))
		reply := c.station.Advance(c.now)[0]
		require.Equal(t, []any{kindReply, true, isRepeated}, []any{reply.Payload[0], reply.IsUrgent, reply.NeedsProbe}, "kind, urgency and probe")
	}
}

func TestOpenIsAnsweredOnceSavedAndRunsOnce(t *testing.T) {
	c := newCallTest(t)
	for range 2 {
		require.Nil(t, c.sendOpenCall(operatingCentre, time.Minute, time.Minute), "reply before the sync")
	}
	c.station.ObserveAnswer(testID, nil)
	for range 2 {
		require.Equal(t, testID, c.sendOpenCall(operatingCentre, time.Minute, time.Minute).Entry.ID, "ID")
	}
	require.Equal(t, 1, c.openCount, "calls of Open")
}

func TestOnlyOperatingCentreOpens(t *testing.T) {
	c := newCallTest(t)
	require.Nil(t, c.sendOpenCall(2, time.Minute, time.Minute), "reply to a station")
	require.Equal(t, decision.CodeInvalid, c.sendOpenCall(observingCentre, time.Minute, time.Minute).Refusal.Code, "code")
	require.Zero(t, c.openCount, "calls of Open")
}

func TestOpenThatWaitsForTheDiskIsNotRefused(t *testing.T) {
	c := newCallTest(t)
	c.refusal, c.isSaved = decision.ErrPending, true
	require.Nil(t, c.sendOpenCall(operatingCentre, time.Minute, time.Minute), "reply during the read")
	c.refusal = nil
	c.station.RetryCalls()
	sent := c.station.Advance(c.now)
	require.Equal(t, 1, len(sent), "messages")
	reply, err := Decode(sent[0].Payload)
	require.NoError(t, err)
	require.Equal(t, testID, reply.(*Reply).Entry.ID, "ID")
}
