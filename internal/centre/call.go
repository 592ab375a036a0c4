package centre

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

const (
	// repeatInterval exceeds the round trip to a station on a radio link.
	repeatInterval = 300 * time.Millisecond
	// repeatsPerPeer go unanswered before a call that any member can serve goes to one more.
	repeatsPerPeer = 3
	maxCallPeers   = 4
)

// errNoAnswer means that a call may or may not have taken effect.
var errNoAnswer = errors.New("no answer")

type receivedReply struct {
	from fleet.StationID
	*feed.Reply
}

func (c *Centre) deliverReply(reply receivedReply) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	select {
	case c.replies[reply.CallID] <- reply:
	default:
	}
}

// sendCall is exchangeCall, and stores the entry of the reply.
func (c *Centre) sendCall(ctx context.Context, timeout time.Duration, call feed.Call, peers []fleet.StationID, isFinal func(*decision.Error) bool) (*feed.Reply, error) {
	reply, err := c.exchangeCall(ctx, timeout, call, peers, isFinal)
	if reply.Reply != nil && reply.Entry != nil {
		err = c.saveReply(ctx, call.Operation, reply)
	}
	return reply.Reply, err
}

// exchangeCall repeats call until a peer serves it. It turns to the next peer when one is silent, or gives a
// refusal that is not isFinal. It returns a refusal only if every peer that it has asked has refused.
func (c *Centre) exchangeCall(ctx context.Context, timeout time.Duration, call feed.Call, peers []fleet.StationID, isFinal func(*decision.Error) bool) (receivedReply, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if ctx.Err() != nil {
		return receivedReply{}, errNoAnswer // A request that has waited for the disk must not open anything after its timeout.
	}
	call.ID, call.IssuedAt = rand.Uint64(), cmp.Or(call.IssuedAt, c.config.ReadClock())
	replies, payload := make(chan receivedReply, maxCallPeers), feed.Encode(&call)
	c.mutex.Lock()
	c.replies[call.ID] = replies
	c.mutex.Unlock()
	defer func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.replies, call.ID)
	}()

	var unanswered []feed.Envelope
	var failure error
	ticker := time.NewTicker(repeatInterval)
	defer ticker.Stop()
	peers = peers[:min(len(peers), maxCallPeers)]
	for repeatCount := 0; len(unanswered)+len(peers) > 0; {
		if len(peers) > 0 && (len(unanswered) == 0 || repeatCount == repeatsPerPeer) {
			unanswered, peers, repeatCount = append(unanswered, feed.Envelope{Peer: peers[0], Payload: payload, IsUrgent: true}), peers[1:], 0
			c.SendMessages(unanswered[len(unanswered)-1:])
		}
		select {
		case <-ctx.Done():
			return receivedReply{}, errNoAnswer
		case <-ticker.C:
			repeatCount++
			call.NeedsProbe = true
			for index := range unanswered {
				unanswered[index].Payload, unanswered[index].NeedsProbe = feed.Encode(&call), true
			}
			c.SendMessages(unanswered)
		case reply := <-replies:
			index := slices.IndexFunc(unanswered, func(sent feed.Envelope) bool { return sent.Peer == reply.from })
			switch {
			case index < 0:
				continue
			case reply.Entry != nil || reply.Plans != nil || reply.IsAvailable:
				return reply, nil
			case reply.Refusal == nil:
				failure = errNoAnswer
			case failure == nil:
				failure = reply.Refusal
			}
			if unanswered = slices.Delete(unanswered, index, index+1); reply.Refusal != nil && isFinal(reply.Refusal) {
				peers = nil
			}
		}
	}
	return receivedReply{}, failure
}

// saveReply stores the entry of reply. A cancellation does not wait for a stalled disk.
func (c *Centre) saveReply(ctx context.Context, operation feed.Operation, reply receivedReply) error {
	timeout := writeTimeout
	if operation == feed.OperationCancel {
		timeout = preferenceTimeout
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	return runUntilCancelled(ctx, func() error {
		return c.updateDatabase(func(t *database.Transaction) { t.AddEntry(reply.from, reply.Entry) })
	})
}

// callStation is sendCall for a call that only station can serve.
func (c *Centre) callStation(ctx context.Context, timeout time.Duration, call feed.Call, station fleet.StationID) (*feed.Reply, error) {
	return c.sendCall(ctx, timeout, call, []fleet.StationID{station}, isNeverFinal)
}

func isNeverFinal(*decision.Error) bool { return false }

// listPeers returns the stations to ask about a decision: the initiator first, and silent ones last.
func (c *Centre) listPeers(id decision.ID, summary *database.Summary) []fleet.StationID {
	peers := []fleet.StationID{id.Initiator()}
	if summary != nil {
		peers = append(peers, slices.DeleteFunc(slices.Clone(summary.Stations), func(member fleet.StationID) bool { return member == id.Initiator() })...)
	}
	stations := c.GetFleet()
	peers = slices.DeleteFunc(peers, func(peer fleet.StationID) bool {
		return stations.FindByID(peer) == nil || !stations.FindByID(peer).CanBeMember()
	})
	silent := slices.DeleteFunc(slices.Clone(peers), func(peer fleet.StationID) bool { return !c.contacts.isSilent(peer) })
	return append(slices.DeleteFunc(peers, func(peer fleet.StationID) bool { return slices.Contains(silent, peer) }), silent...)
}
