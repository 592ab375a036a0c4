package feed

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc/rpctest"
)

// setNonZero gives a pointer a zero target, which must stay distinct from nil.
func setNonZero(t *testing.T, field reflect.Value) {
	if field.Kind() == reflect.Pointer {
		field.Set(reflect.New(field.Type().Elem()))
		return
	}
	for _, sample := range []any{time.Second, decision.RefusalID(3), testTime, testID, []fleet.StationID{2, 7}, []decision.Plan{{Rounds: 1}},
		[]decision.CancellationID{{1}}, []decision.ActionCancellation{{ID: decision.CancellationID{1}, Caller: "a", Note: "b", At: testTime}},
	} {
		if reflect.TypeOf(sample) == field.Type() {
			field.Set(reflect.ValueOf(sample))
			return
		}
	}
	sample := map[reflect.Kind]any{reflect.Bool: true, reflect.Int: 3, reflect.Float64: 0.25, reflect.String: "text"}[field.Kind()]
	if sample == nil {
		t.Fatalf("setNonZero has no sample of the type %v", field.Type())
	}
	field.Set(reflect.ValueOf(sample).Convert(field.Type()))
}

// requireFieldsCarried sets one field of a T at a time, and sends it in the message that wrap returns.
func requireFieldsCarried[T any, M interface{ Encode() []byte }](t *testing.T, decode func([]byte) (M, error), wrap func(T) M, exemptFields ...string) {
	for _, field := range reflect.VisibleFields(reflect.TypeFor[T]()) {
		if slices.Contains(exemptFields, field.Name) {
			continue
		}
		var value T
		setNonZero(t, reflect.ValueOf(&value).Elem().FieldByIndex(field.Index))
		// The last byte stands for a field of a later version.
		decoded, err := decode(append(wrap(value).Encode(), 1))
		require.NoError(t, err)
		require.Equal(t, wrap(value), decoded, "message with "+reflect.TypeFor[T]().Name()+"."+field.Name)
	}
}

func TestCallsCarryEveryField(t *testing.T) {
	// The station sets the exempt fields. It must not take the word of a call for its Centre.
	requireFieldsCarried(t, DecodeCall, func(request decision.Request) *Call { return &Call{Operation: OperationOpen, Request: request} }, "Members", "KeyScope", "Centre", "HasMismatchedNames")
	requireFieldsCarried(t, DecodeReply, func(plan decision.Plan) *Reply { return &Reply{Plans: &decision.PlanTable{Chosen: plan}} })
	// A centre runs its cancellations itself.
	requireFieldsCarried(t, DecodeReply, func(refusal decision.Error) *Reply { return &Reply{Refusal: &refusal} }, "ConfirmedBy")
	requireFieldsCarried(t, DecodeReply, func(progress Progress) *Reply { return &Reply{Progress: progress} })
	requireFieldsCarried(t, DecodeReply, func(reply Reply) *Reply { return &reply }, "Refusal", "Entry", "Progress", "Plans")
}

func FuzzDecodeCallAndReply(f *testing.F) {
	f.Add((&Call{Operation: OperationResolve, Decision: testID, Resolution: &decision.Resolution{By: "a@c", At: testTime}}).Encode())
	f.Add((&Call{Operation: OperationPing, IssuedAt: testTime, KeyTags: []decision.Tag{{1}}}).Encode())
	f.Add((&Call{Operation: OperationOpen, Members: testSpec.Members, Request: decision.Request{Action: "a", RetryOf: testID, Note: "n"}}).Encode())
	f.Add((&Reply{Entry: NewRecordEntry(&decision.Record{Spec: testSpec}, 1), Plans: &decision.PlanTable{}, Refusal: &decision.Error{Nearest: &decision.Plan{}}}).Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if call, err := DecodeCall(encoded); err == nil {
			_, err := DecodeCall(call.Encode())
			require.NoError(t, err)
		}
		if reply, err := DecodeReply(encoded); err == nil {
			_, err := DecodeReply(reply.Encode())
			require.NoError(t, err)
		}
	})
}

