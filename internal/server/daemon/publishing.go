package daemon

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/fleetsync"
	"github.com/pelham-grid/gonogo/internal/server/api"
)

// publisher applies the signed revisions that come from the network, from the API and from fleet_file. It is safe for concurrent use.
type publisher struct {
	daemon *daemon
	// updates holds the engine's newest Output.FleetUpdate, and saves a request to save the fleet.
	updates chan *fleetsync.Update
	saves   chan struct{}
	// mutex makes each revision follow the one that it was checked against. No disk is used while it is held.
	mutex    sync.Mutex
	refusals *prometheus.CounterVec
}

func newPublisher(d *daemon) *publisher {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix(metricPrefix, d.driver.metrics.registry))
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "fleet_serial", Help: "Serial number of the fleet file in use."},
		func() float64 { return float64(d.driver.GetFleet().GetSerial()) })
	p := &publisher{
		daemon: d, updates: make(chan *fleetsync.Update, 1), saves: make(chan struct{}, 1),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{Name: "fleet_revisions_refused_total", Help: "Revisions of the fleet file that were refused."}, []string{"reason"}),
	}
	for _, reason := range fleetsync.Reasons {
		p.refusals.WithLabelValues(string(reason))
	}
	return p
}

// queueUpdate does not block. Its caller holds the engine's mutex. An update that still waits is for an earlier snapshot.
func (p *publisher) queueUpdate(update *fleetsync.Update) {
	select {
	case <-p.updates:
	default:
	}
	p.updates <- update
}

// startWorkers starts goroutines that end with ctx. A stalled disk stops only the one that saves.
func (p *publisher) startWorkers(ctx context.Context, workers *sync.WaitGroup) {
	workers.Go(func() { serveQueue(ctx, p.updates, p.applyUpdate) })
	workers.Go(func() {
		serveQueue(ctx, p.saves, func(struct{}) {
			if err := p.daemon.saveFleet(); err != nil {
				p.daemon.logger.Error("cannot save the stations' names", "error", err)
			}
		})
	})
}

func serveQueue[T any](ctx context.Context, queue <-chan T, handle func(T)) {
	for {
		select {
		case <-ctx.Done():
			return
		case item := <-queue:
			handle(item)
		}
	}
}

func (p *publisher) applyUpdate(update *fleetsync.Update) {
	d := p.daemon
	err := p.applyRevision(func(current *fleetsync.Snapshot) (*fleetsync.Snapshot, error) {
		if update.Base != current {
			return current, nil
		}
		return update.Apply()
	})
	if err == nil {
		select {
		case p.saves <- struct{}{}:
		default:
		}
	} else if !errors.Is(err, api.ErrStopping) {
		d.logger.Error("refused a published fleet file", "peer_id", update.Peer, "reason", fleetsync.GetReason(err), "error", err)
		_ = d.driver.callEngine(func(now clock.Now) error { // It fails only after stop.
			d.driver.engine.FleetSync().RefuseUpdate(now, update)
			return nil
		})
	}
}

// applyRevision makes the result of getNext the node's fleet, with the key that the node has in use.
func (p *publisher) applyRevision(getNext func(current *fleetsync.Snapshot) (*fleetsync.Snapshot, error)) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	current := p.daemon.member.Load()
	next, err := getNext(current.snapshot)
	if err == nil && next != current.snapshot {
		var member membership
		if member, err = matchMembership(&p.daemon.config, next.Fleet, current.key); err == nil {
			member.snapshot = next
			err = p.setMembership(member)
		}
	}
	return p.countRefusal(err)
}

func (p *publisher) countRefusal(err error) error {
	if err != nil && !errors.Is(err, api.ErrStopping) {
		p.refusals.WithLabelValues(string(fleetsync.GetReason(err))).Inc()
	}
	return err
}

