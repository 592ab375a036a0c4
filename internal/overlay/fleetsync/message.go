package fleetsync

import (
	"math"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// request is the body of a request of rpc.KindFleet. Without pageBytes it only compares serial numbers.
type request struct {
	serial fleet.Serial
	// It asks for up to pageBytes from offset of the update for base.
	pageBytes, offset int
	base              digest
	// update, in an announcement, is the whole update for base, or empty. It saves the receiver a fetch.
	update []byte
}

func (r *request) codeFields(c *codec.Coder) {
	codec.Unsigned(c, &r.serial, math.MaxInt64)
	if codec.Unsigned(c, &r.pageBytes, wiredPageBytes); r.pageBytes > 0 {
		codec.Unsigned(c, &r.offset, maxUpdateBytes)
		c.Fixed(r.base[:])
	} else if len(r.update) > 0 || c.HasInput() {
		c.Fixed(r.base[:])
		codeBytes(c, &r.update, smallUpdateBytes)
	}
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
}

func (r *reply) codeFields(c *codec.Coder) {
	codec.Unsigned(c, &r.serial, math.MaxInt64)
	if codec.Unsigned(c, &r.update.length, math.MaxInt32); r.update.length > 0 {
		c.Fixed(r.update.target[:])
		codeBytes(c, &r.page, rpc.MaxBodyBytes)
	}
}
