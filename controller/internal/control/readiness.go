package control

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

const (
	// votePrecedence puts the requests of a vote ahead of a round of other decisions' continuous checks, which can last as long as vote_time.
	votePrecedence = 2 * time.Second
	// votePromotionDelay is how long those requests wait behind older ones.
	votePromotionDelay = time.Second
	// maxWriteAge is the duration of the reads after which a check repeats its write of the state file.
	maxWriteAge = 500 * time.Millisecond
)

func getVotePriority() equipment.Priority {
	return equipment.Priority{DueAt: time.Now().Add(-votePrecedence), PromoteAt: time.Now().Add(votePromotionDelay), PromotionSlack: maxCheckAge}
}

// checkStateFile writes the state file, as execute will.
func (c *controller) checkStateFile(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, commandBudget)
	defer cancel()
	c.file.update(func(*state) {})
	return c.file.save(ctx)
}

// checkEquipment returns the time of its oldest reading, which may have waited for its connection.
func (c *controller) checkEquipment(ctx context.Context, action config.Action, priority equipment.Priority) (readAt time.Time, err error) {
	if err := c.switchgear.checkPulsesEnded(action); err != nil {
		return readAt, err
	}
	readAt = time.Now()
	priority.OnSend = sync.OnceFunc(func() { readAt = time.Now() })
	_, err = c.switchgear.checkAction(ctx, priority, action)
	return readAt, err
}

// checkExecutable rehearses what precedes a command: a write of the state file, and the reads of the equipment. It returns at the first
// failure of either. The write also makes the decision's interlock durable. priority orders the reads, and readAt is that of checkEquipment.
func (c *controller) checkExecutable(ctx context.Context, action config.Action, priority equipment.Priority) (readAt time.Time, err error) {
	checks, ctx := errgroup.WithContext(ctx)
	startedAt := time.Now()
	checks.Go(func() error { return c.checkStateFile(ctx) })
	checks.Go(func() (err error) {
		if readAt, err = c.checkEquipment(ctx, action, priority); err == nil && time.Since(startedAt) > maxWriteAge {
			return c.checkStateFile(ctx)
		}
		return err
	})
	err = checks.Wait()
	return readAt, err
}

// checkBeforeVote passes only on readings that are younger than maxCheckAge, since a YES after commit_at starts the levels with no further check.
func (c *controller) checkBeforeVote(ctx context.Context, proposal client.Decision, action config.Action) (readAt time.Time, err error) {
	priority := c.deferUntilSlack(getVotePriority())
	// endStalePulses needs little more than the time of the pulse.
	for {
		err = c.switchgear.rehearseAction(ctx, priority, action)
		if !errors.Is(err, equipment.ErrPulseSet) || proposal.VoteBy.Sub(c.times.estimateNow()) < 2*voteMargin || sleep(ctx, outputCheckInterval) != nil {
			break
		}
	}
	if err != nil {
		return readAt, err
	}
	readAt, err = c.checkExecutable(ctx, action, priority)
	if err == nil && c.times.isCommitNear(proposal.CommitAt.Sub(c.times.estimateNow())) {
		if err = c.repeatOutliers(ctx, proposal, action); err == nil {
			err = c.sampleRefusals(ctx, proposal, action)
		}
	}
	if err == nil && time.Since(readAt) > overdueCheckLead {
		readAt, err = c.checkExecutable(ctx, action, equipment.Priority{PromoteAt: readAt})
	}
	if err == nil && time.Since(readAt) > maxCheckAge {
		err = fmt.Errorf("the equipment's connections were too busy for a check within %v", maxCheckAge)
	}
	return readAt, err
}

// checkCapacity reserves time in the execution window for decision, by the response times that checkExecutable has measured.
func (c *controller) checkCapacity(decision client.Decision, action config.Action) error {
	writeTime, _ := c.file.writeTimes.GetStatistics()
	return c.admitOperation(c.switchgear.planOperation(decision, action), writeTime, 0)
}

// admitOperation offers planned to the schedule, with the part of commandBudget that the state file and the API leave,
// less the room for requests that are slower by the fraction uncertainty.
func (c *controller) admitOperation(planned plannedOperation, writeTime time.Duration, uncertainty float64) error {
	roundTripTime := c.times.getRoundTrip()
	// The operation's record may wait for a write in progress. The stream's confirmation of the window takes
	// one round trip, and ends the window up to another one early.
	budget := commandBudget - 2*writeTime - 2*roundTripTime
	if budget < 0 {
		return fmt.Errorf("the window is too short for state.json at %v a write and the API at %v a request", writeTime.Round(time.Millisecond), roundTripTime.Round(time.Millisecond))
	}
	planned.estimatedAt = c.times.estimateNow()
	defer c.schedule.retainHolders(c.interlocks.ListHolders)
	return c.schedule.admitOperation(planned, time.Duration(float64(budget)/(1+uncertainty)), c.interlocks.ListHolders)
}

func (c *controller) checkInterlock(decisionID string, action config.Action) error {
	for _, name := range listEquipment(action) {
		if c.interlocks.GetHolder(name) != decisionID {
			return fmt.Errorf("%s was added to the action after the vote", name)
		}
	}
	return nil
}
