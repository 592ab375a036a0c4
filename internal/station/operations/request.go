package operations

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/node"
)

func newInvalidError(field, format string, args ...any) error {
	return decision.NewError(decision.CodeInvalid, field, format, args...)
}

// planParameters is the part of a valid request that planning uses. Its durations are whole milliseconds.
// After resolveExecuteAt, at least one of Rounds and Deadline is set.
type planParameters struct {
	// Members is in order of ID.
	Members []*fleet.Station
	// MinRounds follows from the station's risk ceiling.
	Rounds, MinRounds               int
	Deadline, RideThrough, VoteTime time.Duration
}

// validateTerms checks every field that planning uses, except for the range of ExecuteAt.
func (s *Service) validateTerms(request *decision.Request) (planParameters, error) {
	members, err := s.resolveMembers(request.Members)
	result := planParameters{
		Members: members, Rounds: request.Rounds, MinRounds: node.ToRounds(s.RiskCeiling),
		Deadline: request.Deadline.Truncate(time.Millisecond), RideThrough: request.RideThrough.Truncate(time.Millisecond),
		VoteTime: (cmp.Or(request.VoteTime, decision.DefaultVoteTime) + time.Millisecond - 1).Truncate(time.Millisecond),
	}
	switch err = cmp.Or(err, validateOptions(request)); {
	case err != nil:
		return result, err
	case request.Rounds < 0 || request.Rounds > protocol.MaxRounds:
		return result, newInvalidError("rounds", "%d is outside the range 1 to %d", request.Rounds, protocol.MaxRounds)
	case request.Rounds != 0 && request.MaxRisk != 0:
		return result, newInvalidError("max_risk", "give rounds or max_risk, not both")
	case request.MaxRisk != 0 && !(request.MaxRisk >= 1.0/protocol.MaxRounds && request.MaxRisk <= 1):
		return result, newInvalidError("max_risk", "%v is outside the range %v to 1", request.MaxRisk, 1.0/protocol.MaxRounds)
	case request.Deadline != 0 && (result.Deadline <= 0 || result.Deadline > decision.MaxDeadline):
		return result, newInvalidError("deadline", "%v is outside the range 1ms to %v", request.Deadline, decision.MaxDeadline)
	case request.Deadline != 0 && !request.ExecuteAt.IsZero():
		return result, newInvalidError("execute_at", "give deadline or execute_at, not both")
	case request.VoteTime < 0 || request.VoteTime > decision.MaxDeadline:
		return result, newInvalidError("vote_time", "%v is outside the range 1ms to %v", request.VoteTime, decision.MaxDeadline)
	case request.RideThrough < 0 || request.RideThrough > decision.MaxDeadline/4:
		return result, newInvalidError("ride_through", "%v is outside the range 0s to %v", request.RideThrough, decision.MaxDeadline/4)
	case request.MaxRisk != 0:
		// A lower risk than the caller can bear still meets the request.
		result.Rounds = max(node.ToRounds(request.MaxRisk), result.MinRounds)
	case request.Rounds == 0 && request.Deadline == 0 && request.ExecuteAt.IsZero():
		result.Rounds = max(node.ToRounds(s.DefaultRisk), result.MinRounds)
	}
	if result.Rounds != 0 && result.Rounds < result.MinRounds {
		return result, newInvalidError("rounds", "a split bound of 1/%d is above this station's risk ceiling of %v; use at least %d rounds",
			result.Rounds, s.RiskCeiling, result.MinRounds)
	}
	return result, nil
}

