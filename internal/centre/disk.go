package centre

import (
	"context"
	"errors"
	"time"

	"github.com/pelham-grid/gonogo/client"
)

// indexInterval leaves most of the disk's time to reports, and passes 100 million decisions within an hour.
const indexInterval = 100 * time.Millisecond

// checkDisk also saves the names of a fleet that was loaded during a fault.
func (c *Centre) checkDisk(context.Context) error {
	defer c.Stations.listOwnAlarms() // This dates their onset.
	if err := c.db.CheckDisk(); err != nil {
		return err
	}
	return errors.Join(c.db.CheckSpace(), c.SaveNames())
}

// SaveNames records the names of the current fleet, unless it has done so before.
func (c *Centre) SaveNames() error {
	c.namesMutex.Lock()
	defer c.namesMutex.Unlock()
	stations := c.GetFleet()
	if stations == c.namedFleet {
		return nil
	}
	err := c.db.SaveNames(c.config.ReadClock(), stations)
	if err == nil {
		c.namedFleet = stations
	}
	return err
}

func (c *Centre) pruneHistory(ctx context.Context) error {
	// On a full disk the next run must not be an hour away.
	for c.db.GetFault() != nil {
		select {
		case <-time.After(diskCheckInterval):
		case <-ctx.Done():
			return nil
		}
	}
	return c.db.DeleteExpired(ctx, c.config.ReadClock())
}

func (c *Centre) indexMigratedHistory(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.repeatTask(ctx, indexInterval, "index the history of an earlier version", func(context.Context) error {
		isComplete, err := c.db.IndexMigratedSummaries(c.config.ReadClock())
		if isComplete {
			cancel()
		}
		return err
	})
}

// GetDiskFault returns why the centre cannot store anything now, or nil.
func (c *Centre) GetDiskFault() error { return c.db.GetFault() }

// findAlarmLossReason returns why the centre may lack alarms that stations have sent, or the empty string.
func (m *StationMonitor) findAlarmLossReason() string {
	if fault := m.db.GetFault(); fault != nil {
		return fault.Error()
	}
	if m.db.IsIncomplete() {
		return "the centre's database is damaged, and may lack alarms; export what is readable, move centre/ away and restart"
	}
	return ""
}

func (m *StationMonitor) findNotReadyReason() string {
	reason := m.findAlarmLossReason()
	if reason == "" && m.db.IsShortOfSpace() {
		return "the disk is nearly full, so stations send only alarms and keep their other records"
	}
	return reason
}

// listOwnAlarms keeps the list of alarms from being empty while it may be incomplete.
func (m *StationMonitor) listOwnAlarms() []client.Alarm {
	reason, name := m.findAlarmLossReason(), m.node.GetFleet().FindByID(m.self).Name
	if reason == "" {
		m.ownAlarmRaisedAt.Store(nil)
		return nil
	}
	raisedAt := m.ownAlarmRaisedAt.Load()
	if raisedAt == nil {
		raisedAt = new(m.readClock().Truncate(time.Millisecond).UTC())
		m.ownAlarmRaisedAt.Store(raisedAt)
	}
	state := &client.StationState{Name: name, NotReadyReason: reason, Alarms: []client.AlarmType{client.AlarmNotReady}}
	return []client.Alarm{{Type: client.AlarmNotReady, Stations: []string{name}, Station: state, RaisedAt: *raisedAt, Detail: reason}}
}

// errorGracePeriod lets a call that has ended with its context return its own error, which says more.
const errorGracePeriod = 300 * time.Millisecond

// runUntilCancelled abandons run when ctx ends, since a write to a stalled disk cannot be interrupted.
func runUntilCancelled(ctx context.Context, run func() error) error {
	result := make(chan error, 1)
	go func() { result <- run() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-time.After(errorGracePeriod):
		return ctx.Err()
	}
}
