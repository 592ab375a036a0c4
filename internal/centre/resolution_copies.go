package centre

import (
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// A resolution that has reached no member would be lost with its centre's disk, so the other centre holds a copy in memory
// and delivers that too. It shows the resolution only once a member has reported it, so each centre's history stays its own.

const (
	// copyInterval bounds the time for which a restart of the other centre leaves a resolution without a copy.
	copyInterval = 30 * time.Second
	// maxResolutionCopies take about 2 MB.
	maxResolutionCopies = 4096
)

// copyOrigin names the resolutions of a decision that have come from the centre with the ID source and the key sourceKey.
type copyOrigin struct {
	id        decision.ID
	source    fleet.StationID
	sourceKey fleet.PublicKey
}

// copyKey differs for each further resolution of a decision.
type copyKey struct {
	id              decision.ID
	resolutionCount int
}

// resolutionCopies is safe for concurrent use.
type resolutionCopies struct {
	mutex sync.Mutex
	// held are the other centre's. sentAt has this centre's from the last copyInterval.
	held   map[copyOrigin]*decision.Resolution
	sentAt map[copyKey]time.Time
}

// sendResolutionCopy passes the resolution of a decision to each other centre that can operate, unless a member has it.
func (c *Centre) sendResolutionCopy(ctx context.Context, id decision.ID) error {
	summary, err := c.db.FindSummary(id)
	if summary == nil || summary.Resolution == nil || len(summary.ListUndelivered()) < len(summary.States) || !c.GetSelf().CanOperate {
		return err
	}
	key := copyKey{id, len(summary.Resolution.ListAll())}
	c.copies.mutex.Lock()
	_, isRecent := c.copies.sentAt[key]
	if !isRecent {
		c.copies.sentAt[key] = time.Now()
	}
	c.copies.mutex.Unlock()
	for _, other := range c.GetFleet().ListCentres() {
		if !isRecent && other.ID != c.config.Self && other.CanOperate {
			// A centre that is down gets a later copy, and one of release 0.5.0 rejects each.
			_, _ = c.caller.callStations(ctx, deliveryTimeout, feed.Call{Operation: feed.OperationResolve, Decision: id, Resolution: summary.Resolution}, other.ID)
		}
	}
	return nil
}

// receiveResolutionCopy answers a request of rpc.KindCentreCall.
func (c *collector) receiveResolutionCopy(event *rpc.Event) {
	call, err := feed.DecodeCall(event.Body)
	source := c.node.GetFleet().FindByID(event.Peer)
	c.copies.mutex.Lock()
	isAccepted := err == nil && call.Operation == feed.OperationResolve && isOperatingCentre(source) && len(c.copies.held) < maxResolutionCopies
	if isAccepted {
		// A centre that was restored from a backup can send a list without its earlier resolution.
		origin := copyOrigin{call.Decision, source.ID, source.PublicKey}
		c.copies.held[origin] = decision.MergeResolutions(c.copies.held[origin], call.Resolution)
	}
	c.copies.mutex.Unlock()
	c.node.UseRPC(func(now clock.Now, endpoint *rpc.Endpoint) {
		if isAccepted {
			endpoint.Reply(now, event.Request, (&feed.Reply{IsAvailable: true}).Encode())
		} else {
			endpoint.Reject(now, event.Request)
		}
	})
}

func isOperatingCentre(station *fleet.Station) bool {
	return station != nil && station.IsCentre && station.CanOperate
}

// deliverResolutionCopies offers each copy to the members in turn until one saves it. deliverResolution then serves the others.
func (c *Centre) deliverResolutionCopies(ctx context.Context) error {
	c.copies.mutex.Lock()
	held := maps.Clone(c.copies.held)
	maps.DeleteFunc(c.copies.sentAt, func(_ copyKey, at time.Time) bool { return time.Since(at) >= copyInterval })
	c.copies.mutex.Unlock()
	var calls errgroup.Group
	calls.SetLimit(maxDeliveredDecisions)
	for origin, copied := range held {
		calls.Go(func() error {
			summary, err := c.db.FindSummary(origin.id)
			if c.isObsoleteCopy(origin, copied, summary) {
				c.copies.mutex.Lock()
				defer c.copies.mutex.Unlock()
				if c.copies.held[origin] == copied {
					delete(c.copies.held, origin)
				}
				return err
			}
			for _, member := range c.caller.listPeers(origin.id, summary) {
				if c.contacts.isSilent(member) {
					break
				}
				// The reply is stored, which makes the copy obsolete.
				call := feed.Call{Operation: feed.OperationResolve, Decision: origin.id, Resolution: copied}
				if _, callErr := c.caller.callStations(ctx, deliveryTimeout, call, member); callErr == nil {
					break
				}
			}
			return err
		})
	}
	return calls.Wait()
}

// isObsoleteCopy reports whether summary, which may be nil, has the resolution, or the fleet file has revoked the key that it came with.
func (c *Centre) isObsoleteCopy(origin copyOrigin, copied *decision.Resolution, summary *database.Summary) bool {
	source := c.GetFleet().FindByID(origin.source)
	return !isOperatingCentre(source) || source.PublicKey != origin.sourceKey ||
		summary != nil && decision.MergeResolutions(summary.Resolution, copied) == summary.Resolution
}
