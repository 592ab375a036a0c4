// Package fleetsync spreads signed revisions of the fleet file. Two nodes compare serial numbers, and the one that is behind fetches
// patches from the other. A node compares with its dependents after each change, and with its sources now and then.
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

	start      startState
	startTimer clock.Timer
}

// poll is the comparison with the sources that is in progress, and the rpc.Call.Owner of its call.
type poll struct {
	call              rpc.CallID
	hasSourceAnswered bool
}

// startState is the progress of the first comparison.
type startState struct {
	hasAnswer, hasStoppedWaiting, isComplete bool
}

// New starts to compare the node's revision with those of its sources and dependents.
func New(now clock.Now, config Config) *Node {
	n := &Node{config: config, snapshot: config.Snapshot, refusals: map[fleet.StationID]refusalRecord{}, downloads: map[fleet.StationID]download{}}
	n.pollTimer.Fire = n.startPoll
	n.startTimer.Fire = func(clock.Now) { n.start.hasStoppedWaiting = true }
	n.timers.Set(&n.startTimer, now.Mono+startTimeout)
	n.start.isComplete = len(n.listSources()) == 0
	n.startPoll(now)
	// The previous process may have stopped before its announcements had arrived.
	n.announceRevision(now, n.snapshot)
	return n
}

// HasCaughtUp is false from the start until another node has answered, and every newer revision that the sources have named
// has been applied or given up. Until then the node may trust a removed key. It then stays true.
func (n *Node) HasCaughtUp() bool { return n.start.isComplete }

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
	s := &n.start
	s.isComplete = s.isComplete || s.hasAnswer && s.hasStoppedWaiting && len(n.transfers) == 0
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
		n.start.hasAnswer = true
		n.poll.hasSourceAnswered = n.poll.hasSourceAnswered || answer.serial > 0 && slices.Contains(n.listSources(), event.Peer)
		n.compareSerial(event.Peer, answer.serial)
	case event.Type == rpc.EventDone && event.Call == n.poll.call:
		n.finishPoll(now)
	}
}

func (n *Node) listSources() []fleet.StationID {
	return getTopology(n.snapshot.Fleet).sources[n.config.Self]
}

// startCall returns zero if the endpoint is full.
func (n *Node) startCall(now clock.Now, asked request, call rpc.Call) rpc.CallID {
	asked.serial = n.snapshot.Fleet.GetSerial()
	call.Kind, call.Priority, call.Body = rpc.KindFleet, rpc.PriorityBulk, codec.Encode(asked.codeFields)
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
				n.announcements = append(n.announcements, n.startCall(now, announcement, rpc.Call{Peers: []fleet.StationID{peer}, Timeout: timeout, IsDirect: isDirect}))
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
		n.announcementTimer.Fire = func(now clock.Now) { announce(now, request{}, later, secondaryTimeout, true) }
		n.timers.Expedite(&n.announcementTimer, now.Mono+secondaryDelay)
	}
}

// startPoll asks the sources. After a poll with no answer it also asks a centre and any other node, and tries former addresses.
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
	n.config.RPC.Cancel(n.poll.call)
	n.poll = poll{call: n.startCall(now, request{}, rpc.Call{Peers: peers, Timeout: pollTimeout, IsDirect: true}), hasSourceAnswered: len(peers) == 0}
	n.timers.Set(&n.pollTimer, now.Mono+2*pollTimeout) // It applies if the call has not started.
}

func (n *Node) finishPoll(now clock.Now) {
	delay := pollInterval
	if n.failedPollCount++; n.poll.hasSourceAnswered {
		n.failedPollCount = 0
	} else {
		delay = min(delay, (now.Mono-n.silentSince)/backoffDivisor)
	}
	n.start.hasStoppedWaiting = true
	// The jitter spreads the polls of nodes that started together.
	n.timers.Set(&n.pollTimer, now.Mono+clock.Scale(delay, 1-n.config.Random.Float64()/4))
}
