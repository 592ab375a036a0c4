package scenario

import (
	"cmp"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// BuildHeader returns the history header of a single-host run whose load starts at start. declared is from BuildFleet.
func (w *World) BuildHeader(declared *fleet.Fleet, mode history.Mode, start time.Time, maxClockError time.Duration) *history.Header {
	s := w.Scenario
	header := &history.Header{
		Mode: mode, Name: s.Name, Scenario: s.Text, Seed: s.Seed, Start: start, Duration: s.Duration,
		Loss: s.Network.Loss, MaxClockError: maxClockError, RefusalTimeout: w.computeRefusalTimeout(), HostCount: 1,
		Stations: make([]history.Station, len(w.Stations)), Relays: make([][]int, len(w.Stations)),
	}
	cells := placement.Get(declared)
	for index := range w.Stations {
		station := &w.Stations[index]
		header.Stations[index] = history.Station{Name: station.Name, X: station.Location.X, Y: station.Location.Y, IsCentre: station.IsCentre}
		if !station.IsWired() {
			header.Stations[index].Tower = w.Towers[station.Tower].Name
		}
		if station.HasBackup() {
			header.Stations[index].BackupTower = w.Towers[station.BackupTower].Name
		}
		if cell := cells.FindAreaCell(station.ID); cell != nil {
			header.Relays[index] = append(header.Relays[index], ToIndex(cell.Relay.ID.GetProcess()))
		}
	}
	return header
}

const (
	// minRefusalTimeout is the stated limit of a refusal on cellular and radio links.
	minRefusalTimeout = time.Second
	// refusalHopCount is an exchange with a route: to the initiator's relay, to the other relays, back
	// over both hops, and one repetition.
	refusalHopCount = 5
	// refusalDatagramBytes is the size of each of those datagrams, headers included.
	refusalDatagramBytes = 576
)

// computeRefusalTimeout returns the time for one exchange with a route over the slowest links.
func (w *World) computeRefusalTimeout() time.Duration {
	var linkTime, syncTime time.Duration
	for index := range w.Stations {
		link := &w.Stations[index].Link
		linkTime, syncTime = max(linkTime, link.Delay+link.Jitter+getTransmitTime(refusalDatagramBytes, link.Rate)), max(syncTime, link.SyncTime)
	}
	hopTime := 2 * (linkTime + getTransmitTime(refusalDatagramBytes, w.Scenario.Fleet.TowerRate))
	return max(minRefusalTimeout, refusalHopCount*(hopTime+syncTime))
}

// GetRequestNumber returns the history.Entry.Request of the decision.
func (d *Decision) GetRequestNumber() int { return d.Index + 1 }

// BuildOpenEntry returns the history entry that precedes the opening call. The caller sets Time.
func (w *World) BuildOpenEntry(d *Decision) history.Entry {
	vote, _ := w.GetVote(d, d.Initiator)
	return history.Entry{Kind: history.KindOpen, Station: d.Initiator, Request: d.GetRequestNumber(), Open: &history.Open{
		Members: d.Members, Vote: vote, Dissent: !d.IsAllYes(),
		Rounds: d.Rounds, MaxRisk: d.MaxRisk, Deadline: d.Deadline, RideThrough: d.RideThrough,
		VoteTime: cmp.Or(d.VoteTime, decision.DefaultVoteTime), Timing: d.Timing, Priority: d.Priority, CancelTime: d.CancelTime,
		MaxSkew: d.MaxSkew, MinGo: *cmp.Or(d.MinGo, new(decision.DefaultMinGo)),
	}}
}

// BuildFaultEntry returns the history entry of a fault that is applied on time.
func (w *World) BuildFaultEntry(f *Fault) history.Entry {
	fault := &history.Fault{
		Kind: f.Kind, End: f.GetEnd(), Stations: f.Stations, Disk: f.Disk, Mode: f.Mode, Offset: f.Offset, IsPrimaryOnly: f.IsPrimaryOnly,
		Loss: f.Loss, Delay: f.Delay, Rate: f.Rate, Share: f.Share, OneWay: f.OneWay, PairSeed: f.PairSeed,
	}
	for _, tower := range f.Towers {
		fault.Towers = append(fault.Towers, w.Towers[tower].Name)
	}
	return history.Entry{Kind: history.KindFault, Time: f.At, Fault: fault}
}