func validateOptions(request *decision.Request) error {
	switch {
	case request.Timing != "" && request.Timing != decision.TimingFixed && request.Timing != decision.TimingEarliest:
		return newInvalidError("execution", "%.20q is neither %q nor %q", request.Timing, decision.TimingFixed, decision.TimingEarliest)
	case request.MaxSkew < 0 || request.MaxSkew > decision.MaxSkewLimit:
		return newInvalidError("max_skew", "%v is outside the range 0s to %v", request.MaxSkew, decision.MaxSkewLimit)
	case request.MaxSkew > 0 && request.Timing != decision.TimingEarliest:
		return newInvalidError("max_skew", "%v requires the execution %q", request.MaxSkew, decision.TimingEarliest)
	case request.Priority != "" && request.Priority != decision.PriorityNormal && request.Priority != decision.PriorityUrgent:
		return newInvalidError("priority", "%.20q is neither %q nor %q", request.Priority, decision.PriorityNormal, decision.PriorityUrgent)
	case request.CancelTime != nil && (*request.CancelTime < 0 || *request.CancelTime > decision.MaxDeadline):
		return newInvalidError("cancel_time", "%v is outside the range 0s to %v", *request.CancelTime, decision.MaxDeadline)
	case request.MinGo != nil && !(*request.MinGo >= 0 && *request.MinGo <= 1):
		return newInvalidError("min_go", "%v is outside the range 0 to 1", *request.MinGo)
	default:
		return nil
	}
}

// resolveExecuteAt turns executeAt, unless it is zero, into the deadline of a decision created at now.
func (t *planParameters) resolveExecuteAt(now clock.Now, executeAt time.Time) error {
	if executeAt.IsZero() {
		return nil
	}
	t.Deadline = executeAt.Truncate(time.Millisecond).Sub(now.Wall.Truncate(time.Millisecond))
	if t.Deadline <= 0 || t.Deadline > decision.MaxDeadline {
		return newInvalidError("execute_at", "%s is not within %v after the station's time, %s", formatTime(executeAt), decision.MaxDeadline, formatTime(now.Wall))
	}
	return nil
}

// resolveMembers returns the named stations and this one, in order of ID.
func (s *Service) resolveMembers(names []string) ([]*fleet.Station, error) {
	if len(names) > protocol.MaxMembers {
		return nil, newInvalidError("members", "%d members exceed the limit of %d", len(names), protocol.MaxMembers)
	}
	members := make([]*fleet.Station, 0, len(names)+1)
	for _, name := range names {
		station := s.Fleet.FindByName(name)
		switch {
		case station == nil:
			return nil, newInvalidError("members", "station %.80q is not in the fleet", name)
		case slices.Contains(members, station):
			return nil, newInvalidError("members", "station %q is listed twice", name)
		}
		members = append(members, station)
	}
	if !slices.Contains(members, s.Self) {
		members = append(members, s.Self)
	}
	if index := slices.IndexFunc(members, func(s *fleet.Station) bool { return !s.CanBeMember() }); index >= 0 {
		return nil, newInvalidError("members", "station %q is a wired relay or a control centre, and cannot be a member", members[index].Name)
	}
	if len(members) < protocol.MinMembers || len(members) > protocol.MaxMembers {
		return nil, newInvalidError("members", "the group has %d members with the initiator, expected %d to %d", len(members), protocol.MinMembers, protocol.MaxMembers)
	}
	slices.SortFunc(members, func(a, b *fleet.Station) int { return cmp.Compare(a.ID, b.ID) })
	return members, nil
}

// validateProposal checks the fields that only opening uses.
func validateProposal(request *decision.Request) error {
	switch {
	case request.Action == "":
		return newInvalidError("action", "expected 1 to %d bytes of UTF-8, got 0 bytes", decision.MaxActionBytes)
	case !strings.ContainsFunc(request.Action, isVisible):
		return newInvalidError("action", "%.20q has only white space or invisible characters", request.Action)
	case len(request.AfterCancellations) > 0 && request.RetryOf.IsZero():
		return newInvalidError("after_cancellations", "only a request with retry_of can name cancellations")
	case len(request.IdempotencyKey) > decision.MaxIdempotencyKeyBytes:
		return newInvalidError("idempotency_key", "%d bytes exceed the limit of %d", len(request.IdempotencyKey), decision.MaxIdempotencyKeyBytes)
	}
	return cmp.Or(
		validateText("action", request.Action, decision.MaxActionBytes),
		validateText("opened_by", request.OpenedBy, decision.MaxCallerBytes),
		validateVote(request.Vote, request.Note),
	)
}

