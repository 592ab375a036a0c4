package planner

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSurgeLengthensNoUrgentInterval(t *testing.T) {
	p := newTestPlanner(t, 0, getRadioLink)
	for _, isUrgent := range []bool{false, true} {
		request, conditions := makeRequest(p, 20, 50, time.Minute), makeConditions(p, 0.2, 0)
		request.IsUrgent, conditions.MessageShare = isUrgent, stormMessageShare
		c := p.newGroup(request, conditions).newCandidate()
		stormInterval := c.getFastInterval()
		conditions.MessageShare = 0.6
		require.Equal(t, !isUrgent, c.getFastInterval() > stormInterval, fmt.Sprint("whether the interval grows with IsUrgent ", isUrgent))
	}
}
