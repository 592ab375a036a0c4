package session

import (
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// Stream names one node at each end of a session, by its anchor. Zero stands for the station itself. A handshake
// authenticates one Stream as the session's default, and package mux gives it its meaning.
type Stream struct{ Local, Remote fleet.StationID }

// appendTo appends nothing for the zero Stream, which is all that two stations without cell nodes use.
func (s Stream) appendTo(hello []byte) []byte {
	if s == (Stream{}) {
		return hello
	}
	for _, anchor := range [...]fleet.StationID{s.Local, s.Remote} {
		hello = append(hello, byte(anchor>>16), byte(anchor>>8), byte(anchor))
	}
	return hello
}

// decodePeerStream takes what the peer's appendTo has appended.
func decodePeerStream(encoded []byte) Stream {
	if len(encoded) == 0 {
		return Stream{}
	}
	readAnchor := func(b []byte) fleet.StationID {
		return fleet.StationID(b[0])<<16 | fleet.StationID(b[1])<<8 | fleet.StationID(b[2])
	}
	return Stream{Remote: readAnchor(encoded), Local: readAnchor(encoded[streamBytes/2:])}
}

// GetDefaultStream returns the default of the session that Encrypt would use for peer.
func (m *Manager) GetDefaultStream(peer fleet.StationID) Stream {
	if p := m.findPeer(peer); p != nil && p.current != nil {
		return p.current.stream
	}
	return Stream{}
}
