package daemon

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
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
	queriesPerInterval                 = 4
	// A server that had no usable revision is left alone for up to maxServerBackoff, and with each repeat for refetchDelayFactor
	// times the length of its fetch more.
	maxServerBackoff, refetchDelayFactor = time.Minute, 10
	// While the node waits, it logs after firstLogDelay and then in each bootstrapLogInterval.
	firstLogDelay, bootstrapLogInterval = 2 * time.Second, time.Minute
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
	// sendErr is the result of the last send.
	sendErr error
}

// fleetServer is a node that a bootstrap asks.
type fleetServer struct {
	*fleet.Station
	// failureCount fetches have given no usable revision, and the next may begin at retryAt.
	failureCount int
	retryAt      time.Time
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
	d.logger.Warn("fetching a fleet file, since none on the disk is usable", "cause", start.describeFetchCause())
	b := &bootstrap{config: &d.config, logger: d.logger, readClock: d.options.Clock, accepted: accepted, newest: start.newest}
	fetchContext, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		member, err = b.fetchMembership(fetchContext, relays)
	}()
	reloaded, isStopped := d.waitForFetch(ctx, done)
	cancel()
	<-done
	switch d.bootstrapBytes = b.wireBytes; {
	case isStopped:
		return membership{}, errStoppedWhileFetching
	case reloaded != nil:
		return *reloaded, nil
	default:
		return member, err
	}
}

// waitForFetch serves reloads until done is closed, or one of them finds a usable fleet on the disk, which it returns.
func (d *daemon) waitForFetch(ctx context.Context, done <-chan struct{}) (reloaded *membership, isStopped bool) {
	results, hasReloaded := make(chan membership, 1), atomic.Bool{}
	reload := func() error {
		hasReloaded.Store(true)
		choice := chooseFleet(&d.config, d.fleetCopy.saved)
		if choice.unusableErr != nil {
			err := fmt.Errorf("the node goes on fetching a fleet file: %w", cmp.Or(choice.fileErr, choice.unusableErr))
			d.logger.Error("reload found no usable fleet file", "error", err)
			return err
		}
		select {
		case results <- choice.member:
		default:
		}
		return choice.fileErr
	}
	defer func() { d.isReloadDue = d.isReloadDue || hasReloaded.Load() }()
	if listener := d.options.ReloadListener; listener != nil {
		var workers sync.WaitGroup
		workers.Go(func() { acceptReloads(listener, &workers, reload) })
		defer func() {
			_ = listener.SetDeadline(time.Now()) // It fails only on a closed listener, which ends the loop too.
			workers.Wait()
			_ = listener.SetDeadline(time.Time{})
		}()
	}
	for {
		select {
		case <-done:
			return nil, ctx.Err() != nil
		case member := <-results:
			return &member, false
		case received := <-d.options.Signals:
			if received != syscall.SIGHUP {
				return nil, true
			}
			_ = reload() // It has logged a failure.
		}
	}
}

