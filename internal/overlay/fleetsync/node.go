// Package fleetsync spreads signed revisions of the fleet file. Two nodes compare serial numbers, and the one that is behind fetches
// patches from the other. A node compares with its dependents after each change, with its sources now and then,
// and with each peer that it hears.
// Only the signature is trusted, so any node may serve any other. Polls and pages are direct, so no relay can withhold or answer them.
//
// A Node is a deterministic state machine that never calls back, and is not safe for concurrent use. It leaves the costly
// verification of an Update to its host.
package fleetsync

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// Config is what a Node starts from.
type Config struct {
	Self     fleet.StationID
	Snapshot *Snapshot
	RPC      *rpc.Endpoint
	Random   *rand.Rand
	// ListHeardPeers returns a new slice of the processes from which a frame has arrived after since.
	ListHeardPeers func(since time.Duration) []fleet.StationID
}

// Output is the work that Advance hands to the host.
type Output struct {
	// Update, unless nil, must be applied, and then passed to SetSnapshot or RefuseUpdate. At most one is outstanding.
	Update *Update
	// Contacts has addresses to try for peers that do not answer.
	Contacts []Contact
	// WakeAt is the monotonic time by which Advance must be called again.
	WakeAt time.Duration
}

// Node is one process's side of the protocol. Call Advance after any other method that takes the time.
type Node struct {
	config   Config
	snapshot *Snapshot
	timers   clock.Timers
	output   Output

	announcements     []rpc.CallID
	announcementTimer clock.Timer

	poll      poll
	pollTimer clock.Timer
	// failedPollCount polls in a row have had no answer from a source, the first of them from silentSince.
	failedPollCount int
	silentSince     time.Duration

	// transfers is in order of their start.
	transfers []*transfer
	// refusals outlasts the transfers of the peers in it.
	refusals map[fleet.StationID]refusalRecord
	// verifying is the Update that the host has, or nil.
	verifying *Update

	downloads map[fleet.StationID]download

	contacts     contactTable
	centreClaims map[fleet.StationID]centreClaim

	start      startState
	startTimer clock.Timer
}

// poll is the comparison with the sources that is in progress, and the rpc.Call.Owner of its call.
type poll struct {
	call              rpc.CallID
	hasSourceAnswered bool
}

// New starts to compare the node's revision with those of its sources and dependents.
func New(now clock.Now, config Config) *Node {
	n := &Node{config: config, snapshot: config.Snapshot, refusals: map[fleet.StationID]refusalRecord{}, downloads: map[fleet.StationID]download{}}
	n.pollTimer.Fire = n.startPoll
	n.contacts.timer.Fire, n.centreClaims = n.scanContacts, map[fleet.StationID]centreClaim{}
	n.resetContacts()
	n.timers.Set(&n.contacts.timer, now.Mono+contactScanInterval)
	n.startTimer.Fire = func(clock.Now) { n.start.hasTimedOut = true }
	n.timers.Set(&n.startTimer, now.Mono+startTimeout)
	n.start = startState{startedAt: now.Mono, answers: map[fleet.StationID]startAnswer{}, isComplete: len(n.listSources()) == 0}
	n.startPoll(now)
	// The previous process may have stopped before its announcements had arrived.
	n.announceRevision(now, n.snapshot)
	return n
}

// SetSnapshot takes the revision that the node now runs with. With the current one, it only permits refused revisions again.
func (n *Node) SetSnapshot(now clock.Now, snapshot *Snapshot) {
	clear(n.refusals)
	previous := n.snapshot
	if snapshot == previous {
		return
	}
	isFetched := n.verifying != nil
	n.snapshot, n.verifying = snapshot, nil
	maps.DeleteFunc(n.downloads, func(_ fleet.StationID, d download) bool { return now.Mono-d.askedAt > maxPageTimeouts*pageTimeout })
	n.restartContacts(now)
	n.restartTransfers()
	n.announceRevision(now, previous)
	// A poll passes a copied file on to the sources, and shows whether the revision has cut this node off.
	if !isFetched || slices.ContainsFunc(append(slices.Clone(n.listSources()), n.config.Self), func(id fleet.StationID) bool {
		before := previous.Fleet.FindByID(id)
		return before == nil || *before != *snapshot.Fleet.FindByID(id)
	}) {
		n.startPoll(now)
	}
}

