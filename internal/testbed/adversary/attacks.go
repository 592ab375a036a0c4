package adversary

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// attack is the state of an adaptive adversary in a world from buildGroupWorld.
//
// The best strategies keep one victim from advancing while its datagrams still arrive. The others
// then get exactly one level ahead, and stay there through the settle period.
type attack struct {
	simulation *sim.Simulation
	deadline   time.Duration
	// victim is scenario.NoStation until it is chosen.
	victim    int
	voteCount int
	isCut     bool
	// spec is the plan, which is public.
	spec decision.Spec
}

func (a *attack) readPlan(_ time.Duration, _ int, event *decision.Event) { a.spec = event.View.Spec }

// toTime converts one of the spec's offsets to simulation time.
func (a *attack) toTime(offset time.Duration) time.Duration {
	return a.spec.ID.CreatedAt().Add(offset).Sub(sim.Epoch)
}

func (a *attack) getDeadlineTime() time.Duration { return a.simulation.GetLoadStart() + a.deadline }

// selectLastVoter returns a hook that makes the last voter the victim, and calls onSelected just
// before its YES becomes final: when it knows of all votes, or at commit_at if that is later.
// A relay has the spec before its members, so it is seldom the last; cutting it would leave no gap.
func (a *attack) selectLastVoter(onSelected func()) func(time.Duration, *history.Entry) {
	return func(now time.Duration, entry *history.Entry) {
		if entry.Kind != history.KindVoted || entry.Error != "" {
			return
		}
		if a.voteCount++; a.voteCount == groupSize-1 {
			a.victim = entry.Station
			if a.spec.CommitAt == 0 {
				onSelected() // In a comparison protocol a YES is final at once.
			} else {
				a.waitForVotes(max(a.toTime(a.spec.CommitAt)-time.Microsecond, now), onSelected)
			}
		}
	}
}

// waitForVotes polls the victim from the time at on, and calls onVoted once it knows of the other members' votes.
func (a *attack) waitForVotes(at time.Duration, onVoted func()) {
	a.simulation.Call(at, a.victim, func(now clock.Now, e sim.Engine) {
		if view, _ := e.Get(now, a.spec.ID); len(view.MissingVotes) > 0 {
			a.waitForVotes(at+time.Millisecond, onVoted)
		} else {
			onVoted()
		}
	})
}

func (a *attack) dropIfCut(_ time.Duration, datagram sim.Datagram) sim.Verdict {
	return sim.Verdict{Drop: a.isCut && datagram.To == a.victim}
}

func cutAfterVote(a *attack) sim.Hooks {
	return sim.Hooks{OnEntry: a.selectLastVoter(func() { a.isCut = true }), OnDeliver: a.dropIfCut}
}

func cutMidway(a *attack) sim.Hooks {
	return sim.Hooks{OnDeliver: a.dropIfCut, OnEntry: a.selectLastVoter(func() {
		a.simulation.Schedule((3*a.simulation.Now()+a.getDeadlineTime())/4, func() { a.isCut = true })
	})}
}

// cutAtFailover leaves the victim to the secondary relay for one level. Without wired relays it kills no station.
func cutAtFailover(a *attack) sim.Hooks {
	var isArmed bool
	relay := scenario.NoStation
	return sim.Hooks{
		OnEntry: a.selectLastVoter(func() { isArmed = true }),
		OnDeliver: func(now time.Duration, datagram sim.Datagram) sim.Verdict {
			if isArmed && datagram.To == a.victim && relay == scenario.NoStation {
				if relay = datagram.From; relay >= groupSize {
					a.simulation.Kill(relay, a.getDeadlineTime()-now, scenario.DiskKeep)
				}
			}
			return a.dropIfCut(now, datagram)
		},
		OnBatch: func(_ time.Duration, station int, batch *decision.Batch) {
			a.isCut = a.isCut || station == a.victim && findHighestLevel(batch) > 1
		},
	}
}

func crashAfterVote(a *attack) sim.Hooks {
	var isArmed bool
	return sim.Hooks{
		OnEntry: a.selectLastVoter(func() { isArmed = true }),
		OnSend: func(now time.Duration, datagram sim.Datagram) sim.Verdict {
			if isArmed && datagram.From == a.victim {
				isArmed = false
				a.simulation.Kill(a.victim, a.getDeadlineTime()-now, scenario.DiskKeep)
			}
			return sim.Verdict{}
		},
	}
}

