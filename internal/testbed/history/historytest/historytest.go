// Package historytest builds histories for tests, without running any station.
package historytest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// The plan of every decision, and the fleet's layout.
const (
	Rounds           = 50
	Deadline         = 20 * time.Second
	StationsPerTower = 40
)

// Start is Header.Start.
var Start = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// NewHeader describes a simulated fleet on one host, with 20% loss.
func NewHeader(stationCount int) *history.Header {
	header := &history.Header{
		Mode: history.ModeSimulated, Name: "synthetic", Seed: 1, Start: Start, Duration: time.Minute,
		Loss: 0.2, MaxClockError: 400 * time.Millisecond, RefusalTimeout: time.Second, HostCount: 1,
	}
	random := rand.New(rand.NewPCG(1, 1))
	for index := range stationCount {
		const towersPerRow = 7
		tower := index / StationsPerTower
		header.Stations = append(header.Stations, history.Station{
			Name: fmt.Sprintf("s%04d", index), Tower: fmt.Sprintf("t%02d", tower),
			X: float64(tower%towersPerRow) + random.Float64(), Y: float64(tower/towersPerRow) + random.Float64(),
		})
	}
	return header
}

// Decision builds the entries of one decision. Members[0] is the initiator.
type Decision struct {
	Request int
	At      time.Duration
	Members []int
}

// GetID returns the decision's ID.
func (d Decision) GetID() decision.ID {
	random := [decision.IDRandomBytes]byte{byte(d.Request), byte(d.Request >> 8), byte(d.Request >> 16)}
	return decision.NewID(Start.Add(d.At), fleet.StationID(d.Members[0]+1), random)
}

// NewEntry returns an entry about the decision, at the time after since its submission.
func (d Decision) NewEntry(kind history.Kind, station int, after time.Duration) history.Entry {
	return history.Entry{Kind: kind, Time: d.At + after, Station: station, Request: d.Request, Decision: d.GetID()}
}

// NewResult returns the answer to a query.
func (d Decision) NewResult(station int, after time.Duration, status decision.Status, group protocol.Group) history.Entry {
	entry := d.NewEntry(history.KindResult, station, after)
	executeAt := entry.Decision.CreatedAt().Add(Deadline)
	entry.View = history.View{
		Status: status, Group: group, Rounds: Rounds, SplitBound: 1.0 / Rounds,
		ExecuteAt: executeAt, ExecuteNotAfter: executeAt.Add(decision.ExecuteWindow),
	}
	switch status {
	case decision.StatusGo:
		entry.View.Reason = decision.ReasonThresholdReached
	case decision.StatusNoGo:
		entry.View.Reason = decision.ReasonBelowThreshold
	default:
	}
	return entry
}

// NewEvent returns an event.
func (d Decision) NewEvent(event decision.EventType, station int, after time.Duration, status decision.Status, group protocol.Group) history.Entry {
	entry := d.NewResult(station, after, status, group)
	entry.Kind, entry.Event = history.KindEvent, event
	if event == decision.EventExecute {
		entry.EventID = entry.Decision.String() + ".execute"
	}
	return entry
}

// NewOpen returns the opening call, with a YES.
func (d Decision) NewOpen() history.Entry {
	return history.Entry{Kind: history.KindOpen, Time: d.At, Station: d.Members[0], Request: d.Request, Open: &history.Open{
		Members: d.Members, Vote: protocol.VoteYes, Rounds: Rounds, Deadline: Deadline, VoteTime: decision.DefaultVoteTime,
	}}
}

// NewRefused returns an opening call that fails with code after latency.
func (d Decision) NewRefused(code decision.ErrorCode, latency time.Duration) []history.Entry {
	return []history.Entry{d.NewOpen(), {Kind: history.KindOpened, Time: d.At + latency, Station: d.Members[0], Request: d.Request, Error: code}}
}

// NewRun returns a decision in which all vote YES, and the first goCount members decide GO and
// execute. A unanimous GO is released after 10 s, and any other result 1 s before the deadline.
// Those that execute report switched, and learn that all did or have an alarm.
func (d Decision) NewRun(goCount int) []history.Entry {
	entries, confirmations := d.NewRunInParts(goCount)
	return append(entries, confirmations...)
}

