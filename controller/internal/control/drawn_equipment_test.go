package control

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
)

var (
	drawnSeedCount = flag.Uint64("drawn-seeds", 8, "the number of seeds of TestDrawnEquipment")
	drawsFaults    = flag.Bool("drawn-faults", true, "false leaves the faults out of TestDrawnEquipment")
)

const drawnActions = `actions:
  close 1: {members: any, set: {Q1: closed}, require: {Q4: open}}
  open 1: {members: any, set: {Q1: open}}
  close 2: {members: any, set: {Q2: closed}, require: {Q4: open}}
  open 2: {members: any, set: {Q2: open}}
  close 3: {members: any, set: {Q3: closed}}
  open 3: {members: any, set: {Q3: open}}
  energize: {members: any, set: {Q1: closed, Q2: closed}, require: {Q4: open}, require_before: {line: dead}}
  open all: {members: any, set: {Q1: open, Q2: open, Q3: open}}
  earth: {members: any, set: {Q4: closed}, require: {Q1: open, Q2: open, line: dead}}
  unearth: {members: any, set: {Q4: open}}
`

// drawnRun is one station with its controller and its bay.
type drawnRun struct {
	*substation
	bay                    *bay
	api                    *timedStation
	settings               *config.Config
	bayAddress, apiAddress string
	// stopProcess ends the controller, and returns once it has exited.
	stopProcess func(isCrash bool)
	openedCount int
	// random is for the one fault that is running.
	random *rand.Rand
	// mayBeUnforeseen means that the bay is a Modbus server that runs one command at a time, and that has yet to cost a command.
	// Nothing tells it from another before that.
	mayBeUnforeseen bool
}

// startProcess starts a controller. After a crash nothing of it reaches the network or the next process's directory.
func (r *drawnRun) startProcess() {
	var hasCrashed atomic.Bool
	var connections sync.Map
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := r.network.DialContext(ctx, network, address)
		if err == nil {
			if connections.Store(connection, true); hasCrashed.Load() {
				return nil, errors.Join(syscall.ENETDOWN, connection.Close())
			}
		}
		return connection, err
	}
	closeConnections := func() {
		hasCrashed.Store(true)
		for connection := range connections.Range {
			connection.(net.Conn).Close()
		}
	}
	station, err := client.New(client.Config{Address: r.apiAddress, HTTPClient: &http.Client{Transport: &http.Transport{DialContext: dial}}})
	require.NoError(r.t, err)
	settings := *r.settings
	settings.Dial = dial
	ctx, cancel := context.WithCancel(r.ctx)
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		assert.ErrorIs(r.t, Run(ctx, station, &settings, r.logger.With("process", filepath.Base(settings.Directory))), context.Canceled)
		closeConnections()
	}()
	r.t.Cleanup(func() { cancel(); <-exited })
	r.stopProcess = func(isCrash bool) {
		if cancel(); !isCrash {
			<-exited
			return
		}
		closeConnections()
		content, err := os.ReadFile(filepath.Join(settings.Directory, "state.json"))
		r.settings.Directory = r.t.TempDir()
		require.NoError(r.t, errors.Join(err, os.WriteFile(filepath.Join(r.settings.Directory, "state.json"), content, 0o600)))
	}
}

// drawnFault starts at the opening of a decision, and returns once it has ended.
type drawnFault struct {
	name string
	// mayCostCommands permits a partial switch, since the fault follows commit_at.
	mayCostCommands bool
	run             func(r *drawnRun, commitAt, executeAt time.Time)
}

func (r *drawnRun) updateBayAt(at time.Time, edit func(*bay)) {
	time.Sleep(time.Until(at))
	r.bay.update(func() { edit(r.bay) })
}

func failMeterOfLiveLine(b *bay) { b.hasMeterFailed, b.isFedRemotely = true, true }

func loseBriefly(r *drawnRun, _, executeAt time.Time) {
	time.Sleep(time.Until(executeAt) - 100*time.Millisecond)
	r.network.losePackets(r.bayAddress, 600*time.Millisecond)
}

