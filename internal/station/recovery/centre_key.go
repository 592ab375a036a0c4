package recovery

import (
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// AnswerKeyRequest returns a centre's answer if station asks for the decision of a key, or else nil. findOwner takes the
// Spec.ListOwnTags of the question, and returns nil if the centre has no such decision.
func AnswerKeyRequest(station fleet.StationID, encoded []byte, findOwner func([]decision.Tag) (*decision.Spec, error)) []byte {
	request, err := decodeMessage(encoded)
	if err != nil || request.kind != messageKeyRequest || request.key.isForAction || request.key.spec == nil || getMember(request.key.spec, station) == 0 {
		return nil
	}
	owner, err := findOwner(request.key.spec.ListOwnTags())
	if err != nil {
		return nil
	}
	answer := keyMessage{tag: request.key.tag}
	if owner != nil && getMember(owner, station) != 0 {
		spec := *owner
		spec.SettleAt, spec.CloseAt = spec.Deadline, spec.Deadline // See buildCentreState.
		answer.id, answer.spec = spec.ID, &spec
	}
	return encodeKeyMessage(messageKeyAnswer, answer)
}
