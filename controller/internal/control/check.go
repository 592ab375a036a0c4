package control

import (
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
		s.importWriteTimes(file.state.WriteTimes)
	} else if !errors.Is(err, fs.ErrNotExist) {
		fmt.Fprintf(output, "measured write times: not included: %v\n", err)
	}
	for _, name := range s.listNames() {
		state, err := s.devices[name].ReadState(ctx, equipment.Priority{}, true)
		if err == nil && state.Position == "" {
			err = errors.New("the status matches no position")
		} else if err == nil {
			err = state.NotReady
		}
		printResult("equipment "+name, state.Position, err)
	}
	for _, text := range slices.Sorted(maps.Keys(s.actions)) {
		if status.Station != "" && !s.actions[text].Members.Includes(status.Station) {
			printResult(fmt.Sprintf("action %q", text), "", fmt.Errorf("its members lack this station, %q", status.Station))
			continue
		}
		readyNames, err := s.checkAction(ctx, equipment.Priority{}, s.actions[text])
		if err == nil {
			err = new(operationSchedule).admitOperation(s.planOperation(client.Decision{}, s.actions[text]), commandBudget, func() []string { return nil })
		}
		if err != nil {
			fmt.Fprintf(output, "action %q: would be refused: %v\n", text, err)
		} else {
			fmt.Fprintf(output, "action %q: would command %q\n", text, readyNames)
		}
	}
	if failureCount > 0 {
		return fmt.Errorf("%d of %d checks failed", failureCount, checkCount)
	}
	return nil
}
