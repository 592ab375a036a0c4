package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/controller/internal/config"
)

func TestStalePulseWhoseResetGetsNoResponseBlocksNoCommandOnceItIsClear(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.server.updateState(func(state *serverState) {
			state.units[1].coils[addressClosed] = true
			state.editResponse = func(request serverRequest, response []byte) []byte {
				if request.isReset() {
					return nil
				}
				return response
			}
		})
		s.reloadSwitchgear(func(*config.Modbus) {})
		s.endStalePulses(s.ctx, s.switchgear.listNames())
		require.Equal(t, 1, s.server.getUnit(1).writeCount)
		s.server.updateState(func(state *serverState) { state.editResponse = nil })
		time.Sleep(maxCommandDelay)
		s.completeAction("close 1")
	})
}
