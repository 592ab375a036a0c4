package operations

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
	"github.com/pelham-grid/gonogo/internal/station/action"
	"github.com/pelham-grid/gonogo/internal/station/actionsync"
)

// This file has the steps of an opening call that find the decision of its idempotency key. The members' votes keep a
// repeat from switching twice in any case, but its caller would then get a duplicate.

// keySyncTimeout is how long a repeat waits for the write of its key, far above a healthy sync.
const keySyncTimeout = time.Second

type scopedKey struct {
	key   string
	scope decision.KeyScope
}

// keyState is what an opening call knows of its key.
type keyState struct {
	scopedKey
	loadID uint64
	// boundID is the decision that the station has opened or returned for the key, or zero. Its write may be outstanding.
	boundID decision.ID
	// hasDuplicate means that a decision of the key has yielded to another, which this station may lack.
	hasDuplicate bool
	// format1 has the GO decisions of disk format 1 with the request's action text and group, whose keys this station lacks, oldest first.
	format1 []decision.ID
}

// queueForKey makes the calls of one key run one at a time, so that each sees what the earlier ones have opened.
func (c *openCall) queueForKey(clock.Now) (step, error) {
	q, key := &c.service.calls, scopedKey{c.request.IdempotencyKey, c.request.KeyScope}
	if c.key.loadID == 0 {
		q.lastLoadID++
		c.key, q.byKey[key] = keyState{scopedKey: key, loadID: q.lastLoadID}, append(q.byKey[key], c.Call)
	}
	if q.byKey[key][0] != c.Call {
		return nil, decision.ErrPending
	}
	return c.findKeyOwner, nil
}

func (c *openCall) leaveKeyQueue() {
	q, key := &c.service.calls, c.key.scopedKey
	if q.byKey[key] = slices.DeleteFunc(q.byKey[key], func(other *Call) bool { return other == c.Call }); len(q.byKey[key]) == 0 {
		delete(q.byKey, key)
	} else {
		q.isDue = true
	}
}

// findKeyOwner comes before every test of the request, which may have become invalid since it opened a decision.
func (c *openCall) findKeyOwner(now clock.Now) (step, error) {
	s, request := c.service, &c.request
	ownTag := decision.NewKeyTag(c.key.key, c.key.scope, s.Self.ID)
	var owners []*decision.Record
	for m := range s.live.All() {
		if spec := &m.Latest.Spec; spec.ID.HasDigestOf(c.key.key) && (spec.GetOwnTag() == ownTag || spec.Action == request.Action && spec.Test == request.Test) {
			owners = append(owners, &m.Latest)
		}
	}
	tags, stationKey := []decision.Tag{ownTag, decision.Tag(decision.NewKeyActionID(c.key.key, request.Action, request.Test))}, ""
	if c.key.scope == decision.KeyScopeInitiator {
		tags, stationKey = append(tags, c.getFormat1Tag()), c.key.key
		// The read may be too early for the write of an earlier call, even if that ends first.
		c.key.boundID = cmp.Or(c.key.boundID, s.Records.Writer.FindUnsavedKey(stationKey))
	}
	stored, err := s.Records.Reader.LoadKey(stationKey, tags, c.key.loadID)
	// A faulty disk must not hide an open decision.
	if owner := selectKeyOwner(owners); decision.GetErrorCode(err) != "" && owner != nil && owner.Group != protocol.GroupAllNoGo {
		return c.compareRepeat(&owner.Spec), nil
	} else if err != nil {
		return nil, err
	}
	c.key.boundID = cmp.Or(c.key.boundID, stored.BoundID)
	var bound *decision.Record
	for _, record := range stored.Records {
		id := record.Spec.ID
		if m := s.live.Get(id); m != nil {
			record = &m.Latest
		}
		if id == c.key.boundID {
			bound = record
		}
		if id == c.key.boundID || id.HasDigestOf(c.key.key) || record.IdempotencyKey == c.key.key {
			owners = append(owners, record)
		} else if record.IdempotencyKey == "" && !record.Spec.GathersResults() && request.RetryOf.IsZero() {
			c.key.format1 = append(c.key.format1, id)
		}
	}
	owner := selectKeyOwner(owners)
	// Another use of the key, such as a test, hides no decision that it has opened elsewhere for this action.
	isOtherAction := func(record *decision.Record) bool {
		return record.Spec.Action != request.Action || record.Spec.Test != request.Test
	}
	if own := selectKeyOwner(slices.DeleteFunc(owners, isOtherAction)); own != nil && own.Reason != decision.ReasonDuplicate {
		if owner = own; bound != nil && isOtherAction(bound) {
			bound = own
		}
	}
	switch {
	case bound == nil && !c.key.boundID.IsZero():
		return c.fetchRepeat(action.Attempt{ID: c.key.boundID, Members: c.members}), nil
	case bound != nil && bound.Reason != decision.ReasonRefused && !c.hasSpecOfRequest(&bound.Spec):
		return nil, newKeyConflictError(bound.Spec.ID)
	case owner != nil && owner.Reason != decision.ReasonDuplicate:
		return c.compareRepeat(&owner.Spec), nil
	default:
		c.key.hasDuplicate = owner != nil
		return c.findLineage, nil
	}
}

