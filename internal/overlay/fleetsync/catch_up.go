package fleetsync

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// A process that starts may have missed any number of revisions, and so may its neighbours. It has caught up once it has compared
// with a node that has caught up. After a start of the whole fleet there is none, so these catch up without one:
//
//   - a centre that has compared with all other centres, since revisions are published there;
//   - a node of a witness that has compared with a majority of the witnesses, its own included, or with all that are no centre;
//   - a node whose sources all take no part in publishing;
//   - a node whose revision an operator has confirmed.

// startState is the progress of the first comparison.
type startState struct {
	startedAt time.Duration
	// answers has the last answer of each peer. It is empty once isComplete is set.
	answers map[fleet.StationID]startAnswer
	// isConfirmed means that a node that has caught up, or an operator, has named no revision that is not in transfer or applied.
	isConfirmed bool
	// hasTimedOut means that startTimeout has passed, and hasPolled that the first poll has ended.
	hasTimedOut, hasPolled bool
	isComplete             bool
}

// startAnswer is what a peer has told a node that is catching up.
type startAnswer uint8

const (
	answerSerial startAnswer = iota + 1
	answerUnsupported
)

// HasCaughtUp is false from the start until the node has evidence that it has missed no revision, and every newer revision that
// a peer has named has been applied or given up. Until then the node may trust a removed key. It then stays true.
func (n *Node) HasCaughtUp() bool { return n.start.isComplete }

// ConfirmRevision takes an operator's word that the node's revision is the newest.
func (n *Node) ConfirmRevision() { n.start.isConfirmed = true }

func (n *Node) getSyncState() syncState {
	switch {
	case len(n.transfers) > 0:
		return stateBehind
	case n.start.isComplete:
		return stateCaughtUp
	default:
		return stateStarting
	}
}

// getComparisonPriority puts the few messages that readiness waits for ahead of the recovery that follows a start.
func (n *Node) getComparisonPriority() rpc.Priority {
	if n.start.isComplete {
		return rpc.PriorityNormal
	}
	return rpc.PriorityUrgent
}

// recordStartAnswer takes the serial number and the state of peer. serial is zero if peer takes no part in publishing.
func (n *Node) recordStartAnswer(peer fleet.StationID, serial fleet.Serial, state syncState) {
	switch s := &n.start; {
	case s.isComplete:
	case serial == 0:
		s.answers[peer] = answerUnsupported
	case state == stateBehind:
		delete(s.answers, peer)
	default:
		s.answers[peer], s.isConfirmed = answerSerial, s.isConfirmed || state != stateStarting
	}
}

// canCompleteStart requires that no transfer is in progress.
func (n *Node) canCompleteStart() bool {
	s, f, self := &n.start, n.snapshot.Fleet, n.config.Self
	hasAnswered := func(peer fleet.StationID) bool { return peer == self || s.answers[peer] != 0 }
	switch {
	case !s.hasPolled && (!s.hasTimedOut || !slices.ContainsFunc(n.listSources(), hasAnswered)):
		return false
	case s.isConfirmed || len(s.answers) == 0:
		return s.isConfirmed
	case !slices.ContainsFunc(n.listSources(), func(source fleet.StationID) bool { return s.answers[source] != answerUnsupported }):
		return true
	case f.FindByID(self).IsCentre && !slices.ContainsFunc(f.ListCentres(), func(centre *fleet.Station) bool { return !hasAnswered(centre.ID) }):
		return true
	}
	witnesses, answeredCount, silentCentreCount := n.listWitnesses(), 0, 0
	for _, nodes := range witnesses {
		if slices.ContainsFunc(nodes, hasAnswered) {
			answeredCount++
		} else if f.FindByID(nodes[0]).IsCentre {
			silentCentreCount++
		}
	}
	// In a small fleet the centres are half of the witnesses. A single witness never confirms itself.
	otherCount := len(witnesses) - len(f.ListCentres())
	return 2*answeredCount > len(witnesses) || otherCount > 1 && answeredCount+silentCentreCount == len(witnesses)
}

// listWitnesses returns the nodes of each witness, or nil if this node belongs to none.
func (n *Node) listWitnesses() [][]fleet.StationID {
	if t := getTopology(n.snapshot.Fleet); t.isInWitness[n.config.Self] {
		return t.witnesses
	}
	return nil
}

// chooseWitnesses returns groups of nodes that fail independently: each centre and wired relay, and then towers up to minWitnessCount,
// and until the centres are a minority.
// A station with no tower is a group of its own, and so is each one of a fleet that would otherwise have a single group.
func chooseWitnesses(f *fleet.Fleet) (witnesses [][]fleet.StationID) {
	stations := f.Stations()
	isSingleTower := !slices.ContainsFunc(stations, func(s fleet.Station) bool { return !s.CanBeMember() || s.Tower.Name != stations[0].Tower.Name })
	for index := range stations {
		if !stations[index].CanBeMember() {
			witnesses = append(witnesses, []fleet.StationID{stations[index].ID})
		}
	}
	indexByTower := map[string]int{}
	for index := range stations {
		station := &stations[index]
		switch witness, found := indexByTower[station.Tower.Name]; {
		case !station.CanBeMember():
		case found:
			witnesses[witness] = append(witnesses[witness], station.ID)
		case len(witnesses) < max(minWitnessCount, 2*len(f.ListCentres())+1):
			if station.Tower.Name != "" && !isSingleTower {
				indexByTower[station.Tower.Name] = len(witnesses)
			}
			witnesses = append(witnesses, []fleet.StationID{station.ID})
		}
	}
	return witnesses
}
