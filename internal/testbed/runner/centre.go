package runner

import (
	"context"
	"errors"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/audit"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// IsCentre reports whether the node is a control centre, which has no controller.
func (s *Station) IsCentre() bool { return s.testbed.config.World.Stations[s.Index].IsCentre }

// addAudits returns sink with an audit for each centre of this host.
func (r *run) addAudits(sink history.Sink) history.Sink {
	for _, station := range r.stations {
		if c := r.controllers[station.Index]; station.IsCentre() {
			c.audit = audit.New(station.Name)
			sink = history.Tee{sink, c.audit}
		}
	}
	return sink
}

// observeCentre times a centre's alarms until ctx ends.
func (c *controller) observeCentre(ctx context.Context) {
	stream := c.Client.NewStream(ctx, client.StreamOptions{Role: client.RoleObserver})
	defer stream.Close()
	for event, err := stream.Next(); err == nil; event, err = stream.Next() {
		<-c.run.isRecording
		id, _ := decision.ParseID(event.Decision.ID) // An invalid ID matches no alarm.
		c.audit.AddCentreEvent(id, decision.EventType(event.Type), c.run.getElapsed())
	}
}

// auditCentres waits until this host's centres have caught up with its stations, or for audit.Timeout.
func (r *run) auditCentres(ctx context.Context) {
	timeout := time.Now().Add(audit.Timeout)
	for _, station := range r.stations {
		for c := r.controllers[station.Index]; c.audit != nil && sleepFor(ctx, audit.Interval); {
			if !c.canAnswer() {
				r.logf("warning: centre %s is down or paused, so its record is not checked", c.Name)
				break
			}
			result, err := c.audit.Compare(func(visit func(*client.Decision)) error { return c.visitDecisions(ctx, visit) })
			if err = errors.Join(err, result.Check()); err != nil {
				r.fail(err)
			} else if result.MissingCount == 0 || time.Now().After(timeout) {
				r.logf("%v", &result)
				break
			}
		}
	}
}
