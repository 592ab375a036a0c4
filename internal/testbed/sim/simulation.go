package sim

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/linkmodel"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

const (
	pollInterval = 100 * time.Millisecond
	// readyTimeout starts the load on a fleet that never becomes ready, as under total loss.
	readyTimeout = 30 * time.Second
)

// Simulation is one run. It is not safe for concurrent use.
type Simulation struct {
	config   Config
	world    *scenario.World
	fleet    *fleet.Fleet
	network  *linkmodel.Network
	stations []*station
	shards   []*shard
	scheduler

	isStarted                 bool
	loadStart, refusalTimeout time.Duration
	// isRefused is indexed like World.Decisions. Only a decision's initiator writes its element.
	isRefused []bool
	// faults holds the process faults; station events refer to them by index.
	faults []scenario.Fault
	// unrecordedFaults holds each fault until it starts.
	unrecordedFaults clock.Queue[scenario.Fault]
	// isFinishing means that the last deadline has passed, and that process faults have been lifted.
	isFinishing   bool
	lastTrafficAt time.Duration
	statistics    Statistics
	publishing    publishing
}

// New prepares a run. The stations start at the first call of Start, RunUntil or Run.
func New(config Config) (*Simulation, error) {
	if config.Settings == (engine.Settings{}) {
		config.Settings = engine.DefaultSettings()
	}
	if config.Workers <= 0 {
		config.Workers = runtime.GOMAXPROCS(0)
	}
	if config.Sink == nil {
		config.Sink = history.Tee{}
	}
	declared, err := config.World.BuildFleet(GetAddress)
	if err != nil {
		return nil, fmt.Errorf("build fleet: %w", err)
	}
	s := &Simulation{config: config, world: config.World, fleet: declared, network: linkmodel.New(config.World)}
	s.lookahead = s.network.GetLookahead()
	for _, model := range s.network.Shards() {
		s.shards = append(s.shards, &shard{sim: s, model: model})
	}
	s.shardsByLoad = slices.Clone(s.shards)
	for index := range s.world.Stations {
		owner := s.shards[s.network.GetShardIndex(index)]
		st := newStation(s, owner, index)
		s.stations, owner.stations = append(s.stations, st), append(owner.stations, st)
	}
	s.addCentres()
	return s, nil
}

// Run runs a new simulation to its end.
func Run(ctx context.Context, config Config) (Statistics, error) {
	s, err := New(config)
	if err != nil {
		return Statistics{}, err
	}
	err = s.Run(ctx)
	return s.GetStatistics(), err
}

// Start runs until every station is ready, and then schedules the world's load and faults from that
// moment. It does nothing if the load has already started.
func (s *Simulation) Start(ctx context.Context) error {
	if s.isStarted {
		return nil
	}
	waiting := slices.Clone(s.stations)
	for len(waiting) > 0 && s.now < readyTimeout {
		if err := s.advanceTo(ctx, s.now+pollInterval); err != nil {
			return err
		}
		waiting = slices.DeleteFunc(waiting, func(st *station) bool { return st.readStatus(s.now).Ready })
	}
	s.isStarted, s.loadStart, s.statistics.NotReadyCount = true, s.now, len(waiting)
	header := s.world.BuildHeader(s.fleet, history.ModeSimulated, Epoch.Add(s.loadStart), s.config.Settings.MaxClockError)
	header.Protocol, s.refusalTimeout, s.isRefused = s.config.Protocol, header.RefusalTimeout, make([]bool, len(s.world.Decisions))
	s.config.Sink.Append(&history.Entry{Kind: history.KindHeader, Time: -s.loadStart, Header: header})
	s.recordTraffic()
	s.resetUsage()
	s.Schedule(s.loadStart+s.world.Scenario.Duration, s.takeUsage)
	for index := range s.world.Decisions {
		d := &s.world.Decisions[index]
		c := &s.stations[d.Initiator].controller
		c.scripts = append(c.scripts, d)
	}
	for _, st := range s.stations {
		st.controller.startLoad()
	}
	s.network.ScheduleFaults(s.loadStart)
	for _, fault := range s.world.Faults {
		fault.At += s.loadStart
		s.scheduleFault(fault)
	}
	return nil
}