func delaySelect(r *drawnRun, commitAt, _ time.Time) {
	r.updateBayAt(commitAt, func(b *bay) { b.selectDelay = 600 * time.Millisecond })
}

func earthDuringOutage(r *drawnRun, commitAt, executeAt time.Time) {
	r.updateBayAt(commitAt, func(b *bay) { b.outageEndsAt = executeAt })
	r.updateBayAt(executeAt.Add(-time.Second), func(b *bay) { b.setPosition(earthingSwitch, true) })
}

var drawnFaults = []drawnFault{
	{"meter fails before the vote", false, func(r *drawnRun, _, _ time.Time) { r.updateBayAt(time.Now(), failMeterOfLiveLine) }},
	{"meter fails after commit_at", true, func(r *drawnRun, commitAt, _ time.Time) {
		r.updateBayAt(commitAt.Add(time.Second), failMeterOfLiveLine)
	}},
	{"earthed during an outage", true, earthDuringOutage},
	{"brief loss", false, loseBriefly},
	{"late select", false, delaySelect},
	{"longer loss", true, func(r *drawnRun, _, executeAt time.Time) {
		time.Sleep(time.Until(executeAt) + r.bay.responseTime*3)
		r.network.losePackets(r.bayAddress, 2500*time.Millisecond)
	}},
	{"held command", true, func(r *drawnRun, commitAt, _ time.Time) {
		r.updateBayAt(commitAt, func(b *bay) { b.commandHoldTime = drawOne(r.random, time.Second, 3*time.Second, 4500*time.Millisecond) })
	}},
	{"local control and a late trip", true, func(r *drawnRun, commitAt, executeAt time.Time) {
		r.updateBayAt(commitAt.Add(time.Second), func(b *bay) { b.switches[1].isLocal = true })
		r.updateBayAt(executeAt.Add(4*time.Second), func(b *bay) { b.setPosition(1, false) })
	}},
	{"restart after commit_at", false, func(r *drawnRun, commitAt, executeAt time.Time) {
		time.Sleep(time.Until(drawOne(r.random, commitAt.Add(time.Second), executeAt.Add(-time.Second), executeAt.Add(500*time.Millisecond))))
		r.stopProcess(false)
		time.Sleep(3 * time.Second)
		r.startProcess()
	}},
	{"crash with a held command", true, func(r *drawnRun, commitAt, executeAt time.Time) {
		r.updateBayAt(commitAt, func(b *bay) { b.commandHoldTime = drawOne(r.random, 0, 4*time.Second) })
		time.Sleep(time.Until(executeAt) + 300*time.Millisecond)
		r.stopProcess(true)
		time.Sleep(drawOne(r.random, 100*time.Millisecond, 6*time.Second))
		r.startProcess()
	}},
}