// selectKeyOwner returns, of the decisions of one key, the first that may have GO, else the first that is no duplicate, else
// the first, else nil. A refused one has left its key free.
func selectKeyOwner(owners []*decision.Record) *decision.Record {
	getRank := func(owner *decision.Record) int {
		switch {
		case owner.Reason == decision.ReasonDuplicate:
			return 2
		case owner.Group == protocol.GroupAllNoGo:
			return 1
		}
		return 0
	}
	if owners = slices.DeleteFunc(slices.Clone(owners), func(owner *decision.Record) bool { return owner.Reason == decision.ReasonRefused }); len(owners) == 0 {
		return nil
	}
	return slices.MinFunc(owners, func(a, b *decision.Record) int {
		return cmp.Or(getRank(a)-getRank(b), decision.CompareIDs(a.Spec.ID, b.Spec.ID))
	})
}

func newKeyConflictError(first decision.ID) error {
	err := decision.NewError(decision.CodeConflict, "idempotency_key", "the key opened decision %v with a different request", first)
	err.Attempt = first
	return err
}

// mayLackKey reports whether a first request must ask the members before it opens, because this station's disk may not show its key.
func (c *openCall) mayLackKey(now clock.Now) bool {
	return c.key.hasDuplicate || c.request.MayBeRepeat() && (len(c.key.format1) > 0 || c.service.Origin.GetDiskLoss(c.service.CorrectClock(now)).IsReplacement)
}

func (c *openCall) getFormat1Tag() decision.Tag {
	return (&decision.Spec{Members: c.members, Action: c.request.Action, Test: c.request.Test}).GetFormat1Tag()
}

// startLookup asks the members for the key's action, and for a decision of disk format 1 whose key this station has lost.
func (c *openCall) startLookup(now clock.Now) step {
	s := c.service
	c.startRound(now, actionsync.Question{Named: c.members})
	if s.setSearch(c.Call, nil); c.key.scope == decision.KeyScopeInitiator && s.Origin.GetDiskLoss(s.CorrectClock(now)).IsReplacement {
		s.sendSpecRequest(now, c.Call, specRequest{format1Tag: c.getFormat1Tag()}, c.members)
	}
	return c.judgeLookup
}