func TestRefusalWithLongCancellationsFitsAReply(t *testing.T) {
	longest := decision.ActionCancellation{Caller: strings.Repeat("c", decision.MaxCallerBytes), Note: strings.Repeat("n", decision.MaxNoteBytes), At: testTime}
	refusal := &decision.Error{Message: strings.Repeat("m", 5000), Cancellations: slices.Repeat([]decision.ActionCancellation{longest}, decision.MaxActionCancellations-1)}
	encoded := describeError(refusal).Encode()
	require.LessOrEqual(t, len(encoded), rpc.MaxBodyBytes)
	reply, err := DecodeReply(encoded)
	require.NoError(t, err)
	require.Len(t, reply.Refusal.Cancellations, len(refusal.Cancellations))
}

// A centre would otherwise take the repeat of a request from before an upgrade for another request.
func TestRequestKeepsItsStoredDigest(t *testing.T) {
	released, err := hex.DecodeString("4200030000030000810701610000fba8b8bd94dc9eca3f0080e0ba84bf030080d0adac9b6e0201b8dac5b40000000101020304050600016b")
	require.NoError(t, err)
	hash, call := sha256.Sum256(released), Call{Operation: OperationOpen, IssuedAt: testTime, Members: testSpec.Members, Request: decision.Request{
		Action: "a", MaxRisk: 0.02, ExecuteAt: testTime, VoteTime: time.Minute, RetryOf: testID, IdempotencyKey: "k", KeyUse: decision.KeyUseFirst,
	}}
	require.Equal(t, binary.BigEndian.Uint64(hash[:]), call.DigestRequest())
	call.Request.MaxSkew = time.Second
	require.NotEqual(t, binary.BigEndian.Uint64(hash[:]), call.DigestRequest())
}

// callTest is a Host that the test controls, the Station around it, and the endpoints of its peers.
type callTest struct {
	Host
	t       *testing.T
	network *rpctest.Network
	fleet   *fleet.Fleet
	station *Station
	// openCount is also the handle of the last Open.
	openCount int
	getErr    error
	// sent has each packet for the station, and replies the replies to all peers.
	sent    []rpc.Packet
	replies []*Reply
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
	c := &callTest{t: t, network: rpctest.NewNetwork(1), fleet: stations}
	c.network.Filter = func(from fleet.StationID, packet rpc.Packet) bool {
		if from != 1 {
			c.sent = append(c.sent, packet)
		}
		return true
	}
	c.startStation()
	c.network.RunFor(time.Minute)
	return c
}

func (c *callTest) startStation() {
	endpoint := c.network.StartEndpoint(1, func(now clock.Now, event rpc.Event) {
		if event.Kind == rpc.KindCentreCall {
			c.station.HandleCall(event)
			c.station.Advance(now)
		}
	})
	c.station = NewStation(c.network.Now, Config{
		Self: 1, MaxClockError: 400 * time.Millisecond, StartedAt: c.network.Now.Mono, Random: rand.New(rand.NewPCG(1, 1)), RPC: endpoint,
	}, c, c.fleet)
}

func (c *callTest) Open(clock.Now, decision.Request) any {
	c.openCount++
	return c.openCount
}

func (c *callTest) Get(clock.Now, decision.ID) (decision.View, error) {
	return decision.View{Spec: testSpec, Status: decision.StatusPending}, c.getErr
}

func (c *callTest) GetHealth(clock.Now) Health { return Health{} }

func (*callTest) GetDiskHistory(clock.Now) DiskHistory { return DiskHistory{} }

func (*callTest) DeclareDiskLost(clock.Now) {}

