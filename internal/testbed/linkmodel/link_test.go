package linkmodel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateDatagramOverflowsOnlyAFullQueue(t *testing.T) {
	const transmitTime, queueLimit = 8 * time.Millisecond, 20 * time.Millisecond
	var limiter rateLimiter
	var isAccepted []bool
	for _, arrival := range []time.Duration{5 * time.Second, time.Second, 2 * time.Second, 3 * time.Second} {
		_, ok := limiter.enqueue(arrival, transmitTime, queueLimit)
		isAccepted = append(isAccepted, ok)
	}
	require.Equal(t, []bool{true, true, true, false}, isAccepted)
}
