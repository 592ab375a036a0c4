package centre_test

import (
	"strings"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
)

func TestKnownIssueRepeatAfterADiskLossNamesADecisionWithoutARecord(t *testing.T) {
	t.Parallel()
	var violation error
	for _, delay := range []time.Duration{600 * time.Millisecond, 1200 * time.Millisecond} {
		runVirtualFleet(t, 5, func(f *virtualFleet) {
			member, initiator, silentMember := f.stations[2], f.stations[3], f.stations[4]
			order := buildOrder(member, initiator, silentMember)
			order.Deadline, order.VoteTime, order.CancelTime = 4*time.Second, 0, nil
			initiator.cutLink(time.Hour)
			silentMember.cutLink(time.Hour)
			member.replaceDisk()
			f.runFor(1500 * time.Millisecond)
			f.openDecision(initiator, order)
			f.runFor(4700 * time.Millisecond)
			initiator.cutLink(0)
			f.runFor(delay)
			if _, err := f.tryOpen(member, order); err != nil && strings.Contains(err.Error(), "not a known member") {
				violation = err
			}
		})
	}
	testutil.RequireKnownIssue(t, violation)
}
