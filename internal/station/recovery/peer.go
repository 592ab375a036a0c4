package recovery

import (
	"container/list"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// peer holds the unanswered requests to one station. At most one message to it is outstanding.
type peer struct {
	station fleet.StationID
	// requests holds decision.IDs. A sent request moves to the back, so none starves the others.
	requests list.List
	elements map[decision.ID]*list.Element
	timer    clock.Timer
	// unansweredCount messages have been sent since silentSince.
	unansweredCount int
	silentSince     time.Duration
}

func (p *peer) isResponsive() bool { return p.unansweredCount <= probeAfterCount }

// ResetBackoff retries a silent peer soon. The engine may call it for any authenticated datagram.
func (r *Reconciler) ResetBackoff(now clock.Now, station fleet.StationID) {
	if p := r.peers[station]; p != nil && !p.isResponsive() {
		// The next message is still a probe, because the path may work in one direction only.
		p.unansweredCount, p.silentSince = probeAfterCount, now.Mono
		r.timers.Expedite(&p.timer, now.Mono+minRetryDelay/2+r.drawJitter(minRetryDelay))
	}
}

func (r *Reconciler) queueRequest(now clock.Now, station fleet.StationID, id decision.ID) {
	p := r.peers[station]
	if p == nil {
		p = &peer{station: station, elements: map[decision.ID]*list.Element{}}
		p.timer.Fire = func(now clock.Now) { r.sendRequests(now, p) }
		r.peers[station] = p
		r.timers.Set(&p.timer, now.Mono+r.drawJitter(batchingDelay))
	}
	if p.elements[id] == nil {
		p.elements[id] = p.requests.PushBack(id)
	}
}

func (r *Reconciler) cancelRequest(station fleet.StationID, id decision.ID) {
	if p := r.peers[station]; p != nil && p.elements[id] != nil {
		p.requests.Remove(p.elements[id])
		delete(p.elements, id)
	}
}

// continueRequests follows an answer with the next message.
func (r *Reconciler) continueRequests(now clock.Now, station fleet.StationID) {
	if p := r.peers[station]; p != nil {
		p.unansweredCount = 0
		r.timers.Expedite(&p.timer, now.Mono+r.drawJitter(batchingDelay))
	}
}

func (r *Reconciler) sendRequests(now clock.Now, p *peer) {
	if delay := r.host.GetRequestDelay(); delay > 0 && p.requests.Len() > 0 {
		// The jitter grows with the number of competing peers, so that few of them wake without budget.
		r.timers.Set(&p.timer, now.Mono+delay+r.drawJitter(batchingDelay+time.Duration(len(r.peers))*5*time.Millisecond))
		return
	}
	out, cost := []byte{byte(messageRequests)}, 1
	for range p.requests.Len() {
		element := p.requests.Front()
		id := element.Value.(decision.ID)
		request, isNeeded := r.buildRequest(now, p.station, id)
		if !isNeeded {
			r.cancelRequest(p.station, id)
			continue
		}
		encoded := appendItem(nil, &request)
		requestCost := len(encoded)
		if l := r.lookups[id]; request.needsSpec && (l == nil || !l.isWidened) {
			requestCost += specAnswerBytes
		}
		if len(out) > 1 && cost+requestCost > batchBytes {
			break
		}
		out, cost = append(out, encoded...), cost+requestCost
		p.requests.MoveToBack(element)
		if p.unansweredCount >= probeAfterCount {
			break
		}
	}
	if len(out) == 1 {
		delete(r.peers, p.station)
		return
	}
	r.host.SendRequests(p.station, out, cost-len(out))
	if p.unansweredCount == 0 {
		p.silentSince = now.Mono
	}
	p.unansweredCount++
	r.timers.Set(&p.timer, now.Mono+r.drawRetryDelay(now.Mono-p.silentSince, maxProbeDelay))
}
