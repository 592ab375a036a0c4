package engine_test

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
)

// The wait for the route's answer ignores the measured delay.
func TestKnownIssueIdleFleetIsBusyForSlowTower(t *testing.T) {
	f, cells := startUniformFleet(t, 1, 8, 2)
	f.setLinkFault(linkFault{delay: 200 * time.Millisecond}, cells[0]...)
	f.advance(40 * time.Second)
	request := f.buildRequest(cells[0][3], cells[1][3])
	request.Deadline = time.Minute
	err := f.waitForAnswer(f.open(cells[0][3], request))
	if err != nil {
		requireCode(t, "the opening call", err, decision.CodeBusy)
	}
	require.KnownIssue(t, err)
}
