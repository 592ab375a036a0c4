package sim

import (
	"context"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/server/api"
	"github.com/pelham-grid/gonogo/internal/station/recovery"
	"github.com/pelham-grid/gonogo/internal/testbed/audit"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// centreState is the part of a control centre that stores reports. Its disk takes no time, and it makes no calls.
type centreState struct {
	// db is nil until the first report.
	db *database.Database
	// audit is shared by all centres.
	audit *audit.Audit
}

// centreEngine is an Engine that can be a control centre.
type centreEngine interface {
	RPC() *rpc.Endpoint
}

func (s *Simulation) addCentres() {
	shared := new(audit.Audit)
	s.config.Sink = history.Tee{s.config.Sink, shared}
	for index, declared := range s.world.Stations {
		if declared.IsCentre {
			s.stations[index].centre = &centreState{audit: shared}
		}
	}
}

// discardDatabase leaves the centre with an empty disk.
func (c *centreState) discardDatabase() {
	if c != nil && c.db != nil {
		_, c.db = c.db.Close(), nil // It is in memory.
	}
}

// serveRequests reports whether it has used the engine's endpoint.
func (st *station) serveRequests(events []rpc.Event) (hasReplied bool) {
	var reports []centre.ReceivedReport
	for index := range events {
		switch event := &events[index]; {
		case event.Kind == rpc.KindReport:
			if report, err := centre.DecodeReport(event); err == nil {
				reports = append(reports, report)
			}
		case event.Kind == rpc.KindLiveness && st.centre.db != nil:
			replies, _, err := centre.SaveLiveness(st.centre.db, st.sim.fleet, st.readClock().Wall, events[index:index+1])
			if err != nil {
				st.fail(err)
				return false
			}
			st.engine.(centreEngine).RPC().Reply(st.readClock(), event.Request, replies[0])
			hasReplied = true
		case recovery.IsKind(event.Kind) && st.centre.db != nil:
			if body := centre.AnswerRecoveryRequest(st.centre.db, event); body != nil {
				st.engine.(centreEngine).RPC().Reply(st.readClock(), event.Request, body)
				hasReplied = true
			}
		}
	}
	return len(reports) > 0 && st.saveReports(reports) || hasReplied
}

// saveReports reports whether it has acknowledged reports.
func (st *station) saveReports(reports []centre.ReceivedReport) bool {
	var err error
	if st.centre.db == nil {
		if st.centre.db, err = database.Open(database.Options{Directory: "centre", FS: vfs.NewMem()}); err != nil {
			st.fail(err)
			return false
		}
	}
	acknowledgements, events, err := centre.SaveReports(st.centre.db, st.readClock().Wall, reports)
	if err != nil {
		st.fail(err)
		return false
	}
	for index := range events {
		if event := &events[index]; audit.IsAlarm(event.Type) {
			st.record(history.Entry{Kind: history.KindCentreAlarm, Decision: event.View.Spec.ID, Event: event.Type})
		}
	}
	// Only the product's engine passes reports on.
	centre.SendAcknowledgements(st.readClock(), st.engine.(centreEngine).RPC(), reports, acknowledgements)
	return true
}

// auditCentres records what the centres hold once they have caught up, or after audit.Timeout.
func (s *Simulation) auditCentres(ctx context.Context) error {
	var centres []int
	for _, st := range s.stations {
		if st.centre != nil {
			centres = append(centres, st.index)
		}
	}
	list := func(centre int, visit audit.Visitor) error {
		return s.stations[centre].listCentreDecisions(visit)
	}
	for timeout := s.now + audit.Timeout; len(centres) > 0; {
		entries, isCaughtUp, err := s.stations[centres[0]].centre.audit.ReadCentres(centres, list)
		if err != nil || isCaughtUp || s.now >= timeout {
			for index := range entries {
				entries[index].Time = s.now - s.loadStart
				s.config.Sink.Append(&entries[index])
			}
			return err
		}
		if err := s.RunUntil(ctx, s.now+audit.Interval); err != nil {
			return err
		}
	}
	return nil
}

func (s *Simulation) closeCentres() {
	for _, st := range s.stations {
		st.centre.discardDatabase()
	}
}

func (st *station) listCentreDecisions(visit audit.Visitor) error {
	if st.centre.db == nil {
		return nil
	}
	summaries, err := st.centre.db.ListAll(database.Span{Limit: len(st.sim.world.Decisions) + 1})
	for _, summary := range summaries {
		var openAlarm client.AlarmType
		for _, occurrence := range summary.Alarms {
			if occurrence.IsOpen() {
				openAlarm = client.AlarmType(occurrence.Type.String())
			}
		}
		visit(new(api.ConvertView(st.sim.fleet, summary.BuildView(st.readClock().Wall))), openAlarm)
	}
	return err
}
