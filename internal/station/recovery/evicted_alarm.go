package recovery

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

// maxEvictedAlarms is over twice a station's decisions in a day at the fleet's mean rate. Their records stay in the log.
const maxEvictedAlarms = 20_000

// evictedAlarm keeps the open alarms of an unfinished record counted while it has no entry.
type evictedAlarm struct {
	open, alarms alarm.Set
	alarmUntil   time.Duration
	timer        clock.Timer
	members      []fleet.StationID
}

// evictAlarmOnlyEntries frees the oldest alarm-only entries beyond the limit.
func (r *Reconciler) evictAlarmOnlyEntries(now clock.Now) {
	for entry := range r.records.ListExcessAlarmOnly {
		e := r.tracked[entry.GetID()]
		if e.HasPendingWrite() || now.Mono < e.inspectUntil {
			continue
		}
		if r.records.SetAlarmOnly(e.Entry, false); len(r.evicted) >= maxEvictedAlarms {
			e.isRetired = true
			r.timers.Set(&e.timer, now.Mono)
			continue
		}
		id, evicted := e.GetID(), &evictedAlarm{open: e.getOpenAlarms(now), alarms: e.alarms, alarmUntil: e.alarmUntil, members: e.Latest.Spec.Members}
		// The entry returns when an alarm may have ended. addEntry stops the timer.
		evicted.timer.Fire = func(now clock.Now) {
			r.timers.Set(&evicted.timer, now.Mono+lifecycle.ResultLifetime/2)
			if e, err := r.findEntry(now, id); e != nil {
				r.retainEntry(now, e)
			} else if err == nil {
				r.removeEvictedAlarm(id)
			}
		}
		r.timers.Set(&evicted.timer, now.FindNextTime(e.alarmUntil, now.Mono+alarmLifetime))
		r.removeEntry(now, e)
		r.evicted[id] = evicted
	}
}

func (r *Reconciler) removeEvictedAlarm(id decision.ID) {
	if evicted := r.evicted[id]; evicted != nil {
		r.timers.Set(&evicted.timer, clock.Never)
		delete(r.evicted, id)
	}
}
