package fleetsync

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// Update is a revision that a peer has sent. Nothing in it has been checked.
type Update struct {
	Peer fleet.StationID
	// Equal values of Base and Content give equal results of Apply.
	Base    *Snapshot
	Content string
	// err is set if the transfer has shown a defect.
	err error
}

// Apply verifies the update, and returns the successor of Base or a *Refusal. It may run on any goroutine.
func (u *Update) Apply() (*Snapshot, error) {
	if u.err != nil {
		return nil, u.err
	}
	return u.Base.acceptUpdate([]byte(u.Content))
}

// transfer fetches an update from a peer that has named a higher serial number. It is the rpc.Call.Owner of its calls.
type transfer struct {
	peer   fleet.StationID
	serial fleet.Serial
	// update is zero before the first page.
	update  updateID
	content []byte
	err     error
	// call is the outstanding request, or zero.
	call         rpc.CallID
	timeoutCount int
	// hasTimedOut stays set after a timeout, which a queue of bulk requests may have caused.
	hasTimedOut bool
}

func (t *transfer) isComplete() bool {
	return t.err != nil || t.update.length > 0 && len(t.content) == t.update.length
}

// refusalRecord counts the refused updates of a peer. The last of them is not fetched again beyond its first page.
type refusalRecord struct {
	count  int
	update updateID
	// retryAt is the earliest time of the next fetch, so that a peer cannot keep the node verifying.
	retryAt time.Duration
}

func (n *Node) findTransfer(peer fleet.StationID) *transfer {
	if index := slices.IndexFunc(n.transfers, func(t *transfer) bool { return t.peer == peer }); index >= 0 {
		return n.transfers[index]
	}
	return nil
}

func (n *Node) removeTransfer(t *transfer) {
	n.transfers = slices.DeleteFunc(n.transfers, func(other *transfer) bool { return other == t })
}

// compareSerial takes in that peer claims to have serial.
func (n *Node) compareSerial(peer fleet.StationID, serial fleet.Serial) {
	n.contacts.hasRevision[peer] = serial >= n.snapshot.Fleet.GetSerial()
	if t := n.findTransfer(peer); t != nil {
		t.serial = serial
	} else if serial > n.snapshot.Fleet.GetSerial() && (len(n.transfers) < maxTransfers || slices.Contains(n.listSources(), peer)) {
		n.transfers = append(n.transfers, &transfer{peer: peer, serial: serial})
	}
}

// Fetch asks peer for a newer revision.
func (n *Node) Fetch(peer fleet.StationID) { n.compareSerial(peer, n.snapshot.Fleet.GetSerial()+1) }

// IsFetching is false once every transfer has been applied, refused or given up.
func (n *Node) IsFetching() bool { return len(n.transfers) > 0 }

// restartTransfers follows a change of the base.
func (n *Node) restartTransfers() {
	previous := n.transfers
	n.transfers = nil
	for _, t := range previous {
		if n.config.RPC.Cancel(t.call); n.snapshot.Fleet.FindByID(t.peer) != nil {
			n.compareSerial(t.peer, t.serial)
			// The source of the revision needs no comparison, unless its state may complete the start.
			if n.start.isComplete && t.serial == n.snapshot.Fleet.GetSerial() && slices.Contains(n.listSources(), t.peer) {
				n.setCompared(t.peer, true)
			}
		}
	}
}

func (n *Node) getPageBytes(peer fleet.StationID) int {
	for _, id := range [...]fleet.StationID{n.config.Self, peer} {
		if station := n.snapshot.Fleet.FindByID(id); station == nil || station.CanBeMember() || station.Tower.Name != "" {
			return stationPageBytes
		}
	}
	return wiredPageBytes
}