// RunUntil calls Start, and then processes everything that happens before the time end.
func (s *Simulation) RunUntil(ctx context.Context, end time.Duration) error {
	if err := s.Start(ctx); err != nil {
		return err
	}
	for s.now < end {
		trafficAt := s.lastTrafficAt + time.Second
		err := s.advanceTo(ctx, min(end, trafficAt))
		s.recordFaults()
		if err != nil {
			return err
		}
		if s.now == trafficAt {
			s.recordTraffic()
		}
	}
	return nil
}

// Run continues past the last execution window and alarm, lifts the process faults that remain, has every
// member's controller query its results, and ends the history.
func (s *Simulation) Run(ctx context.Context) error {
	defer s.closeCentres()
	if err := s.Start(ctx); err != nil {
		return err
	}
	for end := s.findLoadEnd(); s.now < end; end = s.findLoadEnd() {
		if err := s.RunUntil(ctx, end); err != nil {
			return err
		}
	}
	s.recordFaults()
	s.isFinishing = true
	for _, st := range s.stations {
		st.schedule(s.now, event{kind: eventLiftFaults})
	}
	if err := s.RunUntil(ctx, s.now+scenario.FinalQueryDelay); err != nil {
		return err
	}
	ids := s.listDecisionIDs()
	s.startFinalQueries(ids)
	for slices.ContainsFunc(s.stations, func(st *station) bool { return st.controller.isQuerying() }) {
		if err := s.RunUntil(ctx, s.now+pollInterval); err != nil {
			return err
		}
	}
	if err := s.auditCentres(ctx); err != nil {
		return err
	}
	s.recordTraffic()
	s.recordUsage()
	s.recordCeilings(ids)
	s.config.Sink.Append(&history.Entry{Kind: history.KindEnd, Time: s.now - s.loadStart})
	return nil
}

// findLoadEnd returns the end of the last execution window that is known so far, or a later time
// while a controller awaits an alarm.
func (s *Simulation) findLoadEnd() time.Duration {
	end := s.loadStart + s.world.Scenario.Duration
	for _, st := range s.stations {
		if end = max(end, st.controller.busyUntil); end <= s.now && st.controller.isAwaitingAlarm(s.now) {
			end = s.now + pollInterval
		}
	}
	return end
}

// listDecisionIDs is indexed like World.Decisions. An ID is zero if the decision was refused, or if no controller saw it.
func (s *Simulation) listDecisionIDs() []decision.ID {
	ids := make([]decision.ID, len(s.world.Decisions))
	for _, st := range s.stations {
		for _, known := range st.controller.known {
			if known.script != nil && !s.isRefused[known.script.Index] {
				ids[known.script.Index] = known.id
			}
		}
	}
	return ids
}

// startFinalQueries tells each controller the ID of every decision of its station.
func (s *Simulation) startFinalQueries(ids []decision.ID) {
	for index, id := range ids {
		if id.IsZero() {
			continue
		}
		script := &s.world.Decisions[index]
		for _, member := range script.Members {
			s.stations[member].controller.track(id, script)
		}
	}
	for _, st := range s.stations {
		st.controller.startFinalQueries(s.now)
	}
}

func (s *Simulation) recordFaults() {
	for s.unrecordedFaults.GetNextTime() < s.now {
		_, fault := s.unrecordedFaults.Pop()
		if s.isFinishing && isLiftedAtEnd(fault.Kind) {
			continue
		}
		fault.At -= s.loadStart
		entry := s.world.BuildFaultEntry(&fault)
		s.config.Sink.Append(&entry)
	}
}
