package decision

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// MemberState is what one member has told a control centre of its own part in a decision.
// The zero value means that it has told nothing.
type MemberState struct {
	Vote      protocol.Vote
	Status    Status
	Reason    Reason
	Execution Execution
	Result    Result
	// HasLevel means that the state comes from the saved record of a closed member, and includes Level.
	HasLevel          bool
	Level             protocol.Level
	VotedAt, ResultAt time.Time
	// HasResolution means that the centre need not deliver the decision's Resolution to the member.
	HasResolution bool
	// WasLate is Record.WasLate.
	WasLate bool
	// HasBothResults means that the member has also reported the opposite of Result, which is the earlier one.
	HasBothResults bool
}
