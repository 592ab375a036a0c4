package centre_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestRerunAfterAnUnnoticedDiskLossAndARenameIsNotRefused(t *testing.T) {
	t.Parallel()
	for _, initiatorIndex := range []int{2, 3, 4} {
		runVirtualFleet(t, 5, func(f *virtualFleet) {
			order := buildOrder(f.stations[2:]...)
			first := f.openDecision(f.stations[initiatorIndex], order)
			f.requireExecutionCount(1)
			f.runFor(75 * time.Minute) // A centre would list a more recent decision to the new disk.
			for index, station := range f.stations {
				if station.stopProcess(); index <= 2 {
					station.disk = newVirtualDisk()
					station.startProcess()
				}
			}
			f.runFor(10 * time.Second)
			rows := slices.Clone(f.fleet.Stations())
			rows[4].Name = "renamed"
			f.replaceFleet(rows, f.stations[:3])
			_, err := f.tryOpen(f.stations[2], order)
			f.requireCode(err, decision.CodeTimeout)
			require.ErrorContains(f.t, err, `"s5" is not in the fleet`)
			f.stations[3].startProcess()
			f.runFor(10 * time.Second)
			require.Equal(f.t, first, f.openDecision(f.stations[2], order), "decision of the rerun")
		})
	}
}

func TestNodeThatMissedASwitchedStepDoesNotRefuseItsRerun(t *testing.T) {
	t.Parallel()
	for _, isAtCentre := range []bool{true, false} {
		runVirtualFleet(t, 3, func(f *virtualFleet) {
			leftOut, order := f.stations[2], buildOrder(f.stations...)
			leftOut.partition, f.nodes[len(f.stations)].partition = 1, 1
			first := f.openDecision(f.stations[0], order)
			f.requireExecutionCount(0)
			f.openDecision(f.stations[0], buildExplicitRetry(first, f.stations[:2]...))
			f.requireExecutionCount(1)
			infeasible, invalid := order, order
			infeasible.Deadline, invalid.Rounds = time.Second, 2
			for _, rerun := range []decision.Request{infeasible, invalid} {
				_, err := f.tryOpen(map[bool]operatorAPI{true: f.centres[0], false: leftOut}[isAtCentre], rerun)
				f.requireCode(err, decision.CodeTimeout)
			}
		})
	}
}

func TestRefusalOfAnUnusedKeyIsPrompt(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		keyUse    decision.KeyUse
		deadCount int
		limit     time.Duration
	}{
		"a caller's key":                        {decision.KeyUseRepeat, 0, 200 * time.Millisecond},
		"a caller's key with a dead member":     {decision.KeyUseRepeat, 1, 600 * time.Millisecond},
		"a generated key with no other members": {decision.KeyUseFirst, 4, 50 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runVirtualFleet(t, 5, func(f *virtualFleet) {
				for _, station := range f.stations[5-test.deadCount:] {
					station.stopProcess()
				}
				infeasible, misspelt := buildOrder(f.stations...), buildOrder(f.stations...)
				infeasible.Deadline, misspelt.Members[1] = time.Second, "wset"
				for code, request := range map[decision.ErrorCode]decision.Request{decision.CodeInfeasible: infeasible, decision.CodeInvalid: misspelt} {
					startedAt := time.Now()
					request.KeyUse = test.keyUse
					_, err := f.tryOpen(f.stations[0], request)
					f.requireCode(err, code)
					require.True(f.t, time.Since(startedAt) <= test.limit, "a refusal within the limit")
				}
			})
		})
	}
}

// tryOpenWhileBusy opens other decisions at station before each repetition of the call, until it refuses one.
func (f *virtualFleet) tryOpenWhileBusy(station *virtualNode, request decision.Request) (err error) {
	filler := request
	filler.IdempotencyKey = ""
	f.runCall(func(context.Context) {
		_, err = station.callEngine(true, func(now clock.Now) (id decision.ID, err error) {
			for err == nil {
				_, err = station.engine.Open(now, filler)
			}
			return station.engine.Open(now, request)
		})
	})
	return err
}

func TestBusyDeniesAnEarlierDecisionOnlyWithAQuorum(t *testing.T) {
	t.Parallel()
	for keyUse, expected := range map[decision.KeyUse]decision.ErrorCode{"": decision.CodeBusy, decision.KeyUseFirst: decision.CodeBusy, decision.KeyUseRepeat: decision.CodeTimeout} {
		runVirtualFleet(t, 3, func(f *virtualFleet) {
			order := buildOrder(f.stations...)
			order.KeyUse, order.Action = keyUse, strings.Repeat("x", decision.MaxActionBytes)
			f.stations[2].cutLink(time.Hour)
			f.requireCode(f.tryOpenWhileBusy(f.stations[2], order), expected)
			f.requireCode(f.tryOpenWhileBusy(f.stations[0], order), decision.CodeBusy)
		})
	}
}
