package mux

import (
	"encoding/binary"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/session"
)

// The plaintext of a transport datagram has one of three forms. No frame starts with either prefix, and all other
// fields are unsigned varints.
//
//	bare     frame of the default stream, whose counter is the session's
//	offset   offsetPrefix, session's counter less the stream's, frame of the default stream
//	entries  entriesPrefix, and for each frame: sender's anchor, receiver's anchor, stream's counter, length, frame
const (
	entriesPrefix = 0x83
	offsetPrefix  = 0x82
)

// MaxOverhead is the most that a frame grows by: a prefix, two anchors, a counter of up to maxCounter and a length.
const MaxOverhead, maxCounter = 1 + 4 + 4 + 8 + 2, 1<<56 - 1

// maxBundleBytes fills an IPv4 packet of 576 bytes, like the longest frame. A tunnel that dropped longer packets would cut
// two wired relays apart only under load.
const maxBundleBytes = 576 - 28 - session.Overhead

// entry is one frame. Its anchors are from the view of the process that holds it.
type entry struct {
	anchors session.Stream
	counter uint64
	frame   []byte
}

func (e *entry) appendTo(out []byte) []byte {
	for _, value := range [...]uint64{uint64(e.anchors.Local), uint64(e.anchors.Remote), e.counter} {
		out = binary.AppendUvarint(out, value)
	}
	return codec.AppendBytes(out, e.frame)
}

// payloadReader yields the entries of one plaintext, of any form.
type payloadReader struct {
	codec.Reader
	stream    session.Stream
	counter   uint64
	prefix    byte
	lastBytes int
	isDone    bool
}

func newPayloadReader(received *session.Received) payloadReader {
	r := payloadReader{Reader: codec.NewReader(received.Payload), stream: received.Stream, counter: received.Counter, lastBytes: len(received.Payload)}
	if payload := received.Payload; len(payload) > 0 && (payload[0] == entriesPrefix || payload[0] == offsetPrefix) {
		r.prefix = r.ReadUint8()
	}
	return r
}

func (r *payloadReader) hasEntry() bool { return !r.isDone }

// readEntry also returns the bytes that it has consumed. No entry follows an error.
func (r *payloadReader) readEntry() (e entry, entryBytes int, err error) {
	switch r.prefix {
	case entriesPrefix:
		e.anchors.Remote = fleet.StationID(r.ReadUvarint(uint64(fleet.MaxStationID)))
		e.anchors.Local = fleet.StationID(r.ReadUvarint(uint64(fleet.MaxStationID)))
		e.counter, e.frame = r.ReadUvarint(maxCounter), r.ReadBytes(session.MaxDatagramBytes)
	case offsetPrefix:
		r.counter -= r.ReadUvarint(r.counter)
		fallthrough
	default:
		e = entry{anchors: r.stream, counter: r.counter, frame: r.ReadFixed(r.Len())}
	}
	entryBytes, r.lastBytes, r.isDone = r.lastBytes-r.Len(), r.Len(), r.Len() == 0 || r.Err() != nil
	return e, entryBytes, r.Err()
}