// validateInitiator refuses a request that can be repeated, and that would have a smaller group at another member. No member can
// tell that repeat from a request for the smaller group. The other member of a pair finds no group in it.
func (s *Service) validateInitiator(request *decision.Request) error {
	if request.MayBeRepeat() && !request.Test && len(request.Members) >= protocol.MinMembers &&
		!slices.ContainsFunc(request.Members, func(name string) bool { return s.Fleet.FindByName(name) == s.Self }) {
		return newInvalidError("members", "add %q to members: a request with an idempotency_key must name the station that takes it, or its repeat at another member would leave that out", s.Self.Name)
	}
	return nil
}

func isVisible(r rune) bool { return !unicode.IsSpace(r) && !unicode.In(r, unicode.Cc, unicode.Cf) }

// validateVote accepts protocol.VoteNone.
func validateVote(vote protocol.Vote, note string) error {
	switch {
	case vote != protocol.VoteYes && vote != protocol.VoteNo && vote != protocol.VoteNone:
		return newInvalidError("vote", "%.20q is neither %q nor %q", vote, protocol.VoteYes, protocol.VoteNo)
	case note != "" && vote != protocol.VoteNo:
		return newInvalidError("note", "only the vote %q can have a note", protocol.VoteNo)
	default:
		return validateText("note", note, decision.MaxNoteBytes)
	}
}

func validateText(field, text string, maxBytes int) error {
	switch {
	case len(text) > maxBytes:
		return newInvalidError(field, "%d bytes exceed the limit of %d", len(text), maxBytes)
	case !utf8.ValidString(text):
		return newInvalidError(field, "the text is not valid UTF-8")
	default:
		return nil
	}
}

// DigestRequest identifies a request, so that an idempotency key cannot return another request's
// decision. The result is stored, so its definition is part of the disk format.
func DigestRequest(request *decision.Request, members []fleet.StationID) uint64 {
	encoded := fmt.Appendf(nil, "%q %q %d %v %d %d %t", request.Action, request.Vote, request.Rounds, request.MaxRisk, request.Deadline, request.RideThrough, request.Test)
	for _, member := range members {
		encoded = binary.AppendUvarint(encoded, uint64(member))
	}
	// A request without the optional fields keeps the digest that stored records have.
	if request.VoteTime != 0 && request.VoteTime != decision.DefaultVoteTime || !request.ExecuteAt.IsZero() || !request.RetryOf.IsZero() {
		encoded = fmt.Appendf(append(encoded, 0), "%d %d %s", cmp.Or(request.VoteTime, decision.DefaultVoteTime), request.ExecuteAt.UnixMilli(), request.RetryOf)
	}
	if request.Timing == decision.TimingEarliest {
		encoded = fmt.Appendf(encoded, "\x00execution %s", request.Timing)
	}
	if request.CancelTime != nil {
		encoded = fmt.Appendf(encoded, "\x00cancel_time %d", *request.CancelTime)
	}
	if request.Priority == decision.PriorityUrgent {
		encoded = fmt.Appendf(encoded, "\x00priority %s", request.Priority)
	}
	if request.MinGo != nil && *request.MinGo != decision.DefaultMinGo {
		encoded = fmt.Appendf(encoded, "\x00min_go %v", *request.MinGo)
	}
	if request.MaxSkew != 0 {
		encoded = fmt.Appendf(encoded, "\x00max_skew %d", request.MaxSkew)
	}
	digest := sha256.Sum256(encoded)
	return binary.BigEndian.Uint64(digest[:])
}

// hasRequestDigest reports whether request, with vote and the members of spec, has the Record.RequestDigest expected.
func hasRequestDigest(spec *decision.Spec, request decision.Request, vote protocol.Vote, expected uint64) bool {
	request.Vote = vote
	// A record from before disk format 4 has the digest without the key.
	digest := DigestRequest(&request, spec.Members)
	return expected == digest || expected == addKeyToDigest(digest, request.IdempotencyKey)
}

// addKeyToDigest distinguishes two keys that give the same ID suffix. The result is stored, so its definition is part of the disk format.
func addKeyToDigest(requestDigest uint64, key string) uint64 {
	keyDigest := sha256.Sum256([]byte(key))
	return requestDigest ^ binary.BigEndian.Uint64(keyDigest[decision.IDRandomBytes:])
}