// judgeLookup ends the round of mayLackKey. A GO needs every member, so one intact disk shows that the key has had none.
func (c *openCall) judgeLookup(now clock.Now) (step, error) {
	if next := c.findRepeat(); next != nil {
		return next, nil
	}
	elapsed := c.round.GetElapsed(now)
	if index := slices.IndexFunc(c.key.format1, func(id decision.ID) bool { return !c.round.HasReply(id.Initiator()) }); index >= 0 {
		if elapsed < action.RoundTimeout {
			return nil, decision.ErrPending
		}
		return nil, newFormat1Error(decision.CodeTimeout, c.key.format1[index], "only its initiator has its key, and does not answer")
	}
	hasIntactReply := !c.key.hasDuplicate && c.hasIntactMember(c.service.Self.ID)
	if search := c.search; search != nil {
		if search.spec != nil && !slices.Contains(c.key.format1, search.spec.ID) {
			c.key.format1 = append(c.key.format1, search.spec.ID)
		}
		hasIntactReply = hasIntactReply && slices.ContainsFunc(search.responders, c.round.HasIntactReply)
	}
	// The centres matter if every disk is new. A silent member's own vote stops a repeat.
	if !hasIntactReply && (len(c.round.ListSilent()) > 0 || c.round.HasOutstandingRequests() || c.search != nil && !c.search.hasEnded) && elapsed < c.service.getLookupTimeout(c.members) {
		return nil, decision.ErrPending
	}
	c.hasAskedMembers = true
	c.service.setRound(c.Call, nil)
	return c.checkFormat1Keys, nil
}

// checkFormat1Keys asks whether the initiators of keyState.format1, whose replies have not shown the key, still have their keys.
// Without its initiator's NO a repeat would end as an ordinary NO-GO, whose retry could leave that station out.
func (c *openCall) checkFormat1Keys(now clock.Now) (step, error) {
	if len(c.key.format1) == 0 {
		return c.checkAction, nil
	}
	s, oldest := c.service, c.key.format1[0]
	isLost := s.Origin.MayHaveErasedRecord(s.CorrectClock(now), oldest)
	if oldest.Initiator() != s.Self.ID {
		if c.search == nil || c.search.id != oldest {
			s.startSearch(now, c.Call, oldest, nil)
		}
		if isLost = c.search.isLostByInitiator; !c.search.hasEnded {
			return nil, decision.ErrPending
		} else if !c.search.hasInitiatorReply {
			return nil, newFormat1Error(decision.CodeTimeout, oldest, "only its initiator has its key, and does not answer")
		}
	}
	if isLost {
		return nil, newFormat1Error(decision.CodeConflict, oldest, "its initiator has lost its key; if this is another order, send it with a generated key")
	}
	c.key.format1 = slices.DeleteFunc(c.key.format1, func(id decision.ID) bool { return id.Initiator() == oldest.Initiator() })
	return c.checkFormat1Keys, nil
}

func newFormat1Error(code decision.ErrorCode, id decision.ID, cause string) error {
	return decision.NewError(code, "idempotency_key", "decision %s had this action and group, and may have switched; %s", id, cause)
}

// hasIntactMember reports whether a named member other than excluded has replied to the round from a disk with no known loss.
func (c *openCall) hasIntactMember(excluded fleet.StationID) bool {
	return slices.ContainsFunc(c.members, func(member fleet.StationID) bool {
		return member != excluded && c.round.HasIntactReply(member)
	})
}

// getLookupTimeout is action.OptionalReplyTimeout, or more if the fleet file gives the links to members a long delay.
func (s *Service) getLookupTimeout(members []fleet.StationID) time.Duration {
	const hopCount = 6 // Each direction passes two relays.
	timeout := action.OptionalReplyTimeout
	for _, id := range members {
		if station := s.Fleet.FindByID(id); station != nil {
			timeout = max(timeout, hopCount*(s.Self.Link.Delay+station.Link.Delay)+action.OptionalReplyTimeout/2)
		}
	}
	return min(timeout, action.RoundTimeout)
}

// listRenamingCandidates returns, if the request has a name that is not in the fleet, the stations that may have had it.
func (c *openCall) listRenamingCandidates() []fleet.StationID {
	s := c.service
	if len(c.members) == 0 || !slices.ContainsFunc(c.request.Members, func(name string) bool { return s.Fleet.FindByName(name) == nil }) {
		return nil
	}
	nearest := placement.ListNearestMembers(s.Fleet, s.Fleet.FindByID(c.members[0]), protocol.MaxMembers)
	return slices.DeleteFunc(slices.Clone(nearest), func(station fleet.StationID) bool { return slices.Contains(c.members, station) })
}

