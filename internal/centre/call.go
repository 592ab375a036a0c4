package centre

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

const (
	// retransmitInterval exceeds the round trip to a station on a radio link.
	retransmitInterval = 300 * time.Millisecond
	// failoverInterval allows 3 transmissions before a call that any member can serve goes to one more.
	failoverInterval = 3 * retransmitInterval
	maxCallPeers     = 4
)

// errNoAnswer means that a call may or may not have taken effect.
var errNoAnswer = errors.New("no answer")

// caller sends calls to members, and stores the entries of their replies.
type caller struct {
	node      Node
	db        *database.Database
	readClock func() time.Time
	contacts  *contactLog
	writer    *writer
	slots     slotTable
}

type receivedReply struct {
	from fleet.StationID
	// backoffUntil is the end of rpc.Event.Backoff.
	backoffUntil time.Time
	*feed.Reply
}

// replyQueue is the rpc.Call.Owner of a feed.Call. It has room for a reply of each peer, and is closed when the call ends.
type replyQueue chan receivedReply

func (q replyQueue) addEvent(event *rpc.Event) {
	if event.Type == rpc.EventDone {
		close(q)
		return
	}
	reply, err := feed.DecodeReply(event.Body)
	if err != nil {
		reply = &feed.Reply{}
	}
	q <- receivedReply{event.Peer, time.Now().Add(event.Backoff), reply}
}

// startCall sends call with the peers, timeout and options of parameters. The caller must end ctx, which ends the call and leaves the queue open.
func (c *caller) startCall(ctx context.Context, call feed.Call, parameters rpc.Call) replyQueue {
	call.IssuedAt = c.readClock()
	replies := make(replyQueue, len(parameters.Peers))
	parameters.RetryInterval = retransmitInterval
	parameters.Kind, parameters.Body, parameters.IsAtMostOnce, parameters.Owner = rpc.KindCentreCall, call.Encode(), call.Operation.IsWrite(), replies
	if call.Operation.IsWrite() {
		parameters.Priority = rpc.PriorityUrgent
	}
	c.node.UseRPC(func(now clock.Now, endpoint *rpc.Endpoint) {
		// A request that has waited for the disk must not open anything after its timeout.
		if ctx.Err() != nil {
			return
		}
		id, err := endpoint.Start(now, parameters)
		if err != nil {
			close(replies)
			return
		}
		context.AfterFunc(ctx, func() { c.node.UseRPC(func(_ clock.Now, endpoint *rpc.Endpoint) { endpoint.Cancel(id) }) })
	})
	return replies
}

// exchangeCall returns the first reply that serves call. It returns a refusal only if every peer has refused.
func (c *caller) exchangeCall(ctx context.Context, call feed.Call, parameters rpc.Call) (receivedReply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	parameters.EndsAtFirstOK = true
	replies := c.startCall(ctx, call, parameters)
	var refusals []error
	for {
		select {
		case <-ctx.Done():
			return receivedReply{}, errNoAnswer
		case reply, isOpen := <-replies:
			switch c.slots.recordBackoff(reply); {
			case !isOpen && len(refusals) > 0 && len(refusals) == len(parameters.Peers):
				return receivedReply{}, refusals[0]
			case !isOpen:
				return receivedReply{}, errNoAnswer
			case reply.IsServed():
				return reply, nil
			case reply.Refusal != nil:
				refusals = append(refusals, reply.Refusal)
			}
		}
	}
}

// callStations asks the first maxCallPeers of peers in turn until one serves call, and stores the entry of its reply.
func (c *caller) callStations(ctx context.Context, timeout time.Duration, call feed.Call, peers ...fleet.StationID) (*feed.Reply, error) {
	reply, err := c.exchangeCall(ctx, call, rpc.Call{Peers: peers[:min(len(peers), maxCallPeers)], Timeout: timeout, Stagger: failoverInterval})
	if err == nil && reply.Entry != nil {
		err = c.saveReply(ctx, writeTimeout, reply)
	}
	return reply.Reply, err
}

// saveReply stores the entry of reply, even if ctx ends.
func (c *caller) saveReply(ctx context.Context, timeout time.Duration, reply receivedReply) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	return runUntilCancelled(ctx, func() error {
		return c.writer.saveEntry(reply)
	})
}

// listPeers returns the stations to ask about a decision: the initiator first, and silent ones last.
func (c *caller) listPeers(id decision.ID, summary *database.Summary) []fleet.StationID {
	peers := []fleet.StationID{id.Initiator()}
	if summary != nil {
		peers = append(peers, slices.DeleteFunc(slices.Clone(summary.Stations), func(member fleet.StationID) bool { return member == id.Initiator() })...)
	}
	stations := c.node.GetFleet()
	peers = slices.DeleteFunc(peers, func(peer fleet.StationID) bool {
		return stations.FindByID(peer) == nil || !stations.FindByID(peer).CanBeMember()
	})
	silent := slices.DeleteFunc(slices.Clone(peers), func(peer fleet.StationID) bool { return !c.contacts.isSilent(peer) })
	return append(slices.DeleteFunc(peers, func(peer fleet.StationID) bool { return slices.Contains(silent, peer) }), silent...)
}
