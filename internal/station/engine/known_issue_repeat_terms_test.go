package engine_test

import (
	"errors"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

// Only the initiator has the digest of the whole request.
func TestKnownIssueRequestWithOtherTermsIsARepeatWhileTheInitiatorIsSilent(t *testing.T) {
	t.Parallel()
	s := startScript(t)
	members := s.parseStations("abc")
	request := s.parseRequest(members, []string{"key=k"})
	s.open(members[0], request)
	s.advance(20 * time.Second)
	request.RideThrough = time.Second
	sendAtOtherMember := func() *engine.Call {
		return s.runCall(members[1], func(now clock.Now, e *engine.Engine) *engine.Call { return e.Open(now, request) })
	}
	requireCode(t, "another ride_through while the initiator answers", sendAtOtherMember().Err, decision.CodeConflict)
	s.isCut[members[0]] = true
	var violation error
	if sendAtOtherMember().IsRepeat {
		violation = errors.New("a request with another ride_through was answered as a repeat")
	}
	testutil.RequireKnownIssue(t, violation)
}
