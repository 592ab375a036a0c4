package recovery

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// maxParkedAlarms is over twice a station's decisions in a day at the fleet's mean rate. Their records stay in the log.
const maxParkedAlarms = 20_000

// parkedAlarm keeps the open alarms of an unfinished record counted while it has no entry.
type parkedAlarm struct {
	open, alarms alarmSet
	alarmUntil   time.Duration
	timer        clock.Timer
	members      []fleet.StationID
}

// parkDormantEntries frees the oldest dormant entries beyond the limit.
func (r *Reconciler) parkDormantEntries(now clock.Now) {
	for element := r.dormant.Front(); element != nil && r.dormant.Len() > maxDormantEntries; {
		e := element.Value.(*entry)
		if element = element.Next(); e.isDirty || e.isWriting || now.Mono < e.inspectUntil {
			continue
		}
		if r.setDormant(e, false); len(r.parked) >= maxParkedAlarms {
			e.isRetired = true
			r.timers.Set(&e.timer, now.Mono)
			continue
		}
		id, parked := e.getID(), &parkedAlarm{open: r.getOpenAlarms(now, e), alarms: e.alarms, alarmUntil: e.alarmUntil, members: e.latest.Spec.Members}
		// The entry returns when an alarm may have ended. addEntry stops the timer.
		parked.timer.Fire = func(now clock.Now) {
			r.timers.Set(&parked.timer, now.Mono+resultLifetime/2)
			if e, err := r.findEntry(now, id); e != nil {
				r.retainEntry(now, e)
			} else if err == nil {
				r.removeParkedAlarm(id)
			}
		}
		r.timers.Set(&parked.timer, now.FindNextTime(e.alarmUntil, now.Mono+alarmLifetime))
		r.removeEntry(now, e)
		r.parked[id] = parked
	}
}

func (r *Reconciler) removeParkedAlarm(id decision.ID) {
	if parked := r.parked[id]; parked != nil {
		r.timers.Set(&parked.timer, clock.Never)
		delete(r.parked, id)
	}
}

func addAlarmCounts(counts *decision.AlarmCounts, open alarmSet) {
	counts.Unconfirmed += encodeFlag(open&alarmUnconfirmed != 0, 1)
	counts.Failed += encodeFlag(open&alarmFailed != 0, 1)
	counts.Missed += encodeFlag(open&alarmMissed != 0, 1)
	counts.TimeUnverified += encodeFlag(open&alarmTimeUnverified != 0, 1)
	counts.Split += encodeFlag(open&alarmSplit != 0, 1)
}
