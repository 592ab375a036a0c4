package control

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// maxCommandFailures is how often in a row a command may have no effect before it gets a NO. One failure may be a lost request,
// or a fault that the operator has repaired before releasing its interlock.
const maxCommandFailures = 2

// commandFailure is what the last attempts have shown of the commands in one of equipment.Command.Scopes.
type commandFailure struct {
	// Count is maxCommandFailures at once after a refusal, and 0 if the last attempt of a single command has worked.
	Count int    `json:"count"`
	Cause string `json:"cause,omitempty"`
}

// commandFailures holds them by scope. It is safe for concurrent use.
type commandFailures struct {
	mutex   sync.Mutex
	byScope map[string]commandFailure
}

func (f *commandFailures) exportAll() map[string]commandFailure {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return maps.Clone(f.byScope)
}

func (f *commandFailures) replaceAll(byScope map[string]commandFailure) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.byScope = map[string]commandFailure{}
	maps.Copy(f.byScope, byScope)
}

// clearFailures keeps the record of the commands that have worked.
func (f *commandFailures) clearFailures() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	maps.DeleteFunc(f.byScope, func(_ string, failure commandFailure) bool { return failure.Count > 0 })
}

// hasWorked reports whether the device has obeyed the last attempt of the command with scopes.
func (f *commandFailures) hasWorked(scopes []string) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.ContainsFunc(scopes, func(scope string) bool {
		failure, isFound := f.byScope[scope]
		return isFound && failure.Count == 0
	})
}

// recordFailure takes the scopes of a command that was sent and has not moved its device, and the error of the driver, which may be nil.
func (f *commandFailures) recordFailure(scopes []string, commandErr error) {
	if len(scopes) == 0 {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if refusal, isRefused := errors.AsType[*equipment.RefusalError](commandErr); isRefused {
		f.byScope[refusal.Scope] = commandFailure{maxCommandFailures, "was refused: " + commandErr.Error()}
	} else {
		f.byScope[scopes[0]] = commandFailure{f.byScope[scopes[0]].Count + 1, "has had no effect twice"}
	}
}

// recordSuccess takes the scopes of a command that its device has obeyed.
func (f *commandFailures) recordSuccess(scopes []string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, scope := range scopes {
		delete(f.byScope, scope)
	}
	if len(scopes) > 0 {
		f.byScope[scopes[0]] = commandFailure{}
	}
}

// listSharedScopes returns the scopes of a command's point and function.
func listSharedScopes(scopes []string) []string { return scopes[max(len(scopes)-2, 0):] }

// recordAcceptance takes the scopes of a command that its device has accepted while in position. That disproves only the
// refusals of its point or function.
func (f *commandFailures) recordAcceptance(scopes []string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, scope := range listSharedScopes(scopes) {
		delete(f.byScope, scope)
	}
}

// checkCommand returns why the command with scopes is expected to fail, or nil.
func (f *commandFailures) checkCommand(scopes []string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, scope := range scopes {
		if failure := f.byScope[scope]; failure.Count >= maxCommandFailures {
			return fmt.Errorf("until %s is created: the command %s", resetCommandsName, failure.Cause)
		}
	}
	return nil
}

// recordCommandResult takes the final state of a device after its command. It does nothing the second time, or if none was sent.
func (c *controller) recordCommandResult(device *deviceOperation, isInPosition bool) {
	if !device.isCommandUnjudged {
		return
	}
	device.isCommandUnjudged = false
	failures, scopes := &c.switchgear.failures, device.ListCommandScopes(device.target)
	refusal, isRefused := errors.AsType[*equipment.RefusalError](device.commandErr)
	switch {
	case !device.wasInPosition && !isInPosition:
		failures.recordFailure(scopes, device.commandErr)
	case !device.wasInPosition && !isRefused:
		failures.recordSuccess(scopes)
	// A device that was in position shows only whether it knows the command. Many refuse one for their present position.
	case device.commandErr == nil:
		failures.recordAcceptance(scopes)
	case isRefused && slices.Contains(listSharedScopes(scopes), refusal.Scope) && !failures.hasWorked(scopes):
		failures.recordFailure(scopes, device.commandErr)
	}
	c.storeCommandHistory()
}
