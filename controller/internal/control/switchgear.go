package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
	"github.com/pelham-grid/gonogo/controller/internal/equipment/iec104"
	"github.com/pelham-grid/gonogo/controller/internal/equipment/modbus"
)

// trialDevice is the one simulated device of a controller with no configuration file.
const trialDevice = "operations"

// switchgear is all of a station's equipment, with the actions on it.
type switchgear struct {
	devices map[string]equipment.Device
	// actions is nil if every action goes to trialDevice.
	actions     map[string]config.Action
	lockoutPath string
	failures    commandFailures
	states      deviceStates
	// pulsingNames holds the devices whose last pulse has not been ended.
	pulsingNames sync.Map
	// commandingOperations maps a device's name to its *deviceOperation, from just before the command until the end of its pulse is due.
	commandingOperations sync.Map
	// latchedCommands maps each *deviceOperation whose command has no pulse, and may still move the device, to its mayArriveUntil.
	// Such a command may still arrive, or its device has been neither in position nor reset.
	latchedCommands sync.Map
}

func newSwitchgear(c *config.Config) *switchgear {
	s := &switchgear{devices: map[string]equipment.Device{}, actions: c.Actions, lockoutPath: filepath.Join(c.Directory, "lockout")}
	s.failures.byScope = map[string]commandFailure{}
	var builder equipment.Builder
	modbus.AddDevices(s.devices, &builder, c)
	iec104.AddDevices(s.devices, &builder, c)
	for name, entry := range c.Equipment {
		if entry.Simulated != nil {
			s.devices[name] = equipment.NewSimulated(c.Directory, name, entry.Simulated.Positions[0], entry.OperateTimeout)
		}
	}
	if c.Actions == nil {
		s.devices[trialDevice] = equipment.NewSimulated(c.Directory, trialDevice, "unused", 0)
	}
	return s
}

func (s *switchgear) listNames() []string { return slices.Sorted(maps.Keys(s.devices)) }

func (s *switchgear) findAction(decisionID, text string) (config.Action, error) {
	if s.actions == nil {
		return config.Action{Members: config.Members{IsAny: true}, MaxSkew: client.MaxSkewLimit, Set: map[string]string{trialDevice: fmt.Sprintf("%s %q", decisionID, text)}}, nil
	}
	action, found := s.actions[config.NormalizeAction(text)]
	if !found {
		return action, fmt.Errorf("the controller has no action %q", text)
	}
	return action, nil
}

// findPermittedAction returns the action of a decision that may have this controller's YES. Its result has no equipment after an error,
// so a refused proposal reserves nothing and cancels no other.
func (s *switchgear) findPermittedAction(decision client.Decision) (config.Action, error) {
	action, err := s.findAction(decision.ID, decision.Action)
	if err == nil {
		err = action.CheckTerms(decision)
	} else if decision.Test && config.NormalizeAction(decision.Action) == config.LinkTestAction {
		err = nil
	} else if decision.Test {
		// No member can know whether another one has the action.
		err = fmt.Errorf("%w; the text %q tests only the links", err, config.LinkTestAction)
	}
	if err != nil {
		return config.Action{}, err
	}
	return action, nil
}

// findTargets returns the action of pending, unless the configuration no longer has its equipment.
func (s *switchgear) findTargets(pending operation) (config.Action, error) {
	names := listEquipment(pending.Targets)
	if len(names) == 0 {
		return s.findAction(pending.DecisionID, pending.Action)
	}
	for _, name := range names {
		target, isSet := pending.Targets.Set[name]
		if device, found := s.devices[name]; !found || isSet && !device.HasCommand(target) {
			return config.Action{}, fmt.Errorf("the configuration no longer has the device %s, or its command", name)
		}
	}
	return pending.Targets, nil
}

// listEquipment returns the names of the devices that action sets or requires.
func listEquipment(action config.Action) []string {
	names := slices.AppendSeq(slices.Collect(maps.Keys(action.Set)), maps.Keys(action.Require))
	slices.Sort(names)
	return slices.Compact(names)
}

// listDecisionEquipment returns nothing for an unknown action.
func (s *switchgear) listDecisionEquipment(decision client.Decision) []string {
	action, _ := s.findAction(decision.ID, decision.Action)
	return listEquipment(action)
}

// movesEquipmentOf reports whether later sets a device of earlier. It allocates nothing, since each execute calls it for every running operation.
func movesEquipmentOf(later, earlier config.Action) bool {
	for name := range later.Set {
		if earlier.Set[name] != "" || earlier.Require[name] != "" {
			return true
		}
	}
	return false
}

