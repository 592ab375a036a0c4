package fleetsync

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// download is an update of several pages that a peer is fetching. It outlasts its snapshot, or
// revisions that follow each other faster than a slow link can fetch one would keep the peer from getting any.
type download struct {
	base    digest
	id      updateID
	update  []byte
	askedAt time.Duration
}

func (n *Node) serveRequest(now clock.Now, event *rpc.Event) {
	var asked request
	if event.Peer.IsCell() || codec.DecodePrefix(event.Body, asked.codeFields) != nil || asked.pageBytes > 0 && !event.Request.IsDirect {
		return
	}
	answer := n.buildReply(now, event.Peer, &asked)
	n.config.RPC.Reply(now, event.Request, codec.Encode(answer.codeFields))
	n.compareSerial(event.Peer, asked.serial)
	// A relay can forge the sender of a request that is not direct. From a source, that only saves a request which a poll repeats.
	if asked.pageBytes == 0 && (event.Request.IsDirect || n.start.isComplete && slices.Contains(n.listSources(), event.Peer)) {
		n.setCompared(event.Peer, asked.serial >= answer.serial && (n.start.isComplete || asked.status.state != stateUnstated))
	}
	if asked.pageBytes == 0 && event.Request.IsDirect {
		n.recordCentreClaim(event.Peer, asked.serial, asked.status)
		if asked.status.state != stateUnstated {
			n.recordStartAnswer(event.Peer, asked.serial, asked.status.state)
		}
	}
	// A relay can forge the sender of an announcement, so it may cost that peer only its first refusal.
	if t := n.findTransfer(event.Peer); t != nil && len(asked.update) > 0 && asked.base == n.snapshot.digest && t.update.length == 0 && t.call == 0 && n.refusals[t.peer].count == 0 {
		t.update, t.content = updateID{length: len(asked.update)}, asked.update
	}
}

func (n *Node) buildReply(now clock.Now, peer fleet.StationID, asked *request) reply {
	answer := reply{serial: n.snapshot.Fleet.GetSerial(), status: n.getStatus()}
	if asked.pageBytes == 0 || asked.serial >= answer.serial {
		return answer
	}
	d, found := n.downloads[peer]
	if !found || asked.offset == 0 || d.base != asked.base {
		update := n.snapshot.findUpdate(asked.base)
		d = download{base: asked.base, id: updateID{len(update), n.snapshot.digest}, update: update}
	}
	rest := d.update[min(asked.offset, len(d.update)):]
	answer.update, answer.page = d.id, rest[:min(len(rest), asked.pageBytes, n.getPageBytes(peer))]
	if d.askedAt = now.Mono; len(answer.page) < len(d.update) {
		n.downloads[peer] = d
	}
	return answer
}
