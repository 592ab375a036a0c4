package rpc

import "slices"

// HasOrder reports whether the packet payload has a message with which a centre can open, cancel or resolve a decision.
func HasOrder(payload []byte) bool {
	_, messages, _ := decodePacket(payload) // A malformed packet has no effect.
	return slices.ContainsFunc(messages, func(m message) bool { return m.messageType == typeRequestOnce || m.kind == KindActionState })
}
