package display

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestOpeningSaysWhenThereIsNoTimeToCancel(t *testing.T) {
	createdAt := time.Unix(1e9, 0)
	for commitAt, cancelTime := range map[time.Duration]string{decision.MinCommitAt: "no time", 3 * time.Second: "3s"} {
		opened := client.Decision{
			ID: "x", CreatedAt: createdAt, CommitAt: createdAt.Add(commitAt), VoteBy: createdAt.Add(4 * time.Second), ExecuteAt: createdAt.Add(9 * time.Second),
		}
		require.Equal(t, "opened x; members have 4s to vote and "+cancelTime+" to cancel, and the deadline is in 9s\n", FormatOpening(opened), "line")
	}
}

func TestRepeatWithoutAPlanHasNoExecutionTime(t *testing.T) {
	line := FormatOpening(client.Decision{ID: "a", Repeated: true, CreatedAt: time.Unix(1e9, 0)})
	require.Equal(t, "nothing new: this idempotency key belongs to decision a, created at "+formatTime(time.Unix(1e9, 0))+"\n", line, "line")
}
