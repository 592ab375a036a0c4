package fleetsync

import (
	"math"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// syncState is how far the sender of a message can vouch for its serial number.
type syncState uint8

const (
	// stateUnstated is that of a release that sends no senderStatus.
	stateUnstated syncState = iota
	stateCaughtUp
	stateStarting
	// stateBehind means that a peer has named a newer revision.
	stateBehind
)

// senderStatus ends each message.
type senderStatus struct {
	state syncState
	// revision is set by a centre, to tell two files with one serial number apart.
	revision fleet.Revision
}

func (s *senderStatus) codeFields(c *codec.Coder) {
	if !c.IsDecoding() || c.HasInput() {
		codec.Unsigned(c, &s.state, uint64(stateBehind))
		codec.Unsigned(c, &s.revision, math.MaxUint32)
	}
}

// request is the body of a request of rpc.KindFleet. Without pageBytes it only compares serial numbers.
type request struct {
	serial fleet.Serial
	// It asks for up to pageBytes from offset of the update for base.
	pageBytes, offset int
	base              digest
	// update, in an announcement, is the whole update for base, or empty. It saves the receiver a fetch.
	update []byte
	status senderStatus
}

func (r *request) codeFields(c *codec.Coder) {
	codec.Unsigned(c, &r.serial, math.MaxInt64)
	if codec.Unsigned(c, &r.pageBytes, wiredPageBytes); r.pageBytes > 0 {
		codec.Unsigned(c, &r.offset, maxUpdateBytes)
		c.Fixed(r.base[:])
	} else if !c.IsDecoding() || c.HasInput() {
		c.Fixed(r.base[:])
		codeBytes(c, &r.update, smallUpdateBytes)
	}
	r.status.codeFields(c)
}

// updateID tells the pages of different updates apart.
type updateID struct {
	length int
	target digest
}

// reply has a page if the request has asked for one, and has a lower serial number. Otherwise update is zero.
type reply struct {
	serial fleet.Serial
	update updateID
	page   []byte
	status senderStatus
}

func (r *reply) codeFields(c *codec.Coder) {
	codec.Unsigned(c, &r.serial, math.MaxInt64)
	if codec.Unsigned(c, &r.update.length, math.MaxInt32); r.update.length > 0 {
		c.Fixed(r.update.target[:])
		codeBytes(c, &r.page, rpc.MaxBodyBytes)
	}
	r.status.codeFields(c)
}