// Advance runs the timers, and returns the pending work.
func (n *Node) Advance(now clock.Now) Output {
	n.output.WakeAt = n.timers.FireDue(now)
	n.advanceTransfers(now)
	if !n.start.isComplete && len(n.transfers) == 0 && n.canCompleteStart() {
		// The peers that are catching up wait for this state.
		n.start = startState{isComplete: true}
		n.resetContacts()
		n.scanContacts(now)
		n.output.WakeAt = min(n.output.WakeAt, n.timers.GetNext())
	}
	output := n.output
	n.output = Output{}
	return output
}

// HandleEvent takes each event of rpc.KindFleet.
func (n *Node) HandleEvent(now clock.Now, event *rpc.Event) {
	var answer reply
	if event.Type == rpc.EventReply && (event.Status != rpc.StatusOK || codec.DecodePrefix(event.Body, answer.codeFields) != nil) {
		answer = reply{} // The peer takes no part in publishing, and so has nothing newer.
	}
	switch t, isPage := event.Owner.(*transfer); {
	case event.Type == rpc.EventRequest:
		n.serveRequest(now, event)
	case isPage && event.Type == rpc.EventReply:
		n.receivePage(t, &answer)
	case isPage && len(event.Silent) > 0:
		n.handlePageTimeout(now, t)
	case event.Type == rpc.EventReply:
		n.poll.hasSourceAnswered = n.poll.hasSourceAnswered || answer.serial > 0 && slices.Contains(n.listSources(), event.Peer)
		n.compareSerial(event.Peer, answer.serial)
		n.recordStartAnswer(event.Peer, answer.serial, answer.status.state)
		n.recordCentreClaim(event.Peer, answer.serial, answer.status)
		n.recordReply(event, &answer)
	case event.Type == rpc.EventDone && event.Call == n.poll.call:
		n.finishPoll(now)
	case event.Type == rpc.EventDone && event.Owner == &n.contacts && len(event.Silent) > 0:
		delete(n.contacts.calls, event.Silent[0])
	}
}

func (n *Node) listSources() []fleet.StationID {
	return getTopology(n.snapshot.Fleet).sources[n.config.Self]
}

func (n *Node) getStatus() senderStatus {
	status := senderStatus{state: n.getSyncState()}
	if f := n.snapshot.Fleet; f.FindByID(n.config.Self).IsCentre {
		status.revision = f.GetRevision()
	}
	return status
}

// startCall returns zero if the endpoint is full.
func (n *Node) startCall(now clock.Now, asked request, call rpc.Call) rpc.CallID {
	asked.serial, asked.status = n.snapshot.Fleet.GetSerial(), n.getStatus()
	call.Kind, call.Body = rpc.KindFleet, codec.Encode(asked.codeFields)
	call.RetryInterval = max(call.RetryInterval, retryInterval)
	id, _ := n.config.RPC.Start(now, call)
	return id
}