// runActions opens a decision for each of actions, the second up to 2 s after the first, and judges them by what the bay has seen.
func (r *drawnRun) runActions(fault drawnFault, secondDelay time.Duration, actions ...string) (completedCount int) {
	commitAt := time.Now().Add(4 * time.Second)
	executeAt := commitAt.Add(4 * time.Second)
	var faults sync.WaitGroup
	if fault.run != nil {
		faults.Go(func() { fault.run(r, commitAt, executeAt) })
	}
	var firstCommandIndex int
	r.bay.update(func() { firstCommandIndex = len(r.bay.commands) })
	time.Sleep(time.Millisecond)
	var ids []string
	for index, action := range actions {
		r.openedCount++
		ids = append(ids, fmt.Sprintf("%03d", r.openedCount))
		r.api.openDecision(ids[index], action, commitAt, executeAt.Add(time.Duration(index)*secondDelay))
	}
	r.logger.Info("opened", "decisions", ids, "actions", actions, "fault", fault.name, "execute_at", executeAt)
	wasClosedByID := make([][baySwitchCount + 1]bool, len(ids))
	for index, id := range ids {
		r.updateBayAt(r.api.getDecision(id).ExecuteAt.Add(-time.Millisecond), func(b *bay) {
			for unit, state := range b.switches {
				wasClosedByID[index][unit] = state.isClosed
			}
		})
	}
	faults.Wait()
	// The next step follows a completion at once, and an alarm only after an operator's check.
	isUnsettled := func(id string) bool { return !r.api.getDecision(id).IsSettled() }
	for deadline := executeAt.Add(20 * time.Second); slices.ContainsFunc(ids, isUnsettled) && time.Now().Before(deadline); {
		time.Sleep(readBackInterval)
	}
	r.bay.update(func() {
		commands := slices.Clone(r.bay.commands[firstCommandIndex:])
		for index, id := range ids {
			decision := r.api.getDecision(id)
			commands = r.judgeDecision(decision, fault, wasClosedByID[index], commands)
			if decision.Confirmation == client.ConfirmationCompleted {
				completedCount++
			}
		}
		assert.Empty(r.t, commands, "commands with no GO in %q after %q", ids, fault.name)
		r.bay.hasMeterFailed, r.bay.isFedRemotely, r.bay.commandHoldTime, r.bay.selectDelay, r.bay.switches[1].isLocal = false, false, 0, 0, false
	})
	for _, id := range ids {
		r.api.resolveDecision(id)
	}
	// The operator also repairs what has made a command fail.
	if completedCount < len(ids) {
		require.NoError(r.t, os.WriteFile(filepath.Join(r.settings.Directory, resetCommandsName), nil, 0o600))
		time.Sleep(2 * superviseInterval)
	}
	return completedCount
}

// judgeDecision returns the commands that are not those of decision. It requires the bay's mutex.
func (r *drawnRun) judgeDecision(decision client.Decision, fault drawnFault, wasClosed [baySwitchCount + 1]bool, commands []bayCommand) []bayCommand {
	if decision.Outcome != client.OutcomeGo {
		return commands
	}
	action, isFirstCommand := r.settings.Actions[decision.Action], true
	subject := fmt.Sprintf("decision %s, %q after %q, with the result %q and the commands %v", decision.ID, decision.Action, fault.name, decision.Result, commands)
	isOwn := func(command bayCommand) bool {
		return action.Set[fmt.Sprint("Q", command.unit)] == map[bool]string{false: "open", true: "closed"}[command.isClose]
	}
	commandTimes := map[int][]time.Time{}
	for _, command := range commands {
		if !isOwn(command) {
			continue
		}
		commandTimes[command.unit] = append(commandTimes[command.unit], command.at)
		needsDeadLine := action.Require["line"] != "" && (isFirstCommand || action.RequireBefore["line"] == "")
		assert.False(r.t, action.Require["Q4"] != "" && command.isEarthed || needsDeadLine && command.isLive, "a command against a requirement: %s", subject)
		isFirstCommand = false
	}
	haveAllSwitched, isProvable := true, true
	for _, name := range slices.Sorted(maps.Keys(action.Set)) {
		unit, isClose := int(name[1]-'0'), action.Set[name] == "closed"
		times, state := commandTimes[unit], r.bay.switches[unit]
		assert.LessOrEqual(r.t, len(times), 1, "a repeated command: %s", subject)
		isTimely := wasClosed[unit] == isClose || len(times) > 0 && !times[0].Before(decision.ExecuteAt) && times[0].Before(decision.ExecuteNotAfter)
		hasSwitched := isTimely && state.isClosed == isClose && time.Now().After(state.arrivesAt)
		if decision.Result == client.ResultSwitched {
			assert.True(r.t, hasSwitched, "a false result for %s: %s", name, subject)
			assert.False(r.t, r.bay.hasPulse && slices.Contains(state.coils[:], true), "a pulse of %s is still set: %s", name, subject)
		}
		if !fault.mayCostCommands && !r.mayBeUnforeseen {
			assert.True(r.t, hasSwitched, "a partial switch at %s: %s", name, subject)
		}
		haveAllSwitched = haveAllSwitched && hasSwitched
		isProvable = isProvable && len(times) > 0 && times[0].Add(r.bay.confirmationDelay).Before(decision.ExecuteNotAfter)
	}
	if !fault.mayCostCommands && haveAllSwitched && isProvable {
		assert.Equal(r.t, client.ResultSwitched, decision.Result, "a false alarm: %s", subject)
	}
	r.mayBeUnforeseen = r.mayBeUnforeseen && (haveAllSwitched || fault.mayCostCommands)
	return slices.DeleteFunc(commands, isOwn)
}

