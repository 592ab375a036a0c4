package control

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// observedDriver reports the start of each read.
type observedDriver struct {
	equipment.Driver
	onRead func()
}

func (d observedDriver) ReadState(ctx context.Context, priority equipment.Priority, includesReady bool) (equipment.State, error) {
	d.onRead()
	return d.Driver.ReadState(ctx, priority, includesReady)
}

func TestVoteOvertakesTheContinuousChecksOfOtherDecisions(t *testing.T) {
	const checkCount = 8
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		isVoting := make(chan struct{})
		s.replaceDriver("Q1", observedDriver{s.switchgear.devices["Q1"].Driver, sync.OnceFunc(func() { close(isVoting) })})
		var servedUnits []byte
		s.server.setInterceptor(func(state *serverState, request serverRequest) byte {
			<-isVoting
			servedUnits, state.responseTime = append(servedUnits, request.unit), 50*time.Millisecond
			return 0
		})
		priority := equipment.Priority{DueAt: time.Now()}
		for bay := 2; bay < 2+checkCount; bay++ {
			s.tasks.Go(func() error {
				_, err := s.switchgear.checkAction(s.ctx, priority, s.switchgear.actions[fmt.Sprint("close ", bay)])
				return err
			})
		}
		s.acceptAction("only require")
		require.NoError(t, s.tasks.Wait())
		s.server.setInterceptor(nil)
		require.Less(t, slices.Index(servedUnits, 1), checkCount)
	})
}