// announceRevision also tells the dependents in previous, which may not know the nodes that the new revision makes their sources.
func (n *Node) announceRevision(now clock.Now, previous *Snapshot) {
	for _, call := range n.announcements {
		n.config.RPC.Cancel(call)
	}
	n.announcements = nil
	self, before, after, isNotified := n.config.Self, getTopology(previous.Fleet), getTopology(n.snapshot.Fleet), map[fleet.StationID]bool{n.config.Self: true}
	announce := func(now clock.Now, announcement request, peers []fleet.StationID, timeout time.Duration, isDirect bool) {
		for _, peer := range peers {
			if !isNotified[peer] && n.snapshot.Fleet.FindByID(peer) != nil {
				isNotified[peer] = true
				n.announcements = append(n.announcements, n.startCall(now, announcement, rpc.Call{
					Peers: []fleet.StationID{peer}, Priority: rpc.PriorityBulk, Timeout: timeout, IsDirect: isDirect,
				}))
			}
		}
	}
	var first request
	if update := n.snapshot.findUpdate(previous.digest); len(update) <= smallUpdateBytes {
		first = request{base: previous.digest, update: update}
	}
	// A wired relay tells its members through its cell nodes, whose keepalives follow each member's NAT.
	announce(now, first, after.dependents[self], announcementTimeout, !n.snapshot.Fleet.FindByID(self).RelayOnly)
	announce(now, first, before.dependents[self], announcementTimeout, true)
	if n.snapshot.Fleet.FindByID(self).IsCentre {
		announce(now, first, listDependentsOfRemovedKeys(previous.Fleet, n.snapshot.Fleet), announcementTimeout, true)
	}
	if later := slices.Concat(after.secondaryDependents[self], before.secondaryDependents[self]); len(later) > 0 {
		n.announcementTimer.Fire = func(now clock.Now) {
			announce(now, request{}, slices.DeleteFunc(later, n.isServed), secondaryTimeout, true)
		}
		n.timers.Expedite(&n.announcementTimer, now.Mono+secondaryDelay)
	}
}

// startPoll asks the sources. After a poll with no answer it also asks a centre and any other node, and tries former addresses.
// A node of a witness that the first poll has left catching up also asks the other witnesses.
func (n *Node) startPoll(now clock.Now) {
	peers := slices.Clone(n.listSources())
	if f := n.snapshot.Fleet; n.failedPollCount > 0 {
		if centres := f.ListCentres(); len(centres) > 0 {
			peers = append(peers, centres[n.config.Random.IntN(len(centres))].ID)
		}
		peers = append(peers, f.Stations()[n.config.Random.IntN(len(f.Stations()))].ID)
		peers = slices.DeleteFunc(peers, func(peer fleet.StationID) bool { return peer == n.config.Self })
		for _, peer := range peers {
			if former := n.snapshot.listFormerAddresses(peer); len(former) > 0 {
				addresses := slices.Insert(former, 0, f.FindByID(peer).Address)
				n.output.Contacts = append(n.output.Contacts, Contact{peer, addresses[n.failedPollCount%len(addresses)]})
			}
		}
	} else {
		n.silentSince = now.Mono
	}
	if n.start.hasPolled {
		for _, nodes := range n.listWitnesses() {
			if !slices.Contains(nodes, n.config.Self) {
				peers = append(peers, nodes[n.config.Random.IntN(len(nodes))])
			}
		}
	}
	n.config.RPC.Cancel(n.poll.call)
	call := rpc.Call{Peers: peers, Priority: n.getComparisonPriority(), Timeout: pollTimeout, IsDirect: true}
	n.poll = poll{call: n.startCall(now, request{}, call), hasSourceAnswered: len(peers) == 0}
	n.timers.Set(&n.pollTimer, now.Mono+2*pollTimeout) // It applies if the call has not started.
}

func (n *Node) finishPoll(now clock.Now) {
	delay := pollInterval
	if n.failedPollCount++; n.poll.hasSourceAnswered {
		n.failedPollCount = 0
	} else {
		delay = min(delay, (now.Mono-n.silentSince)/backoffDivisor)
	}
	if s := &n.start; !s.isComplete {
		if s.hasPolled = true; !n.canCompleteStart() {
			delay = min(delay, max((now.Mono-s.startedAt)/backoffDivisor, minStartPollInterval))
		}
	}
	// The jitter spreads the polls of nodes that started together.
	n.timers.Set(&n.pollTimer, now.Mono+clock.Scale(delay, 1-n.config.Random.Float64()/4))
}
