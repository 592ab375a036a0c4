package wire

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// Seal is the threshold, encrypted by the initiator for one member.
type Seal = [6]byte

// Offer is a decision as a relay needs it.
type Offer struct {
	Spec  decision.Spec
	Pace  Pace
	Route Route
	// Seals is indexed like the members, and is valid for those in Sealed.
	Seals  []Seal
	Sealed protocol.MemberSet
	// KeyDigest, unless zero, admits only the relays that have the initiator's public keys for the members.
	KeyDigest KeyDigest
}

// KeyDigest identifies the public keys of a group. It is too short to authenticate them.
type KeyDigest uint32

const (
	// keyDigestTag is the extension of an opening that holds Offer.KeyDigest.
	keyDigestTag codec.FieldTag = 1
	// keyDigestBytes is its value, and keyDigestHeaderBytes its tag and the two lengths.
	keyDigestBytes, keyDigestHeaderBytes = 4, 3
)

// FindRelayIndex returns the index in Route of the relay to which member is assigned.
func (o *Offer) FindRelayIndex(member fleet.StationID) int {
	index, _ := o.Spec.FindMember(member)
	return o.Route.FindAssignment(index)
}

// Invitation is a decision as a member needs it.
type Invitation struct {
	Pace Pace
	// Slack is added to the member's frame interval, since it is faster than the slowest member.
	Slack time.Duration
	// Spec is nil, and Seal unset, if the member is expected to know the decision.
	Spec *decision.Spec
	Seal Seal
}

// Role says what the opener of a channel is to its receiver.
type Role uint8

// Roles.
const (
	// RoleRelay is a relay of the receiving member.
	RoleRelay Role = iota
	// RolePeer is another relay of the route.
	RolePeer
	// RoleInitiator hands its offer to the relay that distributes it.
	RoleInitiator
)

// Coverage is what a relay declares to another when it opens their channel.
type Coverage struct {
	// The opener's values speak for Served, which it reaches itself, and Forwarded, which it hears of
	// from third relays. It asks the receiver for the state of Requested.
	Served, Forwarded, Requested protocol.MemberSet
}

// Opening is the message that ties a channel to one decision.
type Opening struct {
	Role Role
	// IsConfirmed means that the opening call has succeeded, so the receiver must not refuse the offer.
	IsConfirmed bool
	// IsResumed means that the route has had the offer before, so the members may hold levels that no relay knows of.
	IsResumed bool
	ID        decision.ID
	// Invitation is set for RoleRelay.
	Invitation Invitation
	// Offer is nil if the receiving relay is expected to know the decision. Only the seals in its
	// Sealed set are sent.
	Offer *Offer
	// Coverage is nil if the sending relay serves exactly its assigned members.
	Coverage *Coverage
	// Extensions are for the receiver alone, which ignores the ones that it does not know.
	Extensions codec.Fields
}

// ErrUnknownRole is the result of an opening in a format that a later release may define.
var ErrUnknownRole = errors.New("opening has an unknown role")

var errInvalidOpening = errors.New("opening has an invalid length, or a field that is out of range")

// Encode returns the message. A spec must have the opening's ID.
func (o *Opening) Encode() []byte {
	spec := o.Invitation.Spec
	if o.Offer != nil {
		spec = &o.Offer.Spec
	}
	w := bitWriter{out: make([]byte, 0, 128)}
	w.writeBits(uint64(o.Role), 2)
	w.writeBits(packFlags(o.IsConfirmed, spec != nil, o.Coverage != nil), 3)
	if o.Role != RoleRelay {
		w.writeBool(o.IsResumed)
	}
	if spec != nil {
		writeSpec(&w, spec)
	} else {
		writeID(&w, o.ID, nil)
	}
	if c := o.Coverage; c != nil {
		for _, set := range [...]protocol.MemberSet{c.Served, c.Forwarded, c.Requested} {
			w.writeSized(uint64(set))
		}
	}
	if o.Role == RoleRelay {
		o.Invitation.write(&w)
	} else if o.Offer != nil {
		o.Offer.write(&w)
	}
	extensions := o.Extensions
	if o.Offer != nil && o.Offer.KeyDigest != 0 {
		extensions = extensions.With(keyDigestTag, binary.BigEndian.AppendUint32(nil, uint32(o.Offer.KeyDigest)))
	}
	if extensions != "" {
		writeFields(&w, extensions)
	}
	return w.finish()
}

// DecodeOpening reads and validates a message. The result does not alias it.
func DecodeOpening(message []byte) (Opening, error) {
	r := bitReader{rest: message}
	o := Opening{Role: Role(r.readBits(2)), IsConfirmed: r.readBool()}
	if o.Role > RoleInitiator {
		return Opening{}, ErrUnknownRole
	}
	hasSpec, hasCoverage := r.readBool(), r.readBool()
	o.IsResumed = o.Role != RoleRelay && r.readBool()
	var spec *decision.Spec
	if hasSpec {
		spec = readSpec(&r)
		o.ID = spec.ID
	} else {
		o.ID = readID(&r, nil)
	}
	if hasCoverage {
		readSet := func() protocol.MemberSet { return protocol.MemberSet(r.readSized()) }
		o.Coverage = &Coverage{Served: readSet(), Forwarded: readSet(), Requested: readSet()}
	}
	if o.Role == RoleRelay {
		o.Invitation = readInvitation(&r, spec)
	} else if hasSpec {
		o.Offer = readOffer(&r, spec)
	}
	if !r.isExhausted() {
		o.Extensions = readFields(&r, uint64(len(message)))
	}
	if digest, _ := o.Extensions.Get(keyDigestTag); o.Offer != nil && len(digest) == keyDigestBytes {
		o.Offer.KeyDigest = KeyDigest(binary.BigEndian.Uint32(digest))
	}
	if r.hasFailed || !r.isExhausted() || o.Role == RoleInitiator && !hasSpec {
		return o, errInvalidOpening
	}
	return o, nil
}

func (i *Invitation) write(w *bitWriter) {
	i.Pace.write(w, false)
	w.writeBytes([]byte{compressDuration(i.Slack)})
	if i.Spec != nil {
		w.alignToByte()
		w.writeBytes(i.Seal[:])
	}
}

func readInvitation(r *bitReader, spec *decision.Spec) Invitation {
	i := Invitation{Pace: readPace(r, false), Slack: expandDuration(r.readByte()), Spec: spec}
	if spec != nil {
		r.alignToByte()
		r.readBytes(i.Seal[:])
	}
	return i
}

func (o *Offer) write(w *bitWriter) {
	memberCount := len(o.Spec.Members)
	o.Pace.write(w, true)
	o.Route.write(w, memberCount)
	o.Route.writeSubset(w, o.Sealed, memberCount)
	w.alignToByte()
	for index := range o.Sealed.Indexes() {
		w.writeBytes(o.Seals[index][:])
	}
}

func readOffer(r *bitReader, spec *decision.Spec) *Offer {
	memberCount := len(spec.Members)
	o := &Offer{Spec: *spec, Pace: readPace(r, true), Route: readRoute(r, memberCount), Seals: make([]Seal, memberCount)}
	o.Sealed = o.Route.readSubset(r, memberCount)
	r.alignToByte()
	for index := range o.Sealed.Indexes() {
		r.readBytes(o.Seals[index][:])
	}
	return o
}
