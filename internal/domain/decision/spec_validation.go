package decision

import (
	"unicode/utf8"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// IsValid reports whether a decoded spec is within its limits. Members must be in increasing order.
func (s *Spec) IsValid() bool {
	_, hasInitiator := s.FindMember(s.ID.Initiator())
	return s.Rounds >= 1 && len(s.Members) >= protocol.MinMembers && s.Members[len(s.Members)-1] <= fleet.MaxStationID && hasInitiator &&
		max(s.VoteBy, s.CommitAt) <= s.SettleAt && s.SettleAt <= s.CloseAt && s.CloseAt <= s.Deadline && s.Deadline <= MaxDeadline &&
		utf8.ValidString(s.Action)
}
