package feed

import (
	"encoding/hex"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// setNonZero gives a pointer a zero target, which must stay distinct from nil.
func setNonZero(t *testing.T, field reflect.Value) {
	if field.Kind() == reflect.Pointer {
		field.Set(reflect.New(field.Type().Elem()))
		return
	}
	for _, sample := range []any{time.Second, testTime, testID, []fleet.StationID{2, 7}, []decision.Plan{{Rounds: 1}}} {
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
func requireFieldsCarried[T any](t *testing.T, wrap func(T) Message, exemptFields ...string) {
	for _, field := range reflect.VisibleFields(reflect.TypeFor[T]()) {
		if slices.Contains(exemptFields, field.Name) {
			continue
		}
		var value T
		setNonZero(t, reflect.ValueOf(&value).Elem().FieldByIndex(field.Index))
		decoded, err := Decode(Encode(wrap(value)))
		require.NoError(t, err)
		require.Equal(t, wrap(value), decoded, "message with "+reflect.TypeFor[T]().Name()+"."+field.Name)
	}
}

func TestCallsCarryEveryField(t *testing.T) {
	// resolveRequest sets the exempt fields, apart from KeyUse, which the centre applies itself.
	requireFieldsCarried(t, func(request decision.Request) Message { return &Call{Operation: OperationOpen, Request: request} }, "Members", "KeyScope", "HasMismatchedNames", "ArrivedAt", "ReceivedAt", "HasCentreTime", "KeyUse")
	requireFieldsCarried(t, func(plan decision.Plan) Message { return &Reply{Plans: &decision.PlanTable{Chosen: plan}} })
	requireFieldsCarried(t, func(refusal decision.Error) Message { return &Reply{Refusal: &refusal} })
	for _, message := range []Message{&Reply{IsAvailable: true, AnsweredAt: testTime}, &Call{Operation: OperationOpen, HasStationTime: true}} {
		decoded, err := Decode(Encode(message))
		require.NoError(t, err)
		require.Equal(t, message, decoded, "message with a station's time")
	}
	requireFieldsCarried(t, func(progress Progress) Message { return &Reply{Progress: progress} })
}

// A centre would otherwise take the repeat of a request from before an upgrade for another request.
func TestRequestKeepsTheEncodingOfStoredDigests(t *testing.T) {
	encoded := Encode(&Call{Operation: OperationOpen, Members: testSpec.Members, Request: decision.Request{
		Action: "a", MaxRisk: 0.02, ExecuteAt: testTime, VoteTime: time.Minute, RetryOf: testID, IdempotencyKey: "k",
	}})
	require.Equal(t, "4200030000030000810701610000fba8b8bd94dc9eca3f0080e0ba84bf030080d0adac9b6e0201b8dac5b40000000101020304050600016b", hex.EncodeToString(encoded), "encoding")
}
