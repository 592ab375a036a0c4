package decision

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetryFollowsOnlyTheCancellationsThatItsInitiatorHeld(t *testing.T) {
	now := time.UnixMilli(1_800_000_000_000).UTC()
	var initiator Record
	initiator.AddCancellation(ClockReading{Wall: now.Add(-time.Nanosecond)}, Cancellation{Origin: 1, At: now})
	requested := NewRequestedRetry(now, time.Second, initiator.Cancellations)
	for added, expected := range map[Cancellation]bool{
		{Origin: 1, At: now}: true,
		{Origin: 2, At: now}: false,
		{Origin: 2, At: now.Add(-2*time.Second + time.Millisecond)}: false,
		{Origin: 2, At: now.Add(-2 * time.Second)}:                  true,
	} {
		member := initiator
		member.AddCancellation(ClockReading{Wall: now}, added)
		require.Equal(t, expected, FollowsCancellations(requested, member.Cancellations), "the retry follows "+added.At.String())
	}
	waiting := NewRequestedRetry(now.Add(-time.Nanosecond), time.Second, initiator.Cancellations)
	require.False(t, FollowsCancellations(waiting, initiator.Cancellations), "a retry that was waiting follows it")
}

func TestFullRecordCoversARetryThatADroppedCancellationMayCover(t *testing.T) {
	now := time.UnixMilli(1_800_000_000_000).UTC()
	var record Record
	var clock CancellationClock
	for range MaxCancellations + 1 {
		require.True(t, record.AddCancellation(ClockReading{Wall: now}, Cancellation{Origin: 1, At: clock.IssueTime(now)}), "a call in the same millisecond is new")
	}
	require.Equal(t, MaxCancellations, len(record.Cancellations), "cancellations")
	for delay, expected := range map[time.Duration]bool{time.Second: false, 3 * time.Second: true} {
		requested := NewRequestedRetry(now.Add(delay), time.Second, record.Cancellations)
		require.Equal(t, expected, FollowsCancellations(requested, record.Cancellations), "the retry follows them after "+delay.String())
	}
}