// setMembership requires mutex.
func (p *publisher) setMembership(member membership) error {
	d := p.daemon
	previous := d.member.Load().snapshot
	if err := d.applyMembership(member); err != nil {
		return err
	}
	if member.snapshot != previous {
		d.logger.Info("applied a fleet file", "serial", member.fleet.GetSerial(), "revision", member.fleet.GetRevision(), "stations", len(member.fleet.Stations()))
	}
	return d.driver.callEngine(func(now clock.Now) error {
		d.driver.engine.FleetSync().SetSnapshot(now, member.snapshot)
		return nil
	})
}

// reloadFiles reads fleet_file and the key file, again if a revision has arrived meanwhile.
func (p *publisher) reloadFiles() (err error) {
	for isDone := false; !isDone; {
		current := p.daemon.member.Load().snapshot
		var next *fleetsync.Snapshot
		var member membership
		if next, err = loadSignedFile(&p.daemon.config, current); err != nil {
			return p.countRefusal(err)
		} else if member, err = findSignedMembership(&p.daemon.config, next, nil); err != nil {
			return err
		}
		p.mutex.Lock()
		if isDone = p.daemon.member.Load().snapshot == current; isDone {
			err = p.setMembership(member)
		}
		p.mutex.Unlock()
	}
	if err == nil {
		err = p.confirmCopiedFile()
	}
	return err
}

// confirmCopiedFile takes a fleet_file that has been written since the start, and holds the revision in use, for the newest.
// That is how an operator starts a tower that reaches no node that has caught up.
func (p *publisher) confirmCopiedFile() error {
	d := p.daemon
	if !isFileReplaced(d.config.FleetFile, d.fleetCopy.fleetFileAtStart) {
		return nil
	}
	content, _ := readFleetText(d.config.FleetFile) // A file that cannot be read confirms nothing.
	if file := fleet.SplitSignature(content); file == nil || file.Signature != d.member.Load().fleet.GetSignedFile().Signature {
		return nil
	}
	return d.driver.callEngine(func(clock.Now) error {
		d.driver.engine.FleetSync().ConfirmRevision()
		return nil
	})
}

// ListOtherCentres is api.Publisher.ListOtherCentres.
func (d *driver) ListOtherCentres() (centres []client.CentreState) {
	p := d.publisher
	if p == nil {
		return nil
	}
	_ = d.callEngine(func(clock.Now) error { // It fails only after stop.
		for _, centre := range d.GetFleet().ListCentres() {
			state := client.CentreState{Name: centre.Name}
			if revision, isKnown := d.engine.FleetSync().GetCentreRevision(centre.ID); isKnown {
				state.FleetRevision = revision.String()
			}
			if centre.ID != p.daemon.self {
				centres = append(centres, state)
			}
		}
		return nil
	})
	return centres
}

// PublishFleet is api.Publisher.PublishFleet.
func (d *driver) PublishFleet(content []byte) error {
	p := d.publisher
	if p == nil {
		return decision.NewError(decision.CodeConflict, "", "this centre has no publishing.signers in its configuration, so it cannot verify a revision")
	}
	err := p.applyRevision(func(current *fleetsync.Snapshot) (*fleetsync.Snapshot, error) { return current.AcceptFile(content) })
	switch reason := fleetsync.GetReason(err); {
	case errors.Is(err, api.ErrStopping):
		return err
	case err != nil && (reason == fleetsync.ReasonOutdated || reason == fleetsync.ReasonUnusable):
		return decision.NewError(decision.CodeConflict, "", "the centre refuses the fleet file: %v", err)
	case err != nil:
		return decision.NewError(decision.CodeInvalid, "", "the centre refuses the fleet file: %v", err)
	}
	if err := errors.Join(p.daemon.fleetCopy.save(p.daemon.member.Load), p.daemon.saveFleet()); err != nil {
		return fmt.Errorf("the revision is in use and spreads, but is not on the centre's disk yet: %w", err)
	}
	return nil
}
