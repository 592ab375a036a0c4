package transport

import "time"

// A round trip includes the time for which both hosts lacked a processor. Timeouts and plans must cover that time, but
// it is no sign of a queue on the link, so RoundTrip.HostDelay states it.

// SetReceiveDelay sets how long the datagram of the following calls of Receive has waited in this host.
func (t *Transport) SetReceiveDelay(delay time.Duration) { t.receiveDelay = delay }

// RecordSendDelay takes in that the datagrams of the last Transmit left this host up to delay after the time of that call.
func (t *Transport) RecordSendDelay(delay time.Duration) {
	for _, frame := range t.lastFrames {
		frame.hostDelaySeconds = float32(delay.Seconds())
	}
}
