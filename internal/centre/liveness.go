package centre

import (
	"context"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// SaveLiveness takes requests of rpc.KindLiveness with one sync. It returns the reply to each, and the stations that now
// count as heard. A station reports every change at once, so a wired relay's word that it is alive repeats its last report,
// unless that left a backlog or is overdue.
func SaveLiveness(db *database.Database, stations *fleet.Fleet, now time.Time, requests []rpc.Event) (replies [][]byte, heard []fleet.StationID, err error) {
	_, err = db.Update(now, func(t *database.Transaction) {
		for _, request := range requests {
			var liveness wire.Liveness
			relay := stations.FindByID(request.Peer.GetProcess())
			reply := wire.LivenessReply{NeedsHeartbeats: relay == nil || !relay.RelayOnly || codec.DecodePrefix(request.Body, liveness.CodeFields) != nil}
			if reply.NeedsHeartbeats {
				liveness.Members = nil
			}
			for index, member := range liveness.Members {
				station := t.GetStation(member)
				isCaughtUp := !station.CaughtUpAt.IsZero() && !station.CaughtUpAt.Before(station.LastContact)
				if isCaughtUp && placement.Get(stations).HaveSameSite(member, request.Peer) && now.Sub(station.ReportedAt).Abs() < feed.IdleHeartbeatInterval+silenceTimeout {
					heardAt := now
					if len(liveness.SilenceSeconds) > 0 {
						heardAt = now.Add(-time.Duration(liveness.SilenceSeconds[index]) * time.Second)
					}
					station.LastContact = slices.MaxFunc([]time.Time{station.ReportedAt, decision.TruncateTime(heardAt)}, time.Time.Compare)
					station.CaughtUpAt, heard = now, append(heard, member)
					// After an outage, a relay can list a member before it has heard of that member's backlog. So only a report ends a gap.
					if station.HasBacklog || now.Sub(station.DeliveredUntil).Abs() > MaxGroupLag {
						reply.NeedsHeartbeats = true
					} else {
						station.DeliveredUntil = now
					}
					t.SetStation(member, station)
				} else {
					reply.NeedsHeartbeats = true
				}
			}
			replies = append(replies, codec.Encode(reply.CodeFields))
		}
	})
	return replies, heard, err
}

// livenessRequest has the result of contactLog.findEarliestArrival.
type livenessRequest struct {
	event     rpc.Event
	arrivedAt time.Time
}

// serveLiveness answers the queued requests of rpc.KindLiveness until ctx ends. After a failed write it answers none, and the
// stations send their own heartbeats.
func (c *collector) serveLiveness(ctx context.Context) {
	for {
		queued := takeBatch(ctx, maxQueuedRequests, c.livenessRequests, nil)
		if queued == nil {
			return
		}
		// A list that has waited for a pause or the disk says nothing about the present, and its relay sends a newer one.
		var requests []rpc.Event
		for _, request := range queued {
			if time.Since(request.arrivedAt) < minPause {
				requests = append(requests, request.event)
			}
		}
		replies, heard, err := SaveLiveness(c.db, c.node.GetFleet(), c.readClock(), requests)
		if err != nil {
			continue
		}
		for _, station := range heard {
			c.stations.contacts.recordRelayedContact(station)
		}
		c.node.UseRPC(func(now clock.Now, endpoint *rpc.Endpoint) {
			for index, reply := range replies {
				endpoint.Reply(now, requests[index].Request, reply)
			}
		})
	}
}

// greetUnlistedStations asks for a report of each station whose relay has stopped listing it. That relay may be dead, which an
// idle station notices only after the centre has taken its tower for silent.
func (c *Centre) greetUnlistedStations(context.Context) error {
	if unlisted := c.contacts.takeExpiredRelayed(int(startupNotificationsPerSecond * pauseCheckInterval.Seconds())); len(unlisted) > 0 {
		c.UseRPC(func(now clock.Now, endpoint *rpc.Endpoint) {
			for _, station := range unlisted {
				// If the endpoint is full, the station reports once it has noticed.
				_, _ = endpoint.Start(now, rpc.Call{Kind: rpc.KindCentreStart, Peers: []fleet.StationID{station}, RetryInterval: startupNotificationInterval, Timeout: feed.HeartbeatInterval})
			}
		})
	}
	return nil
}
