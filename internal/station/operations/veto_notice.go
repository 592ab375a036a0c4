package operations

import (
	"slices"
	"strings"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/live"
)

// A route forgets a decision seconds after its NO. So a member that vetoes with a note also tells each other member
// directly, until that one has saved it.

const (
	// noticeDelay leaves the links to the route's own copy of the NO.
	noticeDelay = time.Second
	// maxNotices bounds memory, and the traffic to a member that is down. The oldest is evicted.
	maxNotices = 64
)

// vetoNotice is the body of a request of rpc.KindVetoNotice. Its sender has that NO on disk. Later versions may append fields.
type vetoNotice struct {
	id   decision.ID
	note string
}

func (n *vetoNotice) code(c *codec.Coder) {
	c.Fixed(n.id[:])
	c.Text(&n.note, decision.MaxNoteBytes)
}

// castVeto takes the controller's NO in an open decision, and sends its note once that is on disk.
func (s *Service) castVeto(now clock.Now, m *live.Decision, note string) {
	if note != "" {
		s.startVetoNotice(now, &m.Latest.Spec, note)
	}
	m.CastVeto(now, note)
}

func (s *Service) startVetoNotice(now clock.Now, spec *decision.Spec, note string) {
	body := codec.Encode((&vetoNotice{spec.ID, note}).code)
	id, timer := spec.ID, &clock.Timer{}
	peers := slices.DeleteFunc(slices.Clone(spec.Members), func(member fleet.StationID) bool { return member == s.Self.ID })
	timer.Fire = func(now clock.Now) {
		if !s.IsSaved(id) {
			s.Timers.Set(timer, now.Mono+noticeDelay)
			return
		}
		if len(s.notices) == maxNotices {
			s.RPC().Cancel(s.notices[0])
			s.notices = s.notices[1:]
		}
		if call, err := s.RPC().Start(now, rpc.Call{Kind: rpc.KindVetoNotice, Peers: peers, Body: body, Priority: rpc.PriorityBulk, Timeout: decision.MaxDeadline}); err == nil {
			s.notices = append(s.notices, call)
		}
	}
	s.Timers.Set(timer, now.Mono+noticeDelay)
}

// HandleVetoNotice takes each event of rpc.KindVetoNotice.
func (s *Service) HandleVetoNotice(now clock.Now, event rpc.Event) {
	var notice vetoNotice
	if event.Type == rpc.EventDone {
		s.notices = slices.DeleteFunc(s.notices, func(call rpc.CallID) bool { return call == event.Call })
	} else if event.Type == rpc.EventRequest && codec.DecodePrefix(event.Body, notice.code) == nil {
		notice.note = strings.ToValidUTF8(notice.note, "")
		s.runOrDefer(now, func(now clock.Now) error {
			isDone, err := s.applyVetoNotice(now, event.Peer, &notice)
			if isDone {
				s.RPC().Reply(now, event.Request, nil)
			}
			return err
		})
	}
}

// applyVetoNotice reports whether the station needs no further copy of notice.
func (s *Service) applyVetoNotice(now clock.Now, from fleet.StationID, notice *vetoNotice) (isDone bool, err error) {
	m := s.live.Refresh(now, notice.id)
	record, err := s.findRecord(now, notice.id)
	if record == nil {
		if err == nil {
			s.Reconciler.FetchRecord(s.CorrectClock(now), notice.id, from)
		}
		return false, err
	}
	index, isMember := record.Spec.FindMember(from)
	if !isMember {
		return true, nil
	}
	if m != nil {
		m.LearnVeto(now, index, decision.Veto{Note: notice.note})
	}
	return s.Records.AmendNoGo(s.CorrectClock(now), notice.id, func(record *decision.Record) (isChanged bool) {
		// Another veto's empty note stays empty, since this text would seem to be its reason.
		if isChanged = record.Note == "" && notice.note != "" && record.Reason != decision.ReasonVetoed; isChanged {
			record.Note = notice.note
		}
		return isChanged
	})
}
