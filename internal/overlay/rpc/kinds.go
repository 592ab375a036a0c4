package rpc

// Kind selects the handler of a request or notification, and the format of its body. The values are part of the wire
// format: never reuse one. Values below 128 take one byte.
type Kind uint16

const (
	// KindActionState exchanges the state of one action.
	KindActionState Kind = 1
	// KindCentreCall is an operation that a centre asks of a station.
	KindCentreCall Kind = 2
	// KindVetoNotice carries the note of a member's veto.
	KindVetoNotice Kind = 3
	// KindTime compares clocks and timers.
	KindTime Kind = 4
)
