package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// Check prints the state of the station, of each device and of each action, and operates nothing. It fails if the
// station or a device is unusable, or if an action's members lack the station.
func Check(ctx context.Context, station *client.Client, settings *config.Config, output io.Writer) error {
	var failureCount, checkCount int
	printResult := func(subject, state string, err error) {
		if checkCount++; err != nil {
			failureCount++
			state = "ERROR: " + err.Error()
		}
		fmt.Fprintf(output, "%s: %s\n", subject, state)
	}
	token, err := station.DescribeToken(ctx)
	if err == nil && !slices.Contains(token.Scopes, client.ScopeControl) {
		err = fmt.Errorf("token %q lacks the scope %q", token.Name, client.ScopeControl)
	}
	var status client.Status
	if err == nil {
		status, err = station.GetStatus(ctx)
	}
	printResult("station "+settings.API, "accepts the token", err)
	s := newSwitchgear(settings)
	// The directory does not exist before the first start.
	if file, err := loadState(settings.Directory, nil); err == nil {
		s.importCommandHistory(&file.state)
	} else if !errors.Is(err, fs.ErrNotExist) {
		fmt.Fprintf(output, "write times and failed commands: not included: %v\n", err)
	}
	var unusableNames []string
	for _, name := range s.listNames() {
		description, err := s.describeDevice(ctx, name)
		printResult("equipment "+name, description, err)
		if err != nil {
			unusableNames = append(unusableNames, name)
		}
	}
	for _, text := range slices.Sorted(maps.Keys(s.actions)) {
		if status.Station != "" && !s.actions[text].Members.Includes(status.Station) {
			printResult(fmt.Sprintf("action %q", text), "", fmt.Errorf("its members lack this station, %q", status.Station))
			continue
		}
		// A command that cannot work fails the check. Any other refusal may only mean that the equipment is in another position.
		if err := s.checkCommands(ctx, s.actions[text], unusableNames); err != nil {
			printResult(fmt.Sprintf("action %q", text), "", err)
			continue
		}
		_, err := s.checkAction(ctx, equipment.Priority{}, s.actions[text])
		if err == nil {
			err = new(operationSchedule).admitOperation(s.planOperation(client.Decision{}, s.actions[text]), commandBudget, func() []string { return nil })
		}
		if err != nil {
			fmt.Fprintf(output, "action %q: would be refused: %v\n", text, err)
		} else {
			fmt.Fprintf(output, "action %q: would command %q\n", text, slices.Sorted(maps.Keys(s.actions[text].Set)))
		}
	}
	if failureCount > 0 {
		return fmt.Errorf("%d of %d checks failed", failureCount, checkCount)
	}
	return nil
}

// describeDevice returns the position of the named device, with its request gap if it needs one.
func (s *switchgear) describeDevice(ctx context.Context, name string) (string, error) {
	device := s.devices[name]
	if err := s.rehearseDevice(ctx, equipment.Priority{}, name); errors.Is(err, equipment.ErrPulseSet) {
		return "", fmt.Errorf("%w, and the next start writes 0 there; if the device follows that output, first remove pulse from its command", err)
	} else if err != nil {
		return "", err
	}
	state, err := device.ReadState(ctx, equipment.Priority{}, true)
	if err == nil && state.Position == "" {
		err = errors.New("the status matches no position")
	}
	if gap := device.Times.GetRequestGap(); gap > 0 {
		state.Position += fmt.Sprintf(" (requests follow a gap of %v)", gap)
	}
	return state.Position, cmp.Or(err, state.NotReady)
}

// checkCommands returns why a command of action is expected to fail. It skips the devices in skippedNames.
func (s *switchgear) checkCommands(ctx context.Context, action config.Action, skippedNames []string) error {
	for _, name := range slices.Sorted(maps.Keys(action.Set)) {
		if slices.Contains(skippedNames, name) {
			continue
		}
		device, target := s.devices[name], action.Set[name]
		if err := cmp.Or(s.failures.checkCommand(device.ListCommandScopes(target)), device.Rehearse(ctx, equipment.Priority{}, target)); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}