// mayMissRenamedMember reports whether a station that is silent in the round may be the only holder of a decision of the key.
// A disk loss can look like a first boot, so a young disk needs a centre's reply too.
func (c *openCall) mayMissRenamedMember(now clock.Now) bool {
	s := c.service
	if !c.request.MayBeRepeat() || !slices.ContainsFunc(c.listRenamingCandidates(), func(station fleet.StationID) bool { return !c.round.HasReply(station) }) {
		return false
	}
	hasCentreReply := slices.ContainsFunc(s.Fleet.ListCentres(), func(centre *fleet.Station) bool { return c.round.HasReply(centre.ID) })
	return !c.hasIntactMember(0) || !hasCentreReply && !s.Origin.GetDiskLoss(s.CorrectClock(now)).Until.IsZero()
}

// findRepeat returns the step that answers with the attempt of the request's key in the action's state, or nil if there is none.
func (c *openCall) findRepeat() step {
	state := c.action.State()
	if attempt, isFound := state.FindRepeat(c.request.IdempotencyKey, c.lineage.Number); isFound {
		return c.fetchRepeat(attempt)
	}
	// The ID of a decision of disk format 1 has no digest of its key, but its initiator files it under the key's action.
	for _, id := range c.key.format1 {
		if attempt, isFound := state.FindAttempt(id); isFound {
			return c.fetchRepeat(attempt)
		}
	}
	return nil
}

// fetchRepeat returns the step that finds the spec of attempt, which has the request's key.
func (c *openCall) fetchRepeat(attempt action.Attempt) step {
	s := c.service
	return func(now clock.Now) (step, error) {
		spec, err := s.findSpec(now, c.Call, attempt.ID, attempt.Members)
		switch {
		case err != nil:
			return nil, err
		case spec != nil && (s.Self.IsCentre || s.IsMemberOf(spec)):
			s.recoverRecord(now, c.Call, spec)
			return c.compareRepeat(spec), nil
		case spec != nil:
			return nil, newKeyConflictError(attempt.ID)
		}
		// The attempt may be a draft that its initiator has given up, or never will propose.
		if c.action != nil && attempt.Rounds == 0 && attempt.Number > 0 && c.refusal == nil {
			if attempt.HasMember(s.Self.ID) && !s.Origin.MayHaveErasedRecord(s.CorrectClock(now), attempt.ID) {
				s.Actions.Veto(c.action, attempt.ID, decision.ReasonRefused)
			}
			if repeated, _ := c.action.State().FindRepeat(c.request.IdempotencyKey, c.lineage.Number); repeated.ID != attempt.ID {
				return c.checkAction, nil
			}
		}
		if c.action != nil {
			if obstacle := c.action.State().FindObstacle(attempt); obstacle.Cause == action.CauseSwitched || obstacle.Cause == action.CauseGo {
				return nil, obstacle.NewConflict()
			}
		}
		return nil, decision.NewError(decision.CodeTimeout, "", "the key belongs to decision %s, and no member that holds it answers", attempt.ID)
	}
}

// hasSpecOfRequest compares what every member knows of a request.
func (c *openCall) hasSpecOfRequest(spec *decision.Spec) bool {
	s, names := c.service, c.request.Members
	return spec.IsOpenedBy(&c.request) && (spec.MayHaveRequestedMembers(s.Fleet, names) || spec.MayHaveMembers(s.Fleet, append(slices.Clip(names), s.Self.Name)))
}

// compareRepeat returns the step that answers with the decision of spec, which has the request's key, if it has its terms too.
func (c *openCall) compareRepeat(spec *decision.Spec) step {
	return func(now clock.Now) (step, error) {
		switch isSame, err := c.isSameRequest(now, spec); {
		case err != nil:
			return nil, err
		case !isSame:
			return nil, newKeyConflictError(spec.ID)
		}
		c.IsRepeat = true
		return c.bindKey(spec), nil
	}
}

