package network

import "time"

// SetReceiveDelay is transport.Transport.SetReceiveDelay.
func (n *Network) SetReceiveDelay(delay time.Duration) { n.transport.SetReceiveDelay(delay) }

// RecordSendDelay is transport.Transport.RecordSendDelay.
func (n *Network) RecordSendDelay(delay time.Duration) { n.transport.RecordSendDelay(delay) }
