package sim

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/api"
	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/centre/feed"
	"github.com/pelham-grid/gonogo/internal/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/audit"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// centreState is the part of a control centre that stores reports. Its disk takes no time, and it makes no calls.
type centreState struct {
	// db is nil until the first report.
	db    *database.Database
	audit *audit.Audit
}

func (s *Simulation) addCentres() {
	for index, declared := range s.world.Stations {
		if declared.IsCentre {
			state := &centreState{audit: audit.New(declared.Name)}
			s.stations[index].centre, s.config.Sink = state, history.Tee{s.config.Sink, state.audit}
		}
	}
}

// discardDatabase leaves the centre with an empty disk.
func (c *centreState) discardDatabase() {
	if c != nil && c.db != nil {
		_, c.db = c.db.Close(), nil // It is in memory.
	}
}

// saveReports reports whether it has called the engine.
func (st *station) saveReports(messages []feed.Envelope) bool {
	var reports []centre.ReceivedReport
	for _, received := range messages {
		if message, _ := feed.Decode(received.Payload); message != nil {
			if report, isReport := message.(*feed.Report); isReport {
				reports = append(reports, centre.ReceivedReport{From: received.Peer, Report: report})
			}
		}
	}
	if len(reports) == 0 {
		return false
	}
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
		st.centre.audit.AddCentreEvent(events[index].View.Spec.ID, events[index].Type, st.now-st.sim.loadStart)
	}
	// Only the product's engine passes reports on.
	st.engine.(*engine.Engine).SendCentreMessages(st.readClock(), acknowledgements)
	return true
}

// auditCentres runs on until the centres have caught up, or for audit.Timeout.
func (s *Simulation) auditCentres(ctx context.Context) error {
	timeout := s.now + audit.Timeout
	for _, st := range s.stations {
		for st.centre != nil {
			result, err := st.centre.audit.Compare(st.listCentreDecisions)
			if err = errors.Join(err, result.Check()); err != nil {
				return err
			}
			if result.MissingCount == 0 || s.now >= timeout {
				s.statistics.Centres = append(s.statistics.Centres, result)
				break
			}
			if err := s.RunUntil(ctx, s.now+audit.Interval); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Simulation) closeCentres() {
	for _, st := range s.stations {
		st.centre.discardDatabase()
	}
}

func (st *station) listCentreDecisions(visit func(*client.Decision)) error {
	if st.centre.db == nil {
		return nil
	}
	summaries, err := st.centre.db.ListAll(database.Span{Limit: len(st.sim.world.Decisions) + 1})
	for _, summary := range summaries {
		visit(new(api.ConvertView(st.sim.fleet, summary.BuildView(st.readClock().Wall))))
	}
	return err
}
