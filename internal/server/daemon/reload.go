package daemon

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/server/api"
)

// reloadStep is a part of a reload. Each has its own goroutine, so that a step on a stalled disk
// delays neither another step, which may be a revocation, nor a signal.
type reloadStep struct {
	run func() error
	// next, if set, is requested after each successful run.
	next *reloadStep
	// requests holds at most one, since a run reads the newest files.
	requests chan struct{}
	lastErr  error
}

// reloader applies the files that SIGHUP rereads.
type reloader struct {
	daemon *daemon
	// firstSteps are the steps that no other step requests.
	steps, firstSteps []*reloadStep

	// mutex guards pendingCount, completion and each lastErr.
	mutex        sync.Mutex
	pendingCount int
	// completion is nil while no step is pending.
	completion *reloadCompletion
}

// reloadCompletion has its err once done is closed.
type reloadCompletion struct {
	done chan struct{}
	err  error
}

// startReloader starts goroutines in workers, which end with ctx.
func (d *daemon) startReloader(ctx context.Context, workers *sync.WaitGroup) *reloader {
	r := &reloader{daemon: d}
	addStep := func(run func() error, next *reloadStep) *reloadStep {
		step := &reloadStep{run: run, next: next, requests: make(chan struct{}, 1)}
		r.steps = append(r.steps, step)
		workers.Go(func() { r.runStep(ctx, step) })
		return step
	}
	saveCertificateCopy := func() error {
		d.driver.certificate.saveCopy()
		return nil
	}
	r.firstSteps = []*reloadStep{
		addStep(d.server.reloadNamedTokens, nil),
		addStep(d.server.reloadDefaultToken, nil),
		addStep(d.driver.certificate.replaceServed, addStep(saveCertificateCopy, nil)),
		addStep(d.reloadMembership, addStep(d.saveFleet, nil)),
	}
	workers.Go(func() { d.fleetCopy.retrySaves(ctx, d.member.Load) })
	if d.driver.publisher != nil {
		d.driver.publisher.startWorkers(ctx, workers)
	}
	if listener := d.options.ReloadListener; listener != nil {
		workers.Go(func() { r.serveReloads(ctx, listener, workers) })
	}
	return r
}

// requestReload does not wait for the reload.
func (r *reloader) requestReload() *reloadCompletion {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, step := range r.firstSteps {
		r.requestStep(step)
	}
	if r.completion == nil {
		r.completion = &reloadCompletion{done: make(chan struct{})}
	}
	return r.completion
}

// reloadAndWait returns the errors of all steps.
func (r *reloader) reloadAndWait(ctx context.Context) error {
	completion := r.requestReload()
	select {
	case <-completion.done:
		return completion.err
	case <-time.After(reloadTimeout):
		return fmt.Errorf("it has not ended after %v, and continues; a disk may be stalled", reloadTimeout)
	case <-ctx.Done():
		return api.ErrStopping
	}
}

// requestStep requires mutex.
func (r *reloader) requestStep(step *reloadStep) {
	select {
	case step.requests <- struct{}{}:
		r.pendingCount++
	default:
	}
}

func (r *reloader) runStep(ctx context.Context, step *reloadStep) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-step.requests:
			if err := step.run(); !errors.Is(err, api.ErrStopping) {
				r.completeStep(step, err)
			}
		}
	}
}

func (r *reloader) completeStep(step *reloadStep, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	d := r.daemon
	if step.lastErr = err; err != nil {
		d.logger.Error("reload refused a file; its previous content stays in use", "error", err)
	} else if step.next != nil {
		r.requestStep(step.next)
	}
	var reloadErr error
	for _, other := range r.steps {
		reloadErr = errors.Join(reloadErr, other.lastErr)
	}
	d.driver.metrics.isReloadOK.Set(convertBool(reloadErr == nil))
	if r.pendingCount--; r.pendingCount > 0 {
		return
	}
	if reloadErr == nil {
		d.logger.Info("reloaded", "stations", len(d.driver.GetFleet().Stations()))
	}
	r.completion.err = reloadErr
	close(r.completion.done)
	r.completion = nil
}

func (d *daemon) reloadMembership() error {
	if d.driver.publisher != nil {
		return d.driver.publisher.reloadFiles()
	}
	member, err := chooseFleet(&d.config, d.driver.GetFleet()).requireFile()
	if err != nil {
		return err
	}
	return d.applyMembership(member)
}

// applyMembership replaces the fleet, the key and the UDP address together.
func (d *daemon) applyMembership(member membership) (err error) {
	if member.self.ID != d.self {
		return newFieldError("fleet_file", "the ID of station %s changed from %d to %d", d.config.Station, d.self, member.self.ID)
	}
	if member.self.IsCentre != (d.driver.centre != nil) {
		return newFieldError("fleet_file", "%s would change between station and control centre, which needs a restart", d.config.Station)
	}
	previous := membership{self: d.driver.GetFleet().FindByID(d.self)}
	if member.getUDPAddress(&d.config) == previous.getUDPAddress(&d.config) {
		err = d.driver.setMembership(member)
	} else {
		err = d.setMembershipAndRebind(member)
	}
	if err == nil {
		d.member.Store(&member)
		d.driver.socket.setSourceAddress(member.self.Address.Addr())
	}
	return err
}

// setMembershipAndRebind changes nothing if the new address cannot be bound.
func (d *daemon) setMembershipAndRebind(member membership) error {
	spare, err := listenUDP(member.getUDPAddress(&d.config))
	if err != nil {
		return newFieldError("fleet_file", "the new address of station %s: %w", d.config.Station, err)
	}
	if d.driver.cells != nil {
		err = spare.prepareForPolling()
	}
	if err == nil {
		err = d.driver.setMembership(member)
	}
	if err == nil {
		err = d.driver.callEngine(func(clock.Now) error {
			d.driver.socket.swapBinding(spare)
			return nil
		})
	}
	// Closing waits for the receiver, which may need the engine's mutex.
	return errors.Join(err, spare.close())
}

func (d *daemon) saveFleet() error {
	_ = d.fleetCopy.save(d.member.Load) // The revision is in use all the same.
	d.driver.store.SaveNames()
	return d.saveCentreNames()
}