// listSupersededNames returns earlier.SupersededNames, with the devices of earlier that later may move.
func (s *switchgear) listSupersededNames(earlier, later operation) []string {
	// An unknown action has no equipment.
	earlierAction, _ := s.findTargets(earlier)
	laterAction, _ := s.findTargets(later)
	return slices.DeleteFunc(listEquipment(earlierAction), func(name string) bool {
		return !slices.Contains(earlier.SupersededNames, name) && (later.IsReadOnly || laterAction.Set[name] == "")
	})
}

func (s *switchgear) checkLockout() error {
	if _, err := os.Lstat(s.lockoutPath); !errors.Is(err, fs.ErrNotExist) {
		return errors.New("the switchgear is locked out")
	}
	return nil
}

func (s *switchgear) checkPulsesEnded(action config.Action) error {
	for _, name := range listEquipment(action) {
		if _, isPulsing := s.pulsingNames.Load(name); isPulsing {
			return fmt.Errorf("%s: the pulse of an earlier command has not ended", name)
		}
		if target, isSet := action.Set[name]; isSet {
			if err := s.devices[name].CheckOutput(target); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return nil
}

// checkLatchedCommands keeps a later decision from relying on a position of the named device that an earlier command may yet change,
// and from ending the supervision of that command with none of its own.
func (s *switchgear) checkLatchedCommands(name, position string) error {
	for key, mayArriveUntil := range s.latchedCommands.Range {
		if device := key.(*deviceOperation); device.name == name && time.Now().Before(mayArriveUntil.(time.Time)) {
			return fmt.Errorf("an earlier command to %s got no response, and may still arrive", device.target)
		} else if device.name == name && device.target != position {
			return fmt.Errorf("an earlier command to %s is still set, until the device moves or operate_timeout ends", device.target)
		}
	}
	return nil
}

// recordLatchedCommand must follow each command that may have been executed. Simulated devices have no output.
func (s *switchgear) recordLatchedCommand(device *deviceOperation) {
	if device.isOutputSet && !device.isPulsing() && device.EstimateLoad("").Address != "" {
		s.latchedCommands.Store(device, device.mayArriveUntil)
	}
}

// checkAction returns the position of each device, or why action is unsafe. A reading counts only if its device is ready.
func (s *switchgear) checkAction(ctx context.Context, priority equipment.Priority, action config.Action) (positions map[string]string, err error) {
	return s.checkDevices(ctx, priority, action, func(string) bool { return true })
}

// checkDevices is checkAction for a check that tests the ready points of only some devices.
func (s *switchgear) checkDevices(ctx context.Context, priority equipment.Priority, action config.Action, includesReady func(name string) bool) (positions map[string]string, err error) {
	names := listEquipment(action)
	states, readErrors := make([]equipment.State, len(names)), make([]error, len(names))
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var reads sync.WaitGroup
	for index, name := range names {
		reads.Go(func() {
			states[index], readErrors[index] = s.readState(ctx, name, priority, includesReady(name))
			// One error decides a check before the window, and each further dead device would cost a timeout.
			if readErrors[index] != nil && priority.Urgency == equipment.UrgencyBackground {
				cancel(fmt.Errorf("%s: %w", name, readErrors[index]))
			}
		})
	}
	reads.Wait()
	// No other cause may hide this one, which decides the result.
	for index, name := range names {
		if required := action.Require[name]; required != "" && readErrors[index] == nil && states[index].NotReady == nil && states[index].Position != required {
			return nil, requirementError{fmt.Errorf("%s: %w", name, &positionError{states[index].Position, required})}
		}
	}
	if err := s.checkLockout(); err != nil {
		return nil, err
	}
	if priority.Urgency == equipment.UrgencyBackground && ctx.Err() != nil && errors.Join(readErrors...) != nil {
		return nil, context.Cause(ctx)
	}
	positions = map[string]string{}
	for index, name := range names {
		state, err := states[index], readErrors[index]
		// At execute the other members switch whatever this one does.
		if target := action.Set[name]; err == nil && priority.Urgency == equipment.UrgencyBackground {
			if err = s.checkLatchedCommands(name, state.Position); err == nil && state.Position != target {
				err = s.failures.checkCommand(s.devices[name].ListCommandScopes(target))
			}
		}
		if err == nil && state.Position == "" {
			err = &positionError{}
		}
		if err = cmp.Or(err, state.NotReady); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		positions[name] = state.Position
	}
	return positions, nil
}

// requirementError says that a device is not in its required position.
type requirementError struct{ error }

// positionError says that a device was read, and is not where it should be.
type positionError struct{ actual, expected string }

func (e *positionError) Error() string {
	return fmt.Sprintf("the position is %s, expected %s", cmp.Or(e.actual, "undefined"), cmp.Or(e.expected, "a configured one"))
}
