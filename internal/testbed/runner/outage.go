package runner

import (
	"context"
	"sync"

	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// outage is the sum of the controller_outage faults on one controller. It is safe for concurrent use.
type outage struct {
	mutex sync.Mutex
	count int
	// ended is nil without an outage, and is closed when the last one ends.
	ended chan struct{}
	// disconnect closes the controller's event stream.
	disconnect func()
}

// changeCount begins an outage with sign 1, and ends one with -1.
func (o *outage) changeCount(mode history.OutageMode, sign int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.count += sign; o.count == 0 {
		close(o.ended)
		o.ended = nil
	} else if o.ended == nil {
		o.ended = make(chan struct{})
	}
	if sign > 0 && mode != history.OutageHang && o.disconnect != nil {
		o.disconnect()
	}
}

// setDisconnect registers a stream that is about to connect. An outage that has just begun closes it.
func (o *outage) setDisconnect(disconnect func()) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.disconnect = disconnect; o.count > 0 {
		disconnect()
	}
}

func (o *outage) getEndChannel() <-chan struct{} {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.ended
}

func (o *outage) isActive() bool { return o.getEndChannel() != nil }

// waitForEnd returns true once there is no outage, and false if ctx has ended.
func (o *outage) waitForEnd(ctx context.Context) bool {
	for ended := o.getEndChannel(); ended != nil && ctx.Err() == nil; ended = o.getEndChannel() {
		select {
		case <-ended:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// checkLiveness answers no heartbeat during an outage. The client would, while it waits for the next event.
func (o *outage) checkLiveness(ctx context.Context) error {
	o.waitForEnd(ctx)
	return ctx.Err()
}
