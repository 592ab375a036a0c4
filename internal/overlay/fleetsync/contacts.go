package fleetsync

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
)

// The topology follows from the fleet file, whereas decisions fail over to any path that works. So a node also compares, once for each
// revision, with every process that it hears. Two nodes that can take part in one decision are connected by such pairs.

// contactTable is the comparisons at the node's present revision. It is the rpc.Call.Owner of its calls.
type contactTable struct {
	// calls has the outstanding request to each peer, or zero if the peer knows this node's serial number.
	calls map[fleet.StationID]rpc.CallID
	// heardAfter is when a station took its revision. It does not spend its link on the peers that have been idle since.
	heardAfter time.Duration
	// reported has, at a centre, the revision in each station's last report.
	reported map[fleet.StationID]fleet.Revision
	// hasRevision has the peers that have last named at least this node's serial number.
	hasRevision map[fleet.StationID]bool
	// isFirstScanDue leaves the first request between two stations to the lower ID, since both usually take a revision at the same time.
	isFirstScanDue bool
	timer          clock.Timer
}

// resetContacts makes every peer due for a comparison at the next scan.
func (n *Node) resetContacts() {
	for _, call := range n.contacts.calls {
		n.config.RPC.Cancel(call)
	}
	n.contacts.calls, n.contacts.reported = map[fleet.StationID]rpc.CallID{}, map[fleet.StationID]fleet.Revision{}
	n.contacts.hasRevision = map[fleet.StationID]bool{}
}

// restartContacts follows a new revision. The first scan leaves time for the announcements, and at a centre also for the reports.
func (n *Node) restartContacts(now clock.Now) {
	n.resetContacts()
	f, delay := n.snapshot.Fleet, contactScanInterval
	switch self := f.FindByID(n.config.Self); {
	case self.IsCentre:
		delay *= 2
	case self.CanBeMember() && n.start.isComplete:
		n.contacts.heardAfter, n.contacts.isFirstScanDue = now.Mono, true
		for _, centre := range f.ListCentres() {
			n.setCompared(centre.ID, true) // The station's next report has the revision.
		}
	}
	n.timers.Set(&n.contacts.timer, now.Mono+delay)
}

// ObserveReport takes the revision in a station's report to this centre. It saves a comparison, or calls for one.
func (n *Node) ObserveReport(station fleet.StationID, revision fleet.Revision) {
	if f := n.snapshot.Fleet; n.start.isComplete && n.contacts.reported[station] != revision && f.FindByID(station) != nil {
		n.contacts.reported[station] = revision
		n.setCompared(station, revision == f.GetRevision())
	}
}

// setCompared records whether peer knows this node's serial number.
func (n *Node) setCompared(peer fleet.StationID, isCompared bool) {
	if call := n.contacts.calls[peer]; isCompared {
		n.config.RPC.Cancel(call)
		n.contacts.calls[peer] = 0
	} else if call == 0 {
		delete(n.contacts.calls, peer)
	}
}

func (n *Node) isCompared(peer fleet.StationID) bool {
	call, found := n.contacts.calls[peer]
	return found && call == 0
}

// isServed reports whether peer needs no secondary announcement. A centre hears the members of a field relay directly,
// so once both have the revision, that relay cannot withhold it.
func (n *Node) isServed(peer fleet.StationID) bool {
	f, hasRevision := n.snapshot.Fleet, n.contacts.hasRevision
	cell := placement.Get(f).FindAreaCell(peer)
	return n.isCompared(peer) || cell != nil && !cell.IsWired() && hasRevision[cell.Relay.ID] &&
		slices.ContainsFunc(f.ListCentres(), func(centre *fleet.Station) bool { return hasRevision[centre.ID] })
}

// recordReply takes the answer to a poll, an announcement or a contact's request.
func (n *Node) recordReply(event *rpc.Event, answer *reply) {
	switch state := answer.status.state; {
	case state == stateBehind && !n.start.isComplete:
		// The peer's next answer may complete the start.
		n.config.RPC.Cancel(n.contacts.calls[event.Peer])
		delete(n.contacts.calls, event.Peer)
	case event.Owner == &n.contacts:
		n.setCompared(event.Peer, true)
	case state == stateStarting:
		// The request may date from before this node had caught up.
	case event.Call != n.poll.call || answer.serial >= n.snapshot.Fleet.GetSerial():
		// Only a poll can have begun before the present revision.
		n.setCompared(event.Peer, true)
	}
}

func (n *Node) scanContacts(now clock.Now) {
	isRevisionRecent := n.contacts.heardAfter > 0 && now.Mono < n.contacts.heardAfter+wiredContactDelay
	peers := slices.DeleteFunc(n.config.ListHeardPeers(max(now.Mono-contactLifetime, n.contacts.heardAfter)), func(peer fleet.StationID) bool {
		_, found := n.contacts.calls[peer]
		station := n.snapshot.Fleet.FindByID(peer)
		return found || station == nil || isRevisionRecent && station.RelayOnly || n.contacts.isFirstScanDue && station.CanBeMember() && peer < n.config.Self
	})
	n.contacts.isFirstScanDue = false
	slices.Sort(peers)
	for _, peer := range peers[:min(len(peers), maxContactsPerScan)] {
		call := rpc.Call{Peers: []fleet.StationID{peer}, Priority: n.getComparisonPriority(), Timeout: contactTimeout, IsDirect: true, Owner: &n.contacts}
		if id := n.startCall(now, request{}, call); id != 0 {
			n.contacts.calls[peer] = id
		}
	}
	n.timers.Set(&n.contacts.timer, now.Mono+contactScanInterval)
}

// centreClaim is what another centre has last said of its fleet file.
type centreClaim struct {
	serial fleet.Serial
	// revision is zero from a release that does not send it.
	revision fleet.Revision
}

// GetCentreRevision returns the revision that another centre has last named to this process. It is false if that is unknown.
func (n *Node) GetCentreRevision(centre fleet.StationID) (revision fleet.Revision, isKnown bool) {
	claim := n.centreClaims[centre]
	if own := n.snapshot.Fleet; claim.revision == 0 && claim.serial == own.GetSerial() {
		return own.GetRevision(), true
	}
	return claim.revision, claim.revision != 0
}

func (n *Node) recordCentreClaim(peer fleet.StationID, serial fleet.Serial, status senderStatus) {
	if station := n.snapshot.Fleet.FindByID(peer); station != nil && station.IsCentre {
		n.centreClaims[peer] = centreClaim{serial, status.revision}
	}
}
