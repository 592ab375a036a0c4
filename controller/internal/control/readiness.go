package control

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// votePrecedence puts the requests of a vote ahead of a round of other decisions' continuous checks, which can last as long as vote_time.
const votePrecedence = 2 * time.Second

func getVotePriority() equipment.Priority {
	return equipment.Priority{DueAt: time.Now().Add(-votePrecedence)}
}

// checkExecutable rehearses what precedes a command: a write of the state file, and the reads of the equipment.
// The write also makes the decision's interlock durable. priority orders the reads.
func (c *controller) checkExecutable(ctx context.Context, action config.Action, priority equipment.Priority) error {
	var checks errgroup.Group
	checks.Go(func() error {
		ctx, cancel := context.WithTimeout(ctx, commandBudget)
		defer cancel()
		c.file.update(func(*state) {})
		return c.file.save(ctx)
	})
	checks.Go(func() error {
		if err := c.switchgear.checkPulsesEnded(action); err != nil {
			return err
		}
		_, err := c.switchgear.checkAction(ctx, priority, action)
		return err
	})
	return checks.Wait()
}

// checkCapacity reserves time in the execution window for decision, by the response times that checkExecutable has measured.
func (c *controller) checkCapacity(decision client.Decision, action config.Action) error {
	writeTime, _ := c.file.writeTimes.GetStatistics()
	roundTripTime, _ := c.roundTripTimes.GetStatistics()
	// The operation's record may wait for a write in progress. The stream's confirmation of the window takes
	// one round trip, and ends the window up to another one early.
	budget := commandBudget - 2*writeTime - 2*roundTripTime
	if budget < 0 {
		return fmt.Errorf("the window is too short for state.json at %v a write and the API at %v a request", writeTime.Round(time.Millisecond), roundTripTime.Round(time.Millisecond))
	}
	defer c.schedule.retainHolders(c.interlocks.ListHolders)
	return c.schedule.admitOperation(c.switchgear.planOperation(decision, action), budget, c.interlocks.ListHolders)
}

func (c *controller) checkInterlock(decisionID string, action config.Action) error {
	for _, name := range listEquipment(action) {
		if c.interlocks.GetHolder(name) != decisionID {
			return fmt.Errorf("%s was added to the action after the vote", name)
		}
	}
	return nil
}
