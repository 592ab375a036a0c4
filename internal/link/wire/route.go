package wire

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// Assignment gives a relay its members. A relay with none is a standby.
type Assignment struct {
	Relay   fleet.StationID
	Members protocol.MemberSet
}

// Route assigns every member of a decision to exactly one relay, in order of failover priority.
type Route []Assignment

// MaxRelays is the length of the longest route: a relay for each member.
const MaxRelays = protocol.MaxMembers

// FindRelay returns the index of relay, or -1.
func (r Route) FindRelay(relay fleet.StationID) int {
	return slices.IndexFunc(r, func(a Assignment) bool { return a.Relay == relay })
}

// FindAssignment returns the index of the relay that is assigned the member with the given index.
func (r Route) FindAssignment(member int) int {
	return slices.IndexFunc(r, func(a Assignment) bool { return a.Members.Has(member) })
}

// write codes the relays, then the index of each member's relay.
func (r Route) write(w *bitWriter, memberCount int) {
	w.writeGolomb(uint64(len(r)-1), 2)
	r.writeRelays(w)
	for member := range memberCount {
		w.writeIndex(r.FindAssignment(member), len(r))
	}
}

// writeRelays codes each relay as a station, or as the anchor of a cell node. A zero announces the wired relay of the
// following ones, which is zero for stations and at the start.
func (r Route) writeRelays(w *bitWriter) {
	var lastProcess fleet.StationID
	for _, assignment := range r {
		process, station := fleet.StationID(0), assignment.Relay
		if station.IsCell() {
			process, station = station.GetProcess(), station.GetAnchor()
		}
		if process != lastProcess {
			writeStation(w, 0)
			writeStation(w, process)
		}
		writeStation(w, station)
		lastProcess = process
	}
}

func readRelay(r *bitReader, lastProcess fleet.StationID) (relay, process fleet.StationID) {
	if relay, process = readStation(r), lastProcess; relay == 0 {
		process = readStation(r)
		relay = readStation(r)
		r.require(relay != 0)
	}
	if process != 0 {
		relay = fleet.NewCellID(process, relay)
	}
	return relay, process
}

func readRoute(r *bitReader, memberCount int) Route {
	route := make(Route, 1+r.readGolomb(2, MaxRelays-1))
	var relay, process fleet.StationID
	for index := range route {
		relay, process = readRelay(r, process)
		r.require(route.FindRelay(relay) < 0)
		route[index].Relay = relay
	}
	for member := range memberCount {
		route[r.readIndex(len(route))].Members |= protocol.OnlyMember(member)
	}
	return route
}

// writeSubset codes a set that is usually empty, every member, or the members of one relay.
func (r Route) writeSubset(w *bitWriter, set protocol.MemberSet, memberCount int) {
	index := slices.IndexFunc(r, func(a Assignment) bool { return a.Members == set })
	w.writeBool(index >= 0)
	if index >= 0 {
		w.writeIndex(index, len(r))
		return
	}
	w.writeBool(set == protocol.AllMembers(memberCount))
	if set != protocol.AllMembers(memberCount) {
		w.writeSized(uint64(set))
	}
}

func (r Route) readSubset(reader *bitReader, memberCount int) protocol.MemberSet {
	all := protocol.AllMembers(memberCount)
	if reader.readBool() {
		return r[reader.readIndex(len(r))].Members
	}
	if reader.readBool() {
		return all
	}
	set := protocol.MemberSet(reader.readSized())
	reader.require(all.Covers(set))
	return set & all
}