// fetchMembership asks relays in turn, since any of them may lack the revision or have another key by now.
func (b *bootstrap) fetchMembership(ctx context.Context, relays []*fleet.Station) (member membership, err error) {
	// Without listen_address the node's port is not known yet. The relay answers to any.
	var address *net.UDPAddr
	if b.config.ListenAddress != "" {
		address = net.UDPAddrFromAddrPort(netip.MustParseAddrPort(b.config.ListenAddress))
	}
	if b.connection, err = net.ListenUDP("udp", address); err != nil {
		return member, &fieldError{field: "listen_address", cause: err}
	}
	defer b.connection.Close()
	servers := make([]*fleetServer, len(relays))
	for index, relay := range relays {
		servers[index] = &fleetServer{Station: relay}
	}
	for startedAt, logAt := time.Now(), time.Now().Add(firstLogDelay); member.fleet == nil && err == nil; {
		if b.key, err = fleet.LoadPrivateKey(b.config.KeyFile); err != nil {
			return member, &fieldError{field: "key_file", cause: err}
		}
		// Those that were asked last go to the end.
		asked := slices.DeleteFunc(slices.Clone(servers), func(server *fleetServer) bool { return time.Now().Before(server.retryAt) })
		asked = asked[:min(len(asked), queriesPerInterval)]
		servers = append(slices.DeleteFunc(servers, func(server *fleetServer) bool { return slices.Contains(asked, server) }), asked...)
		member, err = b.queryServers(ctx, asked, time.Now().Add(min(minQueryInterval+time.Since(startedAt)/4, maxQueryInterval)))
		if member.fleet == nil && err == nil && time.Now().After(logAt) {
			logAt = time.Now().Add(bootstrapLogInterval)
			b.logger.Warn("no relay answers with a usable fleet file; check its address and key, and that a revision with this node's name and public key has been published",
				"relay_address", relays[0].Address, "public_key", b.key.DerivePublicKey(), "send_error", b.sendErr)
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

// sendDatagram treats a failure as a loss.
func (b *bootstrap) sendDatagram(payload []byte, to netip.AddrPort) {
	b.wireBytes += uint64(len(payload) + transport.HeaderBytes)
	_, b.sendErr = b.connection.WriteToUDPAddrPort(payload, to)
}

// queryServers fetches from the first of servers that answers. Without a usable revision it returns the zero membership, no earlier than endAt.
func (b *bootstrap) queryServers(ctx context.Context, servers []*fleetServer, endAt time.Time) (member membership, err error) {
	queries := make([]*session.IdentityQuery, len(servers))
	for index, server := range servers {
		if queries[index], err = session.NewIdentityQuery(b.key, server.PublicKey, rand.Reader); err != nil {
			return member, &fieldError{field: "publishing.relay_key", cause: err}
		}
		b.sendDatagram(queries[index].Datagram, server.Address)
	}
	for member.fleet == nil && err == nil && time.Now().Before(endAt) {
		var payload []byte
		payload, _, err = b.readDatagram(ctx, time.Until(endAt))
		for index, query := range queries {
			if identity, isValid := query.ParseAnswer(payload); isValid {
				server, startedAt := servers[index], time.Now()
				member, err = b.fetchRevision(ctx, server.Station, identity)
				// A whole file that is refused must not use up a metered link.
				delay := min(time.Second<<min(server.failureCount, 8), maxServerBackoff) + time.Duration(server.failureCount)*refetchDelayFactor*time.Since(startedAt)
				server.failureCount, server.retryAt, queries = server.failureCount+1, time.Now().Add(delay), nil
				break
			}
		}
	}
	return member, err
}

// fetchRevision returns the zero membership if relay has no usable revision, or has gone silent.
func (b *bootstrap) fetchRevision(ctx context.Context, relay *fleet.Station, identity session.Identity) (membership, error) {
	// As a centre, the relay gets no traffic but the calls. Nothing is sent to the own address.
	provisional, err := fleet.New([]fleet.Station{
		{ID: identity.Peer, Name: "relay", Address: relay.Address, PublicKey: relay.PublicKey, IsCentre: true},
		{
			ID: identity.Self, Name: "self", Address: netip.AddrPortFrom(relay.Address.Addr(), relay.Address.Port()%2+1),
			PublicKey: b.key.DerivePublicKey(), Link: fleet.Link{Rate: identity.Rate, Delay: fleet.DefaultLinkDelay},
		},
	})
	if err != nil {
		return membership{}, err
	}
	// A node that has an earlier revision fetches only the changes.
	base := b.newest
	if base == nil || base.Fleet.FindByID(identity.Self) == nil {
		base = fleetsync.NewEmptySnapshot(provisional, b.config.Publishing.parseSigners())
	}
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
		Self: identity.Self, Snapshot: base, RPC: layers.RPC(), Random: random,
		ListHeardPeers: func(time.Duration) []fleet.StationID { return nil },
	})
	node.Fetch(identity.Peer)
	b.logger.Info("a relay has answered; fetching its fleet file", "relay_address", relay.Address, "id", identity.Self)
	for loggedAt := now.Mono; node.IsFetching(); {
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
		}
		output := node.Advance(now)
		if output.Update != nil {
			member, err := b.applyUpdate(output.Update)
			if err != nil {
				b.logger.Error("refused the relay's fleet file; waiting for another revision", "error", err)
				return membership{}, nil
			}
			return member, nil
		}
		datagrams, wakeAt := layers.Transmit(now)
		for _, datagram := range datagrams {
			b.sendDatagram(datagram.Payload, datagram.Address)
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
	if err == nil && b.newest != nil && update.Base != b.newest {
		snapshot, err = b.newest.AcceptFile(snapshot.Fleet.GetSignedFile().Encode())
	}
	if err != nil {
		return membership{}, fmt.Errorf("verify it: %w", err)
	}
	b.newest = snapshot
	return findSignedMembership(b.config, snapshot, b.accepted)
}