func (c *openCall) isSameRequest(now clock.Now, spec *decision.Spec) (isSame bool, err error) {
	s, request := c.service, &c.request
	record, err := s.findRecord(now, spec.ID)
	switch {
	case errors.Is(err, decision.ErrPending):
		return false, err
	case !c.hasSpecOfRequest(spec):
		return false, nil
	case record == nil:
		record = &decision.Record{}
	}
	digest := record.RequestDigest
	if digest != 0 && (spec.KeyScope == request.KeyScope || spec.KeyScope == decision.KeyScopeBoth) {
		return hasRequestDigest(spec, *request, request.Vote, digest), nil
	}
	if !spec.MeetsTerms(request) || request.Vote == protocol.VoteNo && record.Group != protocol.GroupAllNoGo {
		return false, nil
	}
	if spec.ID.Initiator() != s.Self.ID {
		if c.search == nil || c.search.id != spec.ID {
			s.startSearch(now, c.Call, spec.ID, nil)
		}
		if digest = c.search.requestDigest; c.search.isWaiting(now, true) {
			return false, decision.ErrPending
		}
	}
	// Another node took the request, and its own vote is no part of this one. The digest can be lost with a disk.
	return digest == 0 || slices.ContainsFunc([]protocol.Vote{protocol.VoteNone, protocol.VoteYes, protocol.VoteNo}, func(vote protocol.Vote) bool {
		return hasRequestDigest(spec, *request, vote, digest)
	}), nil
}

// bindKey returns the step that answers with the decision of spec once the disk has the key for it, so that the station refuses
// the key for any other request, also after a crash.
func (c *openCall) bindKey(spec *decision.Spec) step {
	w, key := &c.service.Records.Writer, c.request.IdempotencyKey
	m := c.service.live.Get(spec.ID)
	if c.key.scope != decision.KeyScopeInitiator || c.key.key == "" || m != nil && m.Latest.IdempotencyKey == key {
		return c.awaitAdmission(spec)
	}
	isQueued := c.key.boundID == spec.ID || w.BindKey(decision.KeyBinding{Key: key, ID: spec.ID})
	return func(now clock.Now) (step, error) {
		switch {
		case isQueued && w.FindUnsavedKey(key).IsZero():
			return c.awaitAdmission(spec), nil
		case isQueued && now.Mono < c.stepStartedAt+keySyncTimeout:
			return nil, decision.ErrPending
		}
		err := decision.NewError(decision.CodeTimeout, "", "the key belongs to decision %s, but the station's disk has not saved that; follow it, or repeat the request", spec.ID)
		err.Attempt = spec.ID
		return nil, err
	}
}

// FindKeyOwner returns the decision, other than a duplicate, that the station holds under one of tags, or zero.
// maySwitch is false if that is NO-GO for the whole group.
func (s *Service) FindKeyOwner(tags []decision.Tag) (id decision.ID, maySwitch bool, err error) {
	owners, err := s.Records.Reader.ListTagged(tags)
	owners = slices.DeleteFunc(slices.Clone(owners), func(record *decision.Record) bool { return s.live.Get(record.Spec.ID) != nil })
	for m := range s.live.All() {
		if spec := &m.Latest.Spec; spec.ID.HasKey() && (slices.Contains(tags, spec.GetOwnTag()) || slices.Contains(tags, decision.Tag(decision.NewActionID(spec.GetOwnTag(), spec.Action, spec.Test)))) {
			owners = append(owners, &m.Latest)
		}
	}
	owner := selectKeyOwner(slices.DeleteFunc(owners, func(record *decision.Record) bool { return record.Reason == decision.ReasonDuplicate }))
	if owner == nil || err != nil {
		return decision.ID{}, false, err
	}
	return owner.Spec.ID, owner.Group != protocol.GroupAllNoGo, nil
}
