package wire

import (
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// writeLinks codes what links a decision to the other attempts of its action. A first attempt takes one
// bit, or two if a centre requested it.
func writeLinks(w *bitWriter, spec *decision.Spec) {
	isLong, isFromCentre := !spec.RetryOf.IsZero() || !spec.Lineage.IsZero(), spec.KeyScope == decision.KeyScopeCentres
	if w.writeBool(isLong || isFromCentre); isLong || isFromCentre {
		w.writeBool(isLong)
	}
	if isLong {
		links := spec.EncodeLinks()
		w.writeSized(uint64(len(links)))
		w.writeBytes(links)
	}
}

func readLinks(r *bitReader, spec *decision.Spec) {
	switch {
	case !r.readBool():
	case !r.readBool():
		spec.KeyScope = decision.KeyScopeCentres
	default:
		length := r.readSized()
		r.require(length <= decision.MaxLinkBytes)
		links := make([]byte, min(length, decision.MaxLinkBytes))
		r.readBytes(links)
		r.require(spec.DecodeLinks(links) == nil && (!spec.RetryOf.IsZero() || !spec.Lineage.IsZero()))
	}
}
