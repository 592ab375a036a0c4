package engine

import (
	"slices"
	"strings"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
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

// startVetoNotice sends the note of the station's veto in record, once that is on disk.
func (e *Engine) startVetoNotice(now clock.Now, record *decision.Record) {
	body := codec.Encode((&vetoNotice{record.Spec.ID, record.Note}).code)
	id, timer := record.Spec.ID, &clock.Timer{}
	peers := slices.DeleteFunc(slices.Clone(record.Spec.Members), func(member fleet.StationID) bool { return member == e.self.ID })
	timer.Fire = func(now clock.Now) {
		if !e.IsSaved(id) {
			e.timers.Set(timer, now.Mono+noticeDelay)
			return
		}
		if len(e.notices) == maxNotices {
			e.RPC().Cancel(e.notices[0])
			e.notices = e.notices[1:]
		}
		if call, err := e.RPC().Start(now, rpc.Call{Kind: rpc.KindVetoNotice, Peers: peers, Body: body, Priority: rpc.PriorityBulk, Timeout: decision.MaxDeadline}); err == nil {
			e.notices = append(e.notices, call)
		}
	}
	e.timers.Set(timer, now.Mono+noticeDelay)
}

func (e *Engine) handleVetoNotice(now clock.Now, event rpc.Event) {
	var notice vetoNotice
	if event.Type == rpc.EventDone {
		e.notices = slices.DeleteFunc(e.notices, func(call rpc.CallID) bool { return call == event.Call })
	} else if event.Type == rpc.EventRequest && codec.DecodePrefix(event.Body, notice.code) == nil {
		notice.note = strings.ToValidUTF8(notice.note, "")
		e.runOrDefer(now, func(now clock.Now) error {
			isDone, err := e.applyVetoNotice(now, event.Peer, &notice)
			if isDone {
				e.RPC().Reply(now, event.Request, nil)
			}
			return err
		})
	}
}

// applyVetoNotice reports whether the station needs no further copy of notice.
func (e *Engine) applyVetoNotice(now clock.Now, from fleet.StationID, notice *vetoNotice) (isDone bool, err error) {
	m := e.refreshLive(now, notice.id)
	record, err := e.findRecord(now, notice.id)
	if record == nil {
		if err == nil {
			e.reconciler.FetchRecord(e.correctClock(now), notice.id, from)
		}
		return false, err
	}
	index, isMember := record.Spec.FindMember(from)
	if !isMember {
		return true, nil
	}
	if m != nil {
		m.learnVeto(now, index, decision.Veto{Note: notice.note})
	}
	return e.records.AmendNoGo(e.correctClock(now), notice.id, func(record *decision.Record) (isChanged bool) {
		// Another veto's empty note stays empty, since this text would seem to be its reason.
		if isChanged = record.Note == "" && notice.note != "" && record.Reason != decision.ReasonVetoed; isChanged {
			record.Note = notice.note
		}
		return isChanged
	})
}
