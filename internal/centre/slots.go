package centre

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/overlay/network"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// An opening or a plan takes a slot at each member before it sends anything, and returns each with that member's answer. Each member
// has windows of bytes, and asks for a backoff before its budget runs out. So a slow member or a second centre lowers the rate, and lengthens
// no queue. Cancellations, resolutions and reads need no slot.

const (
	// The windows hold what a member's budget carries in these times. A call can go to another member, and a ping cannot.
	pingWindowTime, callWindowTime = 500 * time.Millisecond, 200 * time.Millisecond
	// A member that has asked for a backoff is no initiator. It still takes pings in the last pingBackoffSlack of that.
	pingBackoffSlack = time.Second
	// A member that has been idle also takes burstTime of that budget at once, and regains it in burstRefillTime.
	burstTime, burstRefillTime = 3 * time.Second, time.Minute
	// maxBurstBytes is about what a member may send without a wait.
	maxBurstBytes = 7400
	// pingBytes is about the length of a ping that shares its packet with others.
	pingBytes = 24
)

// slotTable is safe for concurrent use.
type slotTable struct {
	mutex   sync.Mutex
	members map[fleet.StationID]*memberSlots
}

// window is the bytes of the calls of one kind that a member has yet to answer.
type window struct{ usedBytes, limitBytes int }

// memberSlots has one window for the pings of a member, and one for the calls that it gets as the initiator.
type memberSlots struct {
	pings, calls window
	burst        *rate.Limiter
	// backoffUntil is the latest receivedReply.backoffUntil.
	backoffUntil time.Time
	// silentSince is its last answer to a ping, or the start of the first one that has been outstanding since.
	silentSince time.Time
}

// ensureMember requires mutex.
func (t *slotTable) ensureMember(stations *fleet.Fleet, id fleet.StationID) *memberSlots {
	bytesPerSecond := network.GetUrgentCallRate(stations, stations.FindByID(id))
	burstBytes := min(bytesPerSecond*burstTime.Seconds(), maxBurstBytes)
	refillRate := rate.Limit(burstBytes / burstRefillTime.Seconds())
	m := t.members[id]
	if m == nil {
		if t.members == nil {
			t.members = map[fleet.StationID]*memberSlots{}
		}
		m = &memberSlots{burst: rate.NewLimiter(refillRate, int(burstBytes))}
		t.members[id] = m
	}
	m.pings.limitBytes, m.calls.limitBytes = int(bytesPerSecond*pingWindowTime.Seconds()), int(bytesPerSecond*callWindowTime.Seconds())
	m.burst.SetLimit(refillRate)
	m.burst.SetBurst(int(burstBytes))
	return m
}

func (m *memberSlots) hasRoom(w *window, addedBytes int) bool {
	return w.usedBytes <= w.limitBytes || m.burst.Tokens() >= float64(addedBytes)
}

func (m *memberSlots) takeRoom(w *window, addedBytes int) {
	if w.usedBytes > w.limitBytes {
		m.burst.AllowN(time.Now(), addedBytes)
	}
	w.usedBytes += addedBytes
}

func (m *memberSlots) hasRoomForPing(isUrgent bool) bool {
	// The pings of a silent member wait for no budget, and a request with a dead member is still admitted.
	isSilent := m.pings.usedBytes > 0 && time.Since(m.silentSince) > preferenceTimeout
	return (isUrgent || time.Until(m.backoffUntil) < pingBackoffSlack) && (isSilent || m.hasRoom(&m.pings, pingBytes))
}

func (m *memberSlots) hasRoomForCall(callBytes int, isUrgent bool) bool {
	return (isUrgent || time.Until(m.backoffUntil) <= 0) && m.hasRoom(&m.calls, callBytes)
}

// recordBackoff takes any reply.
func (t *slotTable) recordBackoff(reply receivedReply) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if m := t.members[reply.from]; m != nil && reply.backoffUntil.After(m.backoffUntil) {
		m.backoffUntil = reply.backoffUntil
	}
}

// callSlots is what one opening or plan holds. Its methods have no effect on nil, or when they are repeated.
type callSlots struct {
	table *slotTable
	// pinged has the members that have yet to answer, and initiator is nil after its answer.
	pinged    map[fleet.StationID]*memberSlots
	initiator *memberSlots
	callBytes int
}

// acquireSlots returns members with the first one in front that has room for call, or decision.CodeBusy. An urgent
// request ignores their backoffs.
func (t *slotTable) acquireSlots(stations *fleet.Fleet, members []fleet.StationID, call *feed.Call) (ranked []fleet.StationID, s *callSlots, err error) {
	// The reply holds the spec, and the call is repeated once while the route answers.
	s = &callSlots{table: t, pinged: map[fleet.StationID]*memberSlots{}, callBytes: 2 * (len(call.Encode()) + scheduler.FrameBytes)}
	isUrgent := call.Request.Priority == decision.PriorityUrgent
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, member := range members {
		m := t.ensureMember(stations, member)
		if s.pinged[member] = m; !m.hasRoomForPing(isUrgent) {
			return nil, nil, decision.NewRetryError(decision.CodeBusy, "the link of member %q has no capacity for another call of this centre now", stations.FindByID(member).Name)
		}
		if s.initiator == nil && m.hasRoomForCall(s.callBytes, isUrgent) {
			s.initiator, ranked = m, slices.Concat(members[index:index+1], members[:index], members[index+1:])
		}
	}
	if s.initiator == nil {
		return nil, nil, decision.NewRetryError(decision.CodeBusy, "no member's link has capacity for another call of this centre now")
	}
	s.initiator.takeRoom(&s.initiator.calls, s.callBytes)
	for _, m := range s.pinged {
		if m.pings.usedBytes == 0 {
			m.silentSince = time.Now()
		}
		m.takeRoom(&m.pings, pingBytes)
	}
	return ranked, s, nil
}

// releasePing takes the answer of a member.
func (s *callSlots) releasePing(reply receivedReply) {
	if s == nil {
		return
	}
	s.table.recordBackoff(reply)
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	if m := s.pinged[reply.from]; m != nil {
		m.pings.usedBytes, m.silentSince = m.pings.usedBytes-pingBytes, time.Now()
		delete(s.pinged, reply.from)
	}
}

// releaseCall takes the answer of the initiator.
func (s *callSlots) releaseCall() {
	if s == nil {
		return
	}
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	if s.initiator != nil {
		s.initiator.calls.usedBytes -= s.callBytes
		s.initiator = nil
	}
}

// releaseAll follows the end of the calls.
func (s *callSlots) releaseAll() {
	s.releaseCall()
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	for _, m := range s.pinged {
		m.pings.usedBytes -= pingBytes
	}
	clear(s.pinged)
}
