package wire

import (
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// MaxLiveMembers keeps a Liveness within the body of a control message. A larger cell leaves the heartbeats to its members.
const MaxLiveMembers = 4000

// maxTimedMembers does the same with Liveness.SilenceSeconds, which a larger cell omits.
const maxTimedMembers = 3000

// Liveness is a cell node's list of the members that answer it. A centre takes it in place of their heartbeats.
type Liveness struct {
	Members []fleet.StationID
	// SilenceSeconds has the time since each member's last frame, or is empty.
	SilenceSeconds []byte
}

// CodeFields implements the format.
func (l *Liveness) CodeFields(c *codec.Coder) {
	codec.Slice(c, &l.Members, MaxLiveMembers, func(member *fleet.StationID) { codec.Unsigned(c, member, uint64(fleet.MaxStationID)) })
	if c.HasInput() {
		l.SilenceSeconds = make([]byte, len(l.Members))
	}
	if c.IsDecoding() || len(l.Members) <= maxTimedMembers {
		c.Fixed(l.SilenceSeconds)
	}
}

// LivenessReply is a centre's answer to a Liveness.
type LivenessReply struct {
	// NeedsHeartbeats means that the centre lacks a current report of some member.
	NeedsHeartbeats bool
}

// CodeFields implements the format.
func (r *LivenessReply) CodeFields(c *codec.Coder) { c.Flags(&r.NeedsHeartbeats) }
