package runner

import (
	"context"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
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

// listOpenAlarms returns one open alarm for each decision that has any at a centre. The list of open alarms has a limit, and the history none.
func (c *controller) listOpenAlarms(ctx context.Context) (map[string]client.AlarmType, error) {
	open := map[string]client.AlarmType{}
	for request := (client.AlarmHistoryRequest{About: client.AboutDecision, Limit: listPageSize}); ; {
		page, err := c.Client.ListAlarmHistory(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, alarm := range page.Alarms {
			if alarm.EndedAt.IsZero() {
				open[alarm.Decision.ID] = alarm.Type
			}
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			return open, nil
		}
	}
}

// recordCentres records what this host's running centres hold once they have caught up, or at timeout.
func (r *run) recordCentres(ctx context.Context, timeout time.Duration) {
	var centres []int
	for _, station := range r.stations {
		if station.IsCentre() && station.canAnswer() {
			centres = append(centres, station.Index)
		}
	}
	list := func(centre int, visit audit.Visitor) error {
		openAlarms, err := r.controllers[centre].listOpenAlarms(ctx)
		if err != nil {
			return err
		}
		return r.controllers[centre].visitDecisions(ctx, func(d *client.Decision) { visit(d, openAlarms[d.ID]) })
	}
	for len(centres) > 0 && sleepFor(ctx, audit.Interval) {
		entries, isCaughtUp, err := r.audit.ReadCentres(centres, list)
		if err != nil {
			r.fail(err)
		} else if isCaughtUp || r.getElapsed() >= timeout {
			for index := range entries {
				r.controllers[entries[index].Station].record(&entries[index])
			}
			return
		}
	}
}
