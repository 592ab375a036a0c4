package client

import (
	"context"
	"time"
)

// Resolution is an operator's statement that the position of every member's equipment is known, and
// that the incident is closed. It changes neither Decision.Result nor Decision.Confirmation.
type Resolution struct {
	ResolvedBy    string         `json:"resolved_by" doc:"The name of the operator's token, then @ and the centre's name."`
	ResolvedAt    time.Time      `json:"resolved_at"`
	Note          string         `json:"note"`
	ManualResults []ManualResult `json:"manual_results,omitempty"`
	Undelivered   []string       `json:"undelivered,omitempty" doc:"At a control centre, except in events and alarms: the members that have still to get the resolution."`
	Others        []Resolution   `json:"others,omitempty" doc:"Resolutions that a centre accepted before it knew of this one. One that enters a member as switched is shown first, and otherwise the earliest."`
}

// ManualResult is the position of a member's equipment as an operator entered it. No controller reported it.
type ManualResult struct {
	Station string `json:"station"`
	Result  Result `json:"result" enum:"switched,failed" doc:"switched: the equipment is in the position that the action asks for. failed: it is not."`
}

// ResolveRequest closes the incident of a decision that has had an alarm.
type ResolveRequest struct {
	Note          string         `json:"note" doc:"What was checked or done, which every member sees. At most 120 bytes."`
	ManualResults []ManualResult `json:"manual_results,omitempty" doc:"Required for each member with no known result, and allowed for the others."`
	Alarms        []int          `json:"alarms,omitempty" doc:"As for acknowledge. The request is refused if another alarm of the decision is open."`
	Unreported    []string       `json:"unreported,omitempty" doc:"Members whose result the operator has not seen. The request is refused if one has reported switched."`
}

// Resolve closes a decision's alarms everywhere, and sends EventResolved to its members. Only a control centre answers it.
func (c *Client) Resolve(ctx context.Context, id string, request ResolveRequest) (Decision, error) {
	return c.updateDecision(ctx, id, "/resolve", request)
}
