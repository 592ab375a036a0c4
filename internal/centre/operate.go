package centre

import (
	"context"
	"errors"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/feed"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

const (
	// writeTimeout outlasts feed.CallLifetime, so that no copy of a call opens a decision after the
	// operator has been told of a timeout.
	writeTimeout = feed.CallLifetime + 2*time.Second
	planTimeout  = 5 * time.Second
)

// The API has these codes, and a station's engine never needs them. After codeTimeout a write may still have taken effect.
const (
	codeForbidden decision.ErrorCode = "forbidden"
	codeTimeout   decision.ErrorCode = "timeout"
)

var errNotMember = decision.NewError(decision.CodeInvalid, "", "a control centre is never a member; votes and results go to a member's own API")

// Vote always fails.
func (c *Centre) Vote(context.Context, decision.ID, protocol.Vote, string) (decision.View, error) {
	return decision.View{}, errNotMember
}

// ReportResult always fails.
func (c *Centre) ReportResult(context.Context, decision.ID, decision.Result) (decision.View, error) {
	return decision.View{}, errNotMember
}

// GetSelf returns the centre's row of the fleet file.
func (c *Centre) GetSelf() *fleet.Station { return c.GetFleet().FindByID(c.config.Self) }

// describeOperator returns the name by which records know caller, if the centre may operate.
func (c *Centre) describeOperator(caller string) (string, error) {
	self := c.GetSelf()
	if !self.CanOperate {
		return "", decision.NewError(codeForbidden, "", "the fleet file lets centre %q only observe", self.Name)
	}
	return feed.TruncateText(caller+"@"+self.Name, decision.MaxCallerBytes), nil
}

// Cancel asks the initiator to cancel, and other members if it does not answer.
func (c *Centre) Cancel(ctx context.Context, id decision.ID, note, caller string) (decision.View, error) {
	operator, err := c.describeOperator(caller)
	if err = errors.Join(err, checkLength("note", note, decision.MaxNoteBytes)); err != nil {
		return decision.View{}, err
	}
	summary, err := c.db.FindSummary(id)
	if err != nil {
		return decision.View{}, err
	}
	peers := c.listPeers(id, summary)
	if len(peers) == 0 {
		return decision.View{}, newNotFoundError(id)
	}
	// A member that has restarted cannot cancel, and one that the proposal has not reached knows nothing.
	isPastCommit := func(*decision.Error) bool {
		return summary == nil || summary.Spec == nil || c.config.ReadClock().After(id.CreatedAt().Add(summary.Spec.CommitAt))
	}
	reply, err := c.sendCall(ctx, writeTimeout, feed.Call{Operation: feed.OperationCancel, Decision: id, Note: note, Caller: operator}, peers, isPastCommit)
	switch {
	case errors.Is(err, errNoAnswer) || err == nil && reply.Entry == nil:
		return decision.View{}, decision.NewError(codeTimeout, "", "no member confirmed the cancellation within %v; it may have taken effect", writeTimeout)
	case err != nil:
		return decision.View{}, err
	}
	return c.describeReply(reply)
}
