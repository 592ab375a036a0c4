package centre

import (
	"context"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

const (
	// writeTimeout outlasts feed.CallLifetime, so that no copy of a call opens a decision after the
	// operator has been told of a timeout.
	writeTimeout = feed.CallLifetime + 2*time.Second
	planTimeout  = 5 * time.Second
)

// codeForbidden is a code of the API that a station's engine never needs.
const codeForbidden decision.ErrorCode = "forbidden"

var errNotMember = decision.NewError(decision.CodeInvalid, "", "a control centre is never a member; votes and results go to a member's own API")

// Vote always fails.
func (c *Centre) Vote(context.Context, decision.ID, decision.Ballot) (decision.View, error) {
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
