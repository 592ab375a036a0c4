package control

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// startupRehearsalAttempts covers a device that has ignored its first request, because that followed another device's response at once.
const startupRehearsalAttempts = 2

// rehearseAction returns at the first device of action that fails its rehearsal.
func (s *switchgear) rehearseAction(ctx context.Context, priority equipment.Priority, action config.Action) error {
	rehearsals, ctx := errgroup.WithContext(ctx)
	for _, name := range listEquipment(action) {
		rehearsals.Go(func() error {
			if err := s.devices[name].Rehearse(ctx, priority, action.Set[name]); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			return nil
		})
	}
	return rehearsals.Wait()
}

// rehearseDevice returns the error of the last attempt.
func (s *switchgear) rehearseDevice(ctx context.Context, priority equipment.Priority, name string) (err error) {
	for range startupRehearsalAttempts {
		if err = s.devices[name].Rehearse(ctx, priority, ""); err == nil {
			break
		}
	}
	return err
}

// groupNamesByAddress returns the names of the devices of each connection.
func (s *switchgear) groupNamesByAddress() map[string][]string {
	namesByAddress := map[string][]string{}
	for _, name := range s.listNames() {
		address := s.devices[name].EstimateLoad("").Address
		namesByAddress[address] = append(namesByAddress[address], name)
	}
	return namesByAddress
}

// watchDevices spares the first votes their rehearsals, and then keeps the catalogue current.
func (c *controller) watchDevices(ctx context.Context) {
	for _, names := range c.switchgear.groupNamesByAddress() {
		c.tasks.Go(func() error {
			overdueAt := time.Now().Add(maxPollDeferral)
			// Each vote rehearses what is left.
			rehearsalCtx, cancel := context.WithCancel(ctx)
			defer cancel()
			priority := equipment.Priority{DueAt: time.Now().Add(time.Hour), ShouldDefer: func(address string, timeout time.Duration) bool {
				shouldDefer := c.shouldDeferPoll(address, timeout, false)
				if shouldDefer && time.Now().After(overdueAt) {
					cancel()
				}
				return shouldDefer
			}}
			for _, name := range names {
				if err := c.switchgear.rehearseDevice(rehearsalCtx, priority, name); err != nil && rehearsalCtx.Err() == nil {
					c.logger.Warn("cannot read a device", "equipment", name, "error", err)
				}
			}
			c.storeCommandHistory()
			c.pollDevices(ctx, names)
			return nil
		})
	}
}
