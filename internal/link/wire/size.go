package wire

import (
	"math/bits"
)

// These sizes are computed from the members, action and route alone, so they are the same before and
// after a plan has its times. They exceed the encoding by a few bytes, unless its times are unusually long.

const (
	// NameBytes is the size of an opening that only names its decision.
	NameBytes = 15
	// fixedInvitationBytes is the header, the ID, the rounds, the times and a member's part of the pace.
	fixedInvitationBytes = 30
	// relayPaceBytes is the rest of the pace, Opening.IsResumed, the length of the route and the set of seals.
	relayPaceBytes = 9
	// linkLengthBytes precede the result of Spec.EncodeLinks.
	linkLengthBytes = 2
	sealBytes       = len(Seal{})
)

// GetInvitationBytes returns about how long the invitation to one member of the offer is.
func (o *Offer) GetInvitationBytes() int {
	var buffer [128]byte
	w := bitWriter{out: buffer[:0]}
	writeMembers(&w, o.Spec.Members)
	writeText(&w, o.Spec.Action)
	if o.Pace.Hub != 0 {
		writeStation(&w, o.Pace.Hub)
		w.writeSized(uint64(o.Pace.HubLevel))
		w.writeBytes([]byte{0, 0}) // HubInterval and Period.
	}
	size := fixedInvitationBytes + len(w.finish()) + len(o.Spec.Extensions) + sealBytes
	if !o.Spec.RetryOf.IsZero() || !o.Spec.Lineage.IsZero() {
		size += linkLengthBytes + len(o.Spec.EncodeLinks())
	}
	return size
}

// GetOfferBytes returns about how long the offer to a relay is, with sealCount seals.
func (o *Offer) GetOfferBytes(sealCount int) int {
	size := o.GetInvitationBytes() + relayPaceBytes + o.Route.getBytes(len(o.Spec.Members)) + (sealCount-1)*sealBytes
	if o.KeyDigest != 0 {
		size += keyDigestHeaderBytes + keyDigestBytes
	}
	return size
}

func (r Route) getBytes(memberCount int) int {
	var buffer [64]byte
	w := bitWriter{out: buffer[:0]}
	r.writeRelays(&w)
	return len(w.finish()) + (memberCount*bits.Len(uint(len(r)-1))+7)/8
}