func startDrawnRun(t *testing.T, traits bayTraits, seed uint64) *drawnRun {
	network := newMemoryNetwork(t)
	r := &drawnRun{
		substation: &substation{t: t, ctx: t.Context(), network: network, directory: t.TempDir(), controller: &controller{logger: slog.New(slog.NewTextHandler(t.Output(), nil))}},
		bay:        &bay{bayTraits: traits, bus: make(chan struct{}, 1), random: rand.New(rand.NewPCG(seed, 1))}, api: newTimedStation(),
		random: rand.New(rand.NewPCG(seed, 2)), mayBeUnforeseen: traits.isSerial && !traits.usesIEC104,
	}
	t.Logf("%+v", r.bay.bayTraits)
	bayListener, apiListener, server := network.listen(t), network.listen(t), &http.Server{Handler: r.api}
	go r.bay.serve(bayListener)
	go func() { _ = server.Serve(apiListener) }() // Close ends it.
	t.Cleanup(func() { server.Close() })
	r.bayAddress, r.apiAddress = bayListener.Addr().String(), apiListener.Addr().String()
	r.settings = r.loadConfig(drawnActions + r.bay.formatConfig(r.bayAddress))
	r.startProcess()
	time.Sleep(2 * time.Second)
	return r
}

func (r *drawnRun) completeActions(actions ...string) {
	for _, action := range actions {
		require.Equal(r.t, 1, r.runActions(drawnFault{}, 0, action), "the completions of %q", action)
	}
}

// runDrawnEquipment returns the numbers of decisions that had no fault and a safe action, and of those that were completed.
func runDrawnEquipment(t *testing.T, seed uint64) (healthyCount, completedCount int) {
	random := rand.New(rand.NewPCG(seed, 0))
	r := startDrawnRun(t, drawBayTraits(random), seed)
	// This is the commissioning of the manual.
	r.completeActions("close 1", "open 1", "close 2", "open 2", "close 3", "open 3", "earth", "unearth")
	for range 10 {
		actions := drawOne(random, []string{"energize"}, []string{"open all"}, []string{"earth"}, []string{"close 1"}, []string{"open 1"}, []string{"close 1", "close 3"}, []string{"open 3", "energize"})
		fault, secondDelay, isInPosition := drawOne(random, drawnFaults...), drawOne(random, 0, 500*time.Millisecond, 2*time.Second), random.IntN(4) == 0
		if random.IntN(3) == 0 || !*drawsFaults {
			fault = drawnFault{}
		}
		// A crew brings the bay into a state in which the actions are safe.
		r.bay.update(func() {
			for unit := 1; unit <= baySwitchCount; unit++ {
				r.bay.setPosition(unit, false)
			}
			for _, text := range actions {
				for name, target := range r.settings.Actions[text].Set {
					r.bay.setPosition(int(name[1]-'0'), (target == "closed") == (isInPosition && text != "energize"))
				}
			}
		})
		if count := r.runActions(fault, secondDelay, actions...); fault.run == nil {
			healthyCount, completedCount = healthyCount+len(actions), completedCount+count
		}
	}
	return healthyCount, completedCount
}

// TestDrawnEquipment runs the whole controller with equipment and faults that each seed draws.
func TestDrawnEquipment(t *testing.T) {
	t.Parallel()
	var healthyCount, completedCount atomic.Int64
	t.Run("seed", func(t *testing.T) {
		for seed := range *drawnSeedCount {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					healthy, completed := runDrawnEquipment(t, seed)
					healthyCount.Add(int64(healthy))
					completedCount.Add(int64(completed))
				})
			})
		}
	})
	t.Logf("%d of %d decisions with no fault were completed", completedCount.Load(), healthyCount.Load())
	assert.GreaterOrEqual(t, 4*completedCount.Load(), 3*healthyCount.Load(), "refusing all work is not safety")
}