// advanceTransfers fetches the first page of every transfer, and further pages of one at a time: that of the peer with the fewest
// failures, and then with the fewest bytes left. So a peer that sends a false or slow update delays a true one only once.
func (n *Node) advanceTransfers(now clock.Now) {
	if n.verifying != nil || len(n.transfers) == 0 {
		return
	}
	var next *transfer
	countFailures := func(t *transfer) int { return t.timeoutCount + n.refusals[t.peer].count }
	for _, t := range n.transfers {
		switch {
		case t.isComplete():
			n.verifying = &Update{Peer: t.peer, Base: n.snapshot, Content: string(t.content), err: t.err}
			n.output.Update = n.verifying
			return
		case now.Mono < n.refusals[t.peer].retryAt:
			n.output.WakeAt = min(n.output.WakeAt, n.refusals[t.peer].retryAt)
		case t.update.length == 0:
			n.requestPage(now, t)
		case next == nil || cmp.Or(countFailures(t)-countFailures(next), t.update.length-len(t.content)-(next.update.length-len(next.content))) < 0:
			next = t
		}
	}
	if next != nil {
		n.requestPage(now, next)
	}
}

func (n *Node) requestPage(now clock.Now, t *transfer) {
	if t.call != 0 {
		return
	}
	asked := request{pageBytes: n.getPageBytes(t.peer), offset: len(t.content), base: n.snapshot.digest}
	priority := rpc.PriorityNormal
	if asked.offset > 0 && !t.hasTimedOut && n.start.isComplete {
		priority = rpc.PriorityBulk
	}
	t.call = n.startCall(now, asked, rpc.Call{
		Peers: []fleet.StationID{t.peer}, Priority: priority, Timeout: pageTimeout, IsDirect: true, RetryInterval: pageRetryInterval, Owner: t,
		ReplyBytes: min(cmp.Or(t.update.length-asked.offset, smallUpdateBytes), asked.pageBytes),
	})
}

func (n *Node) receivePage(t *transfer, answer *reply) {
	t.call, t.timeoutCount, t.serial = 0, 0, answer.serial
	// A short page ends the update, so that a peer cannot draw a transfer out.
	isShort := len(answer.page) < min(stationPageBytes, answer.update.length-len(t.content))
	switch isFirst := t.update.length == 0; {
	case answer.update.length == 0, answer.update == n.refusals[t.peer].update && answer.update.length > len(answer.page):
		n.removeTransfer(t)
	case !isFirst && answer.update != t.update:
		// The peer has restarted with a newer revision.
		n.refusals[t.peer] = refusalRecord{count: n.refusals[t.peer].count + 1}
		t.update, t.content = updateID{}, nil
	case answer.update.length > maxUpdateBytes:
		t.update, t.err = answer.update, &Refusal{ReasonOversized, fmt.Errorf("it has %d bytes, above the limit of %d", answer.update.length, maxUpdateBytes)}
	case isShort || len(t.content)+len(answer.page) > answer.update.length:
		t.update, t.err = answer.update, &Refusal{ReasonMalformed, fmt.Errorf("it ends after %d of %d bytes", len(t.content)+len(answer.page), answer.update.length)}
	default:
		t.update, t.content = answer.update, append(t.content, answer.page...)
	}
}

func (n *Node) handlePageTimeout(now clock.Now, t *transfer) {
	if t.call, t.timeoutCount, t.hasTimedOut = 0, t.timeoutCount+1, true; t.timeoutCount == maxPageTimeouts {
		n.removeTransfer(t)
		// The node may be dark, and knows that it is behind.
		n.start.isConfirmed = false
		clear(n.start.answers)
		n.resetContacts()
	}
	n.startPoll(now) // Another source may have the revision too.
}

// GetProgress describes the transfer that has got furthest. Both results are zero without one.
func (n *Node) GetProgress() (receivedBytes, totalBytes int) {
	for _, t := range n.transfers {
		if len(t.content) > receivedBytes {
			receivedBytes, totalBytes = len(t.content), t.update.length
		}
	}
	return receivedBytes, totalBytes
}

// RefuseUpdate takes an Output.Update that has failed to verify or to apply.
func (n *Node) RefuseUpdate(now clock.Now, update *Update) {
	if update != n.verifying {
		return
	}
	t := n.findTransfer(update.Peer)
	count := n.refusals[t.peer].count + 1
	n.verifying, n.refusals[t.peer] = nil, refusalRecord{count, t.update, now.Mono + min(time.Duration(count)*refusalDelay, maxRefusalDelay)}
	n.removeTransfer(t)
}
