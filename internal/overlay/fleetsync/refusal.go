package fleetsync

import "errors"

// Reason classifies a Refusal, for the metrics.
type Reason string

// Reasons.
const (
	// ReasonSignature is a revision that is unsigned, forged or altered, or signed by a replaced key.
	ReasonSignature Reason = "signature"
	// ReasonOutdated is a replay, or a revision that was not built over the node's own.
	ReasonOutdated Reason = "outdated"
	// ReasonMalformed includes truncation.
	ReasonMalformed Reason = "malformed"
	ReasonOversized Reason = "oversized"
	// ReasonUnusable is a valid revision that this node cannot run with, such as one with another name or key for it.
	ReasonUnusable Reason = "unusable"
)

// Reasons lists every Reason.
var Reasons = [...]Reason{ReasonSignature, ReasonOutdated, ReasonMalformed, ReasonOversized, ReasonUnusable}

// Refusal is why a revision was not accepted.
type Refusal struct {
	Reason Reason
	Cause  error
}

func (r *Refusal) Error() string { return r.Cause.Error() }

func (r *Refusal) Unwrap() error { return r.Cause }

// GetReason returns ReasonUnusable for an error that is no *Refusal.
func GetReason(err error) Reason {
	if refusal, isRefusal := errors.AsType[*Refusal](err); isRefusal {
		return refusal.Reason
	}
	return ReasonUnusable
}
