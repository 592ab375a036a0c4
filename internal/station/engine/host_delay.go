package engine

import "time"

// SetReceiveDelay sets how long the datagram of the following calls of Receive has waited in this host. It affects only
// the estimates of the links' capacity.
func (e *Engine) SetReceiveDelay(delay time.Duration) {
	e.wired.receiveDelay = delay
	e.node.Network.SetReceiveDelay(delay)
}

// RecordSendDelay takes in that the datagrams of the last Advance left this host up to delay after the time of that call.
func (e *Engine) RecordSendDelay(delay time.Duration) { e.node.Network.RecordSendDelay(delay) }
