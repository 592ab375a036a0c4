package rpc

// Kind selects the handler of a request or notification, and the format of its body. The values are part of the wire
// format: never reuse one. Values below 128 take one byte.
type Kind uint16

const (
	// KindActionState exchanges the state of one action.
	KindActionState Kind = 1
	// KindCentreCall is an operation that a centre asks of a station, or the copy of a resolution for the other centre.
	KindCentreCall Kind = 2
	// KindVetoNotice carries the note of a member's veto.
	KindVetoNotice Kind = 3
	// KindTime compares clocks and timers.
	KindTime Kind = 4
	// KindDecisionState exchanges what two nodes have saved of a decision that has ended.
	KindDecisionState Kind = 5
	// KindRecentPage lists the caller's recent decisions and those with an open alarm.
	KindRecentPage Kind = 6
	// KindHistoryPage lists the decisions that the caller's archive should hold.
	KindHistoryPage Kind = 7
	// KindReport carries a station's health and decisions to a centre.
	KindReport Kind = 8
	// KindCentreStart tells a station that a centre has started, so that it need not wait for its next heartbeat.
	KindCentreStart Kind = 9
	// KindLiveness carries a cell node's list of its live members to a centre.
	KindLiveness Kind = 10
	// KindContact asks a relay to send to another, which opens its NAT.
	KindContact Kind = 11
	// KindSpec asks for the spec of a decision.
	KindSpec Kind = 16
	// KindFleet compares the serial numbers of two fleet files, and fetches the newer one.
	KindFleet Kind = 20
)