// sendCall has from call the station with a clock that is ahead by clockOffset, and runs for 1 s.
func (c *callTest) sendCall(from fleet.StationID, operation Operation, clockOffset time.Duration) {
	endpoint := c.network.StartEndpoint(from, func(_ clock.Now, event rpc.Event) {
		if reply, err := DecodeReply(event.Body); event.Type == rpc.EventReply {
			require.NoError(c.t, err)
			c.replies = append(c.replies, reply)
		}
	})
	call := Call{Operation: operation, IssuedAt: c.network.Now.Wall.Add(clockOffset), Members: []fleet.StationID{1, 2}}
	_, err := endpoint.Start(c.network.Now, rpc.Call{
		Kind: rpc.KindCentreCall, Peers: []fleet.StationID{1}, Body: call.Encode(), Priority: rpc.PriorityUrgent, Timeout: CallLifetime, IsAtMostOnce: operation.IsWrite(),
	})
	require.NoError(c.t, err)
	c.replies = nil
	c.advance()
}

func (c *callTest) advance() {
	c.station.Advance(c.network.Now)
	c.network.RunFor(time.Second)
}

func TestCopyOfARefusedCallNeverOpens(t *testing.T) {
	for name, interpose := range map[string]func(c *callTest){
		"at once":                func(*callTest) {},
		"after the reply's life": func(c *callTest) { c.network.RunFor(rpc.ReplyRetention) },
		"after a restart":        (*callTest).startStation,
	} {
		c := newCallTest(t)
		c.sendCall(operatingCentre, OperationOpen, 0)
		c.station.CompleteWrite(1, decision.ID{}, false, decision.NewError(decision.CodeBusy, "", "busy"))
		c.advance()
		require.Equal(t, decision.CodeBusy, c.replies[0].Refusal.Code, name)
		interpose(c)
		c.network.Deliver(operatingCentre, c.sent[0], time.Second)
		c.network.RunFor(2 * time.Second)
		require.Equal(t, 1, c.openCount, name)
	}
}

func TestPingSucceedsOnlyWhenAnOpenCallWould(t *testing.T) {
	c := newCallTest(t)
	c.startStation()
	c.sendCall(operatingCentre, OperationPing, 0)
	require.Empty(t, c.replies, "replies just after the start")
	for len(c.replies) == 0 {
		c.network.RunFor(time.Millisecond)
	}
	require.True(t, c.replies[0].IsAvailable)
	c.sendCall(operatingCentre, OperationOpen, -800*time.Millisecond)
	require.Equal(t, 1, c.openCount, "calls of Open with both clocks at their limits")
	c.sendCall(operatingCentre, OperationPing, time.Hour)
	require.ErrorContains(t, c.replies[0].Refusal, "differ by about 1h0m0s")
}

func TestOpenIsAnsweredOnceItIsSavedAndReadable(t *testing.T) {
	c := newCallTest(t)
	c.sendCall(operatingCentre, OperationOpen, 0)
	require.Empty(t, c.replies, "replies before the sync")
	c.getErr = decision.ErrPending
	c.station.CompleteWrite(1, testID, true, nil)
	c.advance()
	require.Empty(t, c.replies, "replies during the read")
	c.getErr = nil
	c.station.RetryCalls()
	c.advance()
	require.Equal(t, []any{testID, true, 1}, []any{c.replies[0].Entry.ID, c.replies[0].IsRepeat, c.openCount}, "ID, IsRepeat and calls of Open")
}

func TestOnlyAnOperatingCentreOpens(t *testing.T) {
	c := newCallTest(t)
	c.sendCall(2, OperationOpen, 0)
	require.Empty(t, c.replies, "replies to a station")
	c.sendCall(observingCentre, OperationOpen, 0)
	require.Equal(t, decision.CodeInvalid, c.replies[0].Refusal.Code)
	require.Zero(t, c.openCount, "calls of Open")
}

func TestHeldReadsDoNotDropAnOpening(t *testing.T) {
	c := newCallTest(t)
	c.getErr = decision.ErrPending
	for range maxUnreadMessages {
		c.station.HandleCall(rpc.Event{Type: rpc.EventRequest, Peer: operatingCentre, Body: (&Call{Operation: OperationGet}).Encode()})
	}
	c.sendCall(operatingCentre, OperationOpen, 0)
	require.Equal(t, 1, c.openCount)
}
