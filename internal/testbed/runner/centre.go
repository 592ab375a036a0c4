package runner

import (
	"context"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/audit"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// IsCentre reports whether the node is a control centre, which has no controller.
func (s *Station) IsCentre() bool { return s.testbed.config.World.Stations[s.Index].IsCentre }

// observeCentre records a centre's alarms until ctx ends.
func (c *controller) observeCentre(ctx context.Context) {
	stream := c.Client.NewStream(ctx, client.StreamOptions{Role: client.RoleObserver})
	defer stream.Close()
	for event, err := stream.Next(); err == nil; event, err = stream.Next() {
		if eventType := decision.EventType(event.Type); audit.IsAlarm(eventType) {
			id, _ := decision.ParseID(event.Decision.ID) // An invalid ID makes the entry invalid.
			c.record(&history.Entry{Kind: history.KindCentreAlarm, Decision: id, Event: eventType})
		}
	}
}

// recordCentres records what each of this host's centres holds once it has caught up, or at timeout.
func (r *run) recordCentres(ctx context.Context, timeout time.Duration) {
	for _, station := range r.stations {
		for c := r.controllers[station.Index]; c.IsCentre() && sleepFor(ctx, audit.Interval) && c.canAnswer(); {
			entries, isCaughtUp, err := r.audit.ReadCentre(c.Index, func(visit func(*client.Decision)) error { return c.visitDecisions(ctx, visit) })
			if err != nil {
				r.fail(err)
			} else if isCaughtUp || r.getElapsed() >= timeout {
				for index := range entries {
					c.record(&entries[index])
				}
				break
			}
		}
	}
}
