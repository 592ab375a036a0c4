package daemon

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"net"
	"net/netip"
	"os"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/clockoffset"
	"github.com/pelham-grid/gonogo/internal/link/mux"
	"github.com/pelham-grid/gonogo/internal/link/session"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/overlay/fleetsync"
	"github.com/pelham-grid/gonogo/internal/overlay/network"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

const (
	// Identity queries follow each other after minQueryInterval at first, and after up to maxQueryInterval.
	minQueryInterval, maxQueryInterval = 500 * time.Millisecond, 15 * time.Second
	// bootstrapLogInterval is the time between log lines while the node waits.
	bootstrapLogInterval = time.Minute
	// bootstrapSilence exceeds the interval of polls. After it, the relay is given up.
	bootstrapSilence = 15 * time.Minute
	// maxReadWait bounds the time that a stop takes.
	maxReadWait = 200 * time.Millisecond
)

var errStoppedWhileFetching = errors.New("stopped before a fleet file was fetched")

// bootstrap fetches a fleet file for a node that has no usable one. It runs only the layers below the engine, so the node answers no question about a decision.
type bootstrap struct {
	config    *Config
	logger    *slog.Logger
	readClock func() clock.Now
	// accepted and newest are what the result must follow. Either may be nil.
	accepted *fleet.Fleet
	newest   *fleetsync.Snapshot

	key        fleet.PrivateKey
	connection *net.UDPConn
	buffer     [session.MaxDatagramBytes]byte
	// wireBytes have been sent and received.
	wireBytes uint64
}

// obtainMembership returns the node's fleet and key at its start, and sets isReloadDue if fleet_file is refused.
func (d *daemon) obtainMembership(ctx context.Context) (member membership, err error) {
	accepted := d.fleetCopy.saved
	start := chooseFleet(&d.config, accepted)
	if d.isReloadDue = start.fileErr != nil; start.unusableErr == nil {
		return start.member, nil
	}
	relays := start.listRelays(&d.config)
	if len(relays) == 0 {
		return member, start.unusableErr
	}
	d.logger.Warn("fetching a fleet file, since none on the disk is usable", "cause", start.unusableErr)
	b := &bootstrap{config: &d.config, logger: d.logger, readClock: d.options.Clock, accepted: accepted, newest: start.newest}
	fetchContext, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan struct{})
	go func() {
		defer close(done)
		member, err = b.fetchMembership(fetchContext, relays)
	}()
	if !d.waitUnlessStopped(ctx, done) {
		cancel()
		<-done
		return membership{}, errStoppedWhileFetching
	}
	d.bootstrapBytes = b.wireBytes
	return member, err
}

func (b *bootstrap) fetchMembership(ctx context.Context, relays []*fleet.Station) (member membership, err error) {
	if b.key, err = fleet.LoadPrivateKey(b.config.KeyFile); err != nil {
		return member, &fieldError{field: "key_file", cause: err}
	}
	// Without listen_address the node's port is not known yet. The relay answers to any.
	var address *net.UDPAddr
	if b.config.ListenAddress != "" {
		address = net.UDPAddrFromAddrPort(netip.MustParseAddrPort(b.config.ListenAddress))
	}
	if b.connection, err = net.ListenUDP("udp", address); err != nil {
		return member, &fieldError{field: "listen_address", cause: err}
	}
	defer b.connection.Close()
	for member.fleet == nil && err == nil {
		var provisional *fleet.Fleet
		var identity session.Identity
		if provisional, identity, err = b.queryIdentity(ctx, relays); err == nil {
			member, err = b.fetchRevision(ctx, provisional, identity)
		}
	}
	return member, err
}

// readDatagram returns nil after timeout. The payload is valid until the next call.
func (b *bootstrap) readDatagram(ctx context.Context, timeout time.Duration) (payload []byte, from netip.AddrPort, err error) {
	if err := errors.Join(ctx.Err(), b.connection.SetReadDeadline(time.Now().Add(min(timeout, maxReadWait)))); err != nil {
		return nil, from, err
	}
	length, from, err := b.connection.ReadFromUDPAddrPort(b.buffer[:])
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, from, nil
	}
	b.wireBytes += uint64(length + transport.HeaderBytes)
	return b.buffer[:max(length, 0)], netip.AddrPortFrom(from.Addr().Unmap(), from.Port()), err
}

func (b *bootstrap) sendDatagram(payload []byte, to netip.AddrPort) error {
	b.wireBytes += uint64(len(payload) + transport.HeaderBytes)
	_, err := b.connection.WriteToUDPAddrPort(payload, to)
	return err
}