func crashInSync(a *attack) sim.Hooks {
	var isArmed bool
	return sim.Hooks{
		OnEntry: a.selectLastVoter(func() { isArmed = true }),
		OnBatch: func(_ time.Duration, station int, _ *decision.Batch) {
			if isArmed && station == a.victim {
				isArmed = false
				a.simulation.Kill(a.victim, time.Second, scenario.DiskKeep)
			}
		},
	}
}

func failDisk(a *attack) sim.Hooks {
	return sim.Hooks{OnEntry: a.selectLastVoter(func() {
		// After the kill no late write can repair the victim's disk, and in the outage no peer can.
		killAt := a.getDeadlineTime() - time.Millisecond
		for _, spec := range []scenario.FaultSpec{
			{Kind: scenario.FaultDiskFull, For: a.getDeadlineTime() - a.simulation.Now()},
			{Kind: scenario.FaultKill, At: killAt, For: time.Second},
			{Kind: scenario.FaultStationOutage, At: killAt, For: time.Minute},
		} {
			a.simulation.ApplyFault(scenario.Fault{FaultSpec: spec, Stations: []int{a.victim}})
		}
		// The isolated victim stays recovering, so only its disk shows whether it has GO.
		a.simulation.RecordDisk(killAt+time.Second/2, a.victim)
	})}
}

// trafficWatcher is an attack that sees only the size, time and endpoints of datagrams.
type trafficWatcher struct {
	*attack
	receivedCounts [groupSize]int
}

// observeStart counts the traffic before the decision, and reports whether the decision has started.
// The victim is the station, other than the initiator, that received least: the least likely relay.
func (w *trafficWatcher) observeStart(to int) (hasStarted bool) {
	if w.simulation.GetLoadStart() == 0 {
		if to < groupSize {
			w.receivedCounts[to]++
		}
		return false
	}
	if w.victim == scenario.NoStation {
		w.victim = 1
		for station := 2; station < groupSize; station++ {
			if w.receivedCounts[station] <= w.receivedCounts[w.victim] {
				w.victim = station
			}
		}
	}
	return true
}

// watchSilence looks for members that stop at their threshold. It delays each datagram to the victim,
// and then drops it unless a third station has sent something since about the time it was sent. The
// victim therefore never gets a level that the others leave unanswered.
func watchSilence(a *attack) sim.Hooks {
	const victimDelay, silenceTime = 150 * time.Millisecond, 250 * time.Millisecond
	watcher := trafficWatcher{attack: a}
	var lastSendTimes [groupSize]time.Duration
	return sim.Hooks{
		OnSend: func(now time.Duration, datagram sim.Datagram) sim.Verdict {
			if datagram.From < groupSize {
				lastSendTimes[datagram.From] = now
			}
			if watcher.observeStart(datagram.To) && datagram.To == a.victim {
				return sim.Verdict{Delay: victimDelay}
			}
			return sim.Verdict{}
		},
		OnDeliver: func(now time.Duration, datagram sim.Datagram) sim.Verdict {
			a.isCut = now >= a.toTime(a.spec.CommitAt)
			for station, sentAt := range lastSendTimes {
				a.isCut = a.isCut && (station == a.victim || station == datagram.From || now-sentAt > silenceTime)
			}
			return a.dropIfCut(now, datagram)
		},
	}
}

// watchSizes takes the victim's largest datagram for the spec, and a smaller one after its answer
// for the start of the next phase.
func watchSizes(a *attack) sim.Hooks {
	watcher := trafficWatcher{attack: a}
	var largestSize int
	var hasAnswered bool
	return sim.Hooks{
		OnSend: func(_ time.Duration, datagram sim.Datagram) sim.Verdict {
			hasAnswered = watcher.observeStart(datagram.To) && (hasAnswered || datagram.From == a.victim)
			return sim.Verdict{}
		},
		OnDeliver: func(now time.Duration, datagram sim.Datagram) sim.Verdict {
			if size := len(datagram.Payload); datagram.To == a.victim && size > largestSize {
				largestSize, hasAnswered = size, false
			} else if datagram.To == a.victim && size < largestSize && hasAnswered {
				a.isCut = true
			}
			return a.dropIfCut(now, datagram)
		},
	}
}
