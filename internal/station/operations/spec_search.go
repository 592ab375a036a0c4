package operations

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/action"
)

// searchedNeighborCount of the nearest stations are asked beside a decision's initiator, if its members are unknown.
const searchedNeighborCount = 3

// specRequest is the body of a request of rpc.KindSpec. Later versions may append fields to it, and to specReply.
type specRequest struct {
	id decision.ID
	// format1Tag, if id is zero, asks for the first decision under that tag which the sender has opened.
	format1Tag decision.Tag
}

func (r *specRequest) code(c *codec.Coder) {
	if c.Fixed(r.id[:]); r.id.IsZero() {
		c.Fixed(r.format1Tag[:])
	}
}

type specReply struct {
	id decision.ID
	// spec is the result of Spec.AppendBody, or empty if the station has no record.
	spec string
	// requestDigest is that of the record.
	requestDigest uint64
	// isLost means that the station may have lost its own record with a disk.
	isLost bool
	// relatedID, unless zero, is another attempt of the same action.
	relatedID decision.ID
}

func (r *specReply) code(c *codec.Coder) {
	c.Fixed(r.id[:])
	c.Text(&r.spec, rpc.MaxBodyBytes)
	codec.Unsigned(c, &r.requestDigest, math.MaxUint64)
	c.Flags(&r.isLost)
	// A reply of release 0.5.0 ends here.
	if !r.relatedID.IsZero() || c.HasInput() {
		c.Fixed(r.relatedID[:])
	}
}

// specSearch asks other stations for the spec of a decision. Unlike recovery it gets one before the deadline.
type specSearch struct {
	id        decision.ID
	call      rpc.CallID
	startedAt time.Duration
	// spec is nil until source has sent it, and reportedSpec until the centre reportedBy has.
	spec, reportedSpec *decision.Spec
	source, reportedBy fleet.StationID
	responders         []fleet.StationID
	// relatedID is that of any reply.
	relatedID decision.ID
	// requestDigest is the initiator's, or zero.
	requestDigest                                  uint64
	hasInitiatorReply, isLostByInitiator, hasEnded bool
}

// startSearch asks the initiator of id and peers.
func (s *Service) startSearch(now clock.Now, call *Call, id decision.ID, peers []fleet.StationID) {
	s.sendSpecRequest(now, call, specRequest{id: id}, append(slices.Clone(peers), id.Initiator()))
}

func (s *Service) sendSpecRequest(now clock.Now, call *Call, request specRequest, peers []fleet.StationID) {
	isSkipped := func(peer fleet.StationID) bool { return peer == s.Self.ID || s.Fleet.FindByID(peer) == nil }
	search := &specSearch{id: request.id, startedAt: now.Mono, hasInitiatorReply: isSkipped(request.id.Initiator())}
	var err error
	search.call, err = s.RPC().Start(now, rpc.Call{
		Kind: rpc.KindSpec, Peers: slices.DeleteFunc(slices.Clone(peers), isSkipped), Body: codec.Encode(request.code), Priority: rpc.PriorityUrgent, Timeout: action.RoundTimeout, Owner: search,
	})
	search.hasEnded = err != nil
	s.setSearch(call, search)
}

// setSearch ends the call's previous search.
func (s *Service) setSearch(call *Call, search *specSearch) {
	if call.search != nil {
		s.RPC().Cancel(call.search.call)
	}
	call.search = search
}

// isWaiting reports whether a reply is still worth waiting for. Only the initiator's is worth the whole timeout, and that only without a spec.
func (s *specSearch) isWaiting(now clock.Now, needsDigest bool) bool {
	isEarly := now.Mono-s.startedAt < action.OptionalReplyTimeout
	if s.spec != nil || needsDigest {
		return !s.hasEnded && needsDigest && !s.hasInitiatorReply && isEarly
	}
	return !s.hasEnded && (!s.hasInitiatorReply || isEarly)
}

// HandleSpecEvent takes each event of rpc.KindSpec.
func (s *Service) HandleSpecEvent(now clock.Now, event rpc.Event) {
	search, _ := event.Owner.(*specSearch)
	switch event.Type {
	case rpc.EventRequest:
		var request specRequest
		if codec.DecodePrefix(event.Body, request.code) == nil {
			s.runOrDefer(now, func(now clock.Now) error { return s.answerSpecRequest(now, event.Request, request) })
		}
	case rpc.EventReply:
		peer := s.Fleet.FindByID(event.Peer)
		search.addReply(event.Peer, peer != nil && peer.IsCentre, event.Body)
	case rpc.EventDone:
		search.hasEnded = true
	}
	s.calls.isDue = true
}

func (s *specSearch) addReply(peer fleet.StationID, isCentre bool, body []byte) {
	var reply specReply
	if codec.DecodePrefix(body, reply.code) != nil {
		return
	}
	if s.responders = append(s.responders, peer); peer == s.id.Initiator() {
		s.hasInitiatorReply, s.requestDigest, s.isLostByInitiator = true, reply.requestDigest, reply.isLost
	}
	s.relatedID = cmp.Or(s.relatedID, reply.relatedID)
	reader := codec.NewReader([]byte(reply.spec))
	switch spec := decision.ReadSpec(&reader, reply.id); {
	case reader.Err() != nil || !s.id.IsZero() && s.id != reply.id:
	case isCentre:
		s.reportedSpec, s.reportedBy = &spec, peer
	case s.spec == nil || !hasFirstGroup(s.spec) && hasFirstGroup(&spec):
		s.spec, s.source = &spec, peer
	}
}

