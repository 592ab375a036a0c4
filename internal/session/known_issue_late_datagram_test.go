package session

import (
	"errors"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/require"
)

// The same datagrams would arrive from a live holder that has lost its address to a clone.
func TestKnownIssueSeparatelyDelayedDatagramsRaiseCloneAlarm(t *testing.T) {
	n, observer, held := restartWithHeldDatagrams(t)
	for _, p := range held {
		n.deliverPacket(p)
		n.runFor(time.Second)
	}
	var violation error
	if observer.IsCloned(n.now, observer.peer) {
		violation = errors.New("datagrams from before a restart made the key count as cloned")
	}
	require.KnownIssue(t, violation)
}
