package client

import "time"

// Resolution is an operator's statement that the position of every member's equipment is known, and
// that the incident is closed. It changes neither Decision.Result nor Decision.Confirmation.
type Resolution struct {
	ResolvedBy    string         `json:"resolved_by" doc:"The name of the operator's token, then @ and the centre's name."`
	ResolvedAt    time.Time      `json:"resolved_at"`
	Note          string         `json:"note"`
	ManualResults []ManualResult `json:"manual_results,omitempty"`
}

// ManualResult is the position of a member's equipment as an operator entered it. No controller reported it.
type ManualResult struct {
	Station string `json:"station"`
	Result  Result `json:"result" enum:"switched,failed" doc:"switched: the equipment is in the position that the action asks for. failed: it is not."`
}