// answerSpecRequest leaves the request unanswered while the station may be about to save the decision.
func (s *Service) answerSpecRequest(now clock.Now, request rpc.Request, body specRequest) error {
	id := body.id
	if id.IsZero() {
		records, err := s.Records.Reader.ListTagged([]decision.Tag{body.format1Tag})
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(records, func(record *decision.Record) bool { return record.Spec.ID.Initiator() == request.Peer }); index >= 0 {
			id = records[index].Spec.ID
		}
	}
	record, err := s.findRecord(now, id)
	if s.findReportedSpec != nil {
		var spec *decision.Spec
		if spec, err = s.Records.Reader.LoadSpec(id, s.findReportedSpec); spec != nil {
			record = &decision.Record{Spec: *spec}
		}
	}
	if m := s.live.Get(id); err != nil || s.calls.drafts[id] || m != nil && m.GetSaved() == nil {
		return err
	}
	reply := specReply{id: id, isLost: s.Origin.MayHaveErasedRecord(s.CorrectClock(now), id)}
	if peer := s.Fleet.FindByID(request.Peer); record != nil && peer != nil {
		spec := record.Spec
		if _, isMember := spec.FindMember(peer.ID); isMember || peer.IsCentre {
			reply.requestDigest = record.RequestDigest
		} else {
			// A station that a retry adds needs only the action's ID.
			spec.Lineage, spec.Action = spec.GetLineage(), ""
		}
		reply.spec = string(spec.AppendBody(nil))
	}
	if record == nil {
		reply.relatedID = s.calls.relatedAttempts[id]
	}
	s.RPC().Reply(now, request, codec.Encode(reply.code))
	return nil
}

// findRecord returns the latest state of a decision, saved or not, or nil. The caller must not modify it.
func (s *Service) findRecord(now clock.Now, id decision.ID) (*decision.Record, error) {
	entry, err := s.Records.FindEntry(s.CorrectClock(now), id)
	if entry == nil {
		return nil, err
	}
	return &entry.Latest, nil
}

// findSpec returns the spec of id from the station's own record, or else from its initiator, peers or a centre. It returns nil if none has it.
func (s *Service) findSpec(now clock.Now, call *Call, id decision.ID, peers []fleet.StationID) (*decision.Spec, error) {
	record, err := s.findRecord(now, id)
	switch {
	case record != nil && hasFirstGroup(&record.Spec):
		return &record.Spec, nil
	case record != nil:
		peers = record.Spec.Members
	case err != nil && !s.Self.IsCentre:
		return nil, err
	}
	if call.search == nil || call.search.id != id {
		for _, centre := range s.Fleet.ListCentres() {
			if centre.CanOperate {
				peers = append(slices.Clip(peers), centre.ID)
			}
		}
		s.startSearch(now, call, id, peers)
	}
	if record != nil {
		return call.search.completeLineage(now, record.Spec)
	}
	// A centre's spec lacks some of the times, so it serves only if no member has one.
	if search := call.search; search.spec == nil && search.reportedSpec != nil && (search.hasEnded || now.Mono-search.startedAt >= action.OptionalReplyTimeout) {
		search.spec, search.source = search.reportedSpec, search.reportedBy
	}
	if spec := call.search.spec; spec != nil {
		return spec, nil
	}
	// After a disk loss, recovery also asks the centres and the rest of the fleet.
	isRecovering := false
	if !s.Self.IsCentre {
		view, err := s.Get(now, id)
		isRecovering = err == nil && view.Status == decision.StatusRecovering && now.Mono-call.search.startedAt < action.RoundTimeout
	}
	if isRecovering || call.search.isWaiting(now, false) {
		return nil, decision.ErrPending
	}
	return nil, nil
}

func hasFirstGroup(spec *decision.Spec) bool {
	return spec != nil && (spec.Lineage.IsZero() || len(spec.Lineage.FirstGroup.Members) > 0)
}

// completeLineage takes a retry of a disk format before 5 whose first attempt this station lacks. If its action text differs from
// that attempt's, only a node that has both knows the action's ID.
func (s *specSearch) completeLineage(now clock.Now, own decision.Spec) (*decision.Spec, error) {
	for _, found := range []*decision.Spec{s.spec, s.reportedSpec} {
		if hasFirstGroup(found) {
			own.Lineage = found.Lineage
			return &own, nil
		}
	}
	if !s.hasEnded && now.Mono-s.startedAt < action.OptionalReplyTimeout {
		return nil, decision.ErrPending
	}
	return &own, nil
}

// recoverRecord fetches the record of spec, if the call's search has found a decision that includes this station.
func (s *Service) recoverRecord(now clock.Now, call *Call, spec *decision.Spec) {
	switch search := call.search; {
	case search == nil || search.spec != spec || !s.IsMemberOf(spec):
	case spec == search.reportedSpec:
		s.Reconciler.FetchRecord(s.CorrectClock(now), spec.ID, search.source)
	default:
		s.Reconciler.RecoverRecord(s.CorrectClock(now), spec, search.source)
	}
}
