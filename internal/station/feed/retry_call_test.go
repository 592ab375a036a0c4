package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// deliverCall returns the reply to call, which arrives at the time arrival, or nil.
func (c *callTest) deliverCall(call *Call, arrival time.Duration) (reply *Reply) {
	c.now = clock.Now{Mono: arrival, Wall: testTime.Add(arrival)}
	c.station.Receive(operatingCentre, Encode(call))
	for _, sent := range c.station.Advance(c.now) {
		if message, _ := Decode(sent.Payload); sent.Payload[0] == kindReply {
			reply = message.(*Reply)
		}
	}
	return reply
}

func TestRetryThatIsPostdatedByTheClockMarginRunsOnce(t *testing.T) {
	for _, maxClockError := range []time.Duration{5 * time.Second, time.Minute} {
		c := newCallTest(t)
		c.station.config.MaxClockError, c.refusal = maxClockError, decision.NewError(decision.CodeBusy, "", "busy")
		call := &Call{
			ID: 9, Operation: OperationOpen, IssuedAt: testTime.Add(time.Hour + 2*maxClockError), Members: []fleet.StationID{1, 2}, Request: decision.Request{RetryOf: testID},
		}
		for arrival := time.Hour; arrival < time.Hour+10*time.Minute; arrival += time.Second {
			c.deliverCall(call, arrival)
			require.Equal(t, 1, c.openCount, "calls of Open")
		}
	}
}
