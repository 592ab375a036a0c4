package recovery

import (
	"encoding/binary"
	"errors"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// Only its initiator has the digest of a whole request. It sends that as the only tag of keyMessage.first, in the answer
// to an inquiryDigest. An earlier version answers without it.

// FetchRequestDigest returns the Record.RequestDigest that the initiator of id holds, or zero if it has none or is silent.
func (r *Reconciler) FetchRequestDigest(now clock.Now, id decision.ID) (uint64, error) {
	answer, err := r.askMembers(now, inquiry{kind: inquiryDigest, spec: &decision.Spec{ID: id, Members: []fleet.StationID{id.Initiator()}, Rounds: 1}})
	switch {
	case errors.Is(err, decision.ErrPending):
		return 0, err
	case answer.first == nil || len(answer.first.Tags) != 1:
		return 0, nil
	default:
		return binary.BigEndian.Uint64(answer.first.Tags[0][:]), nil
	}
}

func encodeRequestDigest(record *decision.Record) *decision.Attempt {
	var tag decision.Tag
	binary.BigEndian.PutUint64(tag[:], record.RequestDigest)
	return &decision.Attempt{ID: record.Spec.ID, Tags: []decision.Tag{tag}}
}