// queryIdentity asks the relays in turn until one answers, and returns a fleet of that relay and this node.
func (b *bootstrap) queryIdentity(ctx context.Context, relays []*fleet.Station) (*fleet.Fleet, session.Identity, error) {
	for attempt, startedAt, loggedAt := 0, time.Now(), time.Now(); ; attempt++ {
		relay := relays[attempt%len(relays)]
		query, err := session.NewIdentityQuery(b.key, relay.PublicKey, rand.Reader)
		if err != nil {
			return nil, session.Identity{}, &fieldError{field: "publishing.relay_key", cause: err}
		}
		sendErr := b.sendDatagram(query.Datagram, relay.Address)
		if attempt == 2*len(relays) || time.Since(loggedAt) > bootstrapLogInterval {
			loggedAt = time.Now()
			b.logger.Warn("no relay answers; check its address and key, and that a revision with this node's public key has been published",
				"relay_address", relay.Address, "public_key", b.key.DerivePublicKey(), "send_error", sendErr)
		}
		for endAt := time.Now().Add(min(minQueryInterval+time.Since(startedAt)/4, maxQueryInterval)); time.Now().Before(endAt); {
			payload, _, err := b.readDatagram(ctx, time.Until(endAt))
			if err != nil {
				return nil, session.Identity{}, err
			}
			if identity, isValid := query.ParseAnswer(payload); isValid {
				// As a centre, the relay gets no traffic but the calls. Nothing is sent to the own address.
				provisional, err := fleet.New([]fleet.Station{
					{ID: identity.Peer, Name: "relay", Address: relay.Address, PublicKey: relay.PublicKey, IsCentre: true},
					{
						ID: identity.Self, Name: "self", Address: netip.AddrPortFrom(relay.Address.Addr(), relay.Address.Port()%2+1),
						PublicKey: b.key.DerivePublicKey(), Link: fleet.Link{Rate: identity.Rate, Delay: fleet.DefaultLinkDelay},
					},
				})
				return provisional, identity, err
			}
		}
	}
}

// fetchRevision returns the zero membership if the relay has gone silent.
func (b *bootstrap) fetchRevision(ctx context.Context, provisional *fleet.Fleet, identity session.Identity) (membership, error) {
	sessions, err := session.New(identity.Self, b.key, provisional, rand.Reader)
	if err != nil {
		return membership{}, err
	}
	now, random := b.readClock(), mathrand.New(mathrand.NewPCG(mathrand.Uint64(), mathrand.Uint64()))
	layers := network.New(now, network.Config{
		Self: provisional.FindByID(identity.Self), Fleet: provisional, Sessions: mux.New(sessions).GetRoot(), Clocks: new(clockoffset.Estimator), Random: random, RPCRandom: random,
		MaxClockError: b.config.MaxClockError, ToMono: clock.Now.ToMono, MayLackOpenDecisions: func() bool { return false },
	})
	node := fleetsync.New(now, fleetsync.Config{
		Self: identity.Self, Snapshot: fleetsync.NewEmptySnapshot(provisional, b.config.Publishing.parseSigners()), RPC: layers.RPC(), Random: random,
		ListHeardPeers: func(time.Duration) []fleet.StationID { return nil },
	})
	b.logger.Info("a relay has answered; fetching its fleet file", "relay_address", provisional.FindByID(identity.Peer).Address, "id", identity.Self)
	for answeredAt, loggedAt := now.Mono, now.Mono; now.Mono < answeredAt+bootstrapSilence; {
		if receivedBytes, totalBytes := node.GetProgress(); totalBytes > 0 && now.Mono > loggedAt+bootstrapLogInterval {
			loggedAt = now.Mono
			b.logger.Info("fetching a fleet file", "received_bytes", receivedBytes, "total_bytes", totalBytes)
		}
		layers.RunTimers(now)
		for hasNotices := true; hasNotices; {
			_, hasNotices = layers.Poll(now)
		}
		for event, found := layers.RPC().TakeEvent(); found; event, found = layers.RPC().TakeEvent() {
			if event.Kind == rpc.KindFleet {
				node.HandleEvent(now, &event)
			}
			if event.Type == rpc.EventReply {
				answeredAt = now.Mono
			}
		}
		output := node.Advance(now)
		if output.Update != nil {
			member, err := b.applyUpdate(output.Update)
			if err == nil {
				return member, nil
			}
			b.logger.Error("refused the relay's fleet file; waiting for another revision", "error", err)
			node.RefuseUpdate(now, output.Update)
		}
		datagrams, wakeAt := layers.Transmit(now)
		for _, datagram := range datagrams {
			_ = b.sendDatagram(datagram.Payload, datagram.Address) // A failure equals a loss.
		}
		payload, from, err := b.readDatagram(ctx, min(wakeAt, output.WakeAt)-now.Mono)
		if now = b.readClock(); err != nil {
			return membership{}, err
		} else if payload != nil {
			layers.ReceiveOn(now, fleet.Primary, from, payload)
		}
	}
	return membership{}, nil
}

func (b *bootstrap) applyUpdate(update *fleetsync.Update) (membership, error) {
	snapshot, err := update.Apply()
	if err == nil && b.newest != nil {
		snapshot, err = b.newest.AcceptFile(snapshot.Fleet.GetSignedFile().Encode())
	}
	if err != nil {
		return membership{}, fmt.Errorf("verify it: %w", err)
	}
	return findSignedMembership(b.config, snapshot, b.accepted)
}
