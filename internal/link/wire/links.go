package wire

import (
	"math"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// writeLinks codes what links a decision to the other attempts of its action. A first attempt takes one
// bit, or two if a centre requested it. No new decision has decision.KeyScopeBoth.
func writeLinks(w *bitWriter, spec *decision.Spec) {
	isRetry, isFromCentre, hasTag := !spec.RetryOf.IsZero(), spec.KeyScope == decision.KeyScopeCentres, spec.InheritedTag != decision.Tag{}
	isLong := isRetry || spec.FollowsRefusal
	if w.writeBool(isLong || isFromCentre); isLong || isFromCentre {
		w.writeBool(isLong)
	}
	if !isLong {
		return
	}
	w.writeBool(isFromCentre)
	if w.writeBool(spec.FollowsRefusal); spec.FollowsRefusal {
		w.writeBool(isRetry)
	}
	if !isRetry {
		return
	}
	writeID(w, spec.RetryOf, nil)
	w.writeSized(uint64(math.Round(spec.PriorBound * decision.BoundSteps)))
	hasRequestedRetry := !spec.RequestedRetry.IsZero()
	if w.writeBool(hasRequestedRetry); hasRequestedRetry {
		writeID(w, spec.RequestedRetry, nil)
	}
	w.writeBool(hasTag)
	if hasTag {
		w.writeBytes(spec.InheritedTag[:])
	}
}

func readLinks(r *bitReader, spec *decision.Spec) {
	if !r.readBool() {
		return
	}
	isLong := r.readBool()
	if !isLong || r.readBool() {
		spec.KeyScope = decision.KeyScopeCentres
	}
	if spec.FollowsRefusal = isLong && r.readBool(); !isLong || spec.FollowsRefusal && !r.readBool() {
		return
	}
	spec.RetryOf, spec.PriorBound = readID(r, nil), float64(r.readSized())/decision.BoundSteps
	r.require(!spec.RetryOf.IsZero() && spec.PriorBound <= 1)
	if r.readBool() {
		spec.RequestedRetry = readID(r, nil)
	}
	if r.readBool() {
		r.readBytes(spec.InheritedTag[:])
	}
}
