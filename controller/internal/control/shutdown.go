package control

import (
	"context"
	"sync"
	"time"
)

// maxShutdownDelay is below the 90 s after which systemd kills a service by default.
const maxShutdownDelay = time.Minute

// endLatchedCommands delays a shutdown until each device with a command that has no pulse is in position, or has had that command
// reset after its OperateTimeout. No other process may follow, and a stuck device would move whenever it comes free.
func (c *controller) endLatchedCommands(ctx context.Context, devices []*deviceOperation, isSuperseded func(*deviceOperation) bool) {
	var ends sync.WaitGroup
	for _, device := range devices {
		if !device.isOutputSet || device.isPulsing() || device.EstimateLoad("").Address == "" {
			continue
		}
		ends.Go(func() {
			timeout := min(max(time.Until(device.timeoutAt), 0)+urgentPulseEndTime, maxShutdownDelay)
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
			defer cancel()
			for {
				if reading := c.readDevice(ctx, device, isSuperseded); !device.isOutputSet || !reading.isUnknown && reading.mismatch == nil {
					return
				}
				if sleep(ctx, readBackInterval) != nil {
					device.logger.Error("ALARM", "type", "the command stays set until the next start, and the device may still move")
					return
				}
			}
		})
	}
	ends.Wait()
}