// NewRunInParts returns the entries of NewRun up to the execution, and those after it.
func (d Decision) NewRunInParts(goCount int) (entries, confirmations []history.Entry) {
	opened := d.NewResult(d.Members[0], time.Millisecond, decision.StatusPending, "")
	opened.Kind, opened.View.PredictedGo = history.KindOpened, 0.99
	entries = []history.Entry{d.NewOpen(), opened}
	decidedAfter, group := Deadline-time.Second, protocol.GroupUncertain
	switch goCount {
	case 0:
		group = protocol.GroupAllNoGo
	case len(d.Members):
		decidedAfter, group = 10*time.Second, protocol.GroupAllGo
	}
	for index, station := range d.Members {
		entries = append(entries, d.NewEvent(decision.EventProposed, station, 100*time.Millisecond, decision.StatusPending, ""))
		if index > 0 {
			vote, voted := d.NewEntry(history.KindVote, station, 110*time.Millisecond), d.NewEntry(history.KindVoted, station, 120*time.Millisecond)
			vote.Vote, voted.Vote = protocol.VoteYes, protocol.VoteYes
			entries = append(entries, vote, voted)
		}
		if index >= goCount {
			entries = append(entries, d.NewEvent(decision.EventDecided, station, decidedAfter, decision.StatusNoGo, group))
			continue
		}
		entries = append(entries, d.NewEvent(decision.EventDecided, station, decidedAfter, decision.StatusGo, group),
			d.NewEvent(decision.EventExecute, station, Deadline, decision.StatusGo, group))
		report := d.NewEntry(history.KindReport, station, Deadline+50*time.Millisecond)
		report.Result = decision.ResultSwitched
		confirmation := d.NewEvent(decision.EventUnconfirmed, station, Deadline+12*time.Second, decision.StatusGo, group)
		if goCount == len(d.Members) {
			confirmation = d.NewEvent(decision.EventCompleted, station, Deadline+time.Second, decision.StatusGo, group)
		}
		confirmations = append(confirmations, report, confirmation)
	}
	return entries, confirmations
}

// AppendPart appends a complete part that lasts until end.
func AppendPart(sink history.Sink, header *history.Header, entries []history.Entry, end time.Duration) {
	sink.Append(&history.Entry{Kind: history.KindHeader, Header: header})
	for i := range entries {
		sink.Append(&entries[i])
	}
	sink.Append(&history.Entry{Kind: history.KindEnd, Time: end})
}

// AppendStorm appends a valid part with two minutes of load, groups of 5 to 40, and an outage of
// tower t01. Its entries are in order for each decision only, which the checker accepts.
func AppendStorm(sink history.Sink, stationCount, decisionCount int) {
	const outageStart, outageEnd = 50 * time.Second, 80 * time.Second
	header, random := NewHeader(stationCount), rand.New(rand.NewPCG(2, 2))
	header.Duration = 2 * time.Minute
	sink.Append(&history.Entry{Kind: history.KindHeader, Header: header})
	sink.Append(&history.Entry{Kind: history.KindFault, Time: outageStart, Fault: &history.Fault{
		Kind: history.FaultTowerOutage, End: outageEnd, Towers: []string{"t01"},
	}})
	for request := 1; request <= decisionCount; request++ {
		d := Decision{Request: request, At: time.Duration(random.Int64N(int64(header.Duration)))}
		first := random.IntN(stationCount)
		for offset := range 5 + random.IntN(36) {
			d.Members = append(d.Members, (first+offset)%stationCount)
		}
		isDark := d.At+Deadline/2 > outageStart && d.At < outageEnd &&
			slices.ContainsFunc(d.Members, func(station int) bool { return station/StationsPerTower == 1 })
		var entries []history.Entry
		switch draw := random.Float64(); {
		case draw > 0.995:
			entries = d.NewRefused(decision.CodeBusy, 0)
		case isDark && draw < 0.01:
			entries = d.NewRun(1)
		case isDark || draw < 0.003:
			entries = d.NewRun(0)
		default:
			entries = d.NewRun(len(d.Members))
		}
		for i := range entries {
			sink.Append(&entries[i])
		}
	}
	for at := time.Second; at <= header.Duration+Deadline; at += time.Second {
		drops := map[string]uint64{"loss": 1950 + random.Uint64N(100)}
		if at > outageStart && at <= outageEnd {
			drops["outage"] = 400
		}
		sink.Append(&history.Entry{Kind: history.KindTraffic, Time: at, Traffic: &history.Traffic{Datagrams: 10_000, Bytes: 650_000, Drops: drops}})
	}
	sink.Append(&history.Entry{Kind: history.KindEnd, Time: header.Duration + 2*Deadline})
}
