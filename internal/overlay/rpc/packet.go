package rpc

import (
	"encoding/binary"
	"math"

	"github.com/pelham-grid/gonogo/internal/base/codec"
)

// A packet is a byte of flags and then messages. docs/reference/wire.md has the format.

// requestID has idBytes bytes. Each process counts from a random value, so that a reply to an earlier process
// matches one given request with probability 2^-40.
type requestID uint64

const (
	idBytes           = 5
	idMask  requestID = 1<<(8*idBytes) - 1
)

// The flags of a packet. A receiver ignores the others.
const (
	priorityMask byte = 0x03
	flagDirect   byte = 0x04
	flagProbe    byte = 0x08
)

type messageType uint8

const (
	typeNotification messageType = iota
	typeRequest
	typeRequestOnce
	typeReply
	typeDeclined
	typeUnsupported
	// A receiver skips a message of a type from typeCount on.
	typeCount
	typeBits = 3
)

func (t messageType) isReply() bool { return t >= typeReply }

func (t messageType) getStatus() Status { return StatusOK + Status(t-typeReply) }

// message has a kind unless it is a reply, and an id unless it is a notification.
type message struct {
	messageType messageType
	kind        Kind
	id          requestID
	body        []byte
}

// idCoder codes the first ID of a packet in full, and each further one as the difference from its predecessor.
type idCoder struct {
	previous    requestID
	hasPrevious bool
}

func (c *idCoder) appendID(out []byte, id requestID) []byte {
	if c.hasPrevious {
		out = binary.AppendVarint(out, int64(id)-int64(c.previous))
	} else {
		out = binary.LittleEndian.AppendUint64(out, uint64(id))[:len(out)+idBytes]
	}
	c.previous, c.hasPrevious = id, true
	return out
}

func (c *idCoder) readID(reader *codec.Reader) requestID {
	if c.hasPrevious {
		c.previous += requestID(reader.ReadVarint())
	} else {
		var full [8]byte
		copy(full[:], reader.ReadFixed(idBytes))
		c.previous, c.hasPrevious = requestID(binary.LittleEndian.Uint64(full[:])), true
	}
	return c.previous & idMask
}

// idCoders has one coder for the sender's IDs, which are in requests, and one for the receiver's.
type idCoders struct{ requests, replies idCoder }

func (c *idCoders) selectCoder(t messageType) *idCoder {
	if t.isReply() {
		return &c.replies
	}
	return &c.requests
}

// packetWriter holds the last message back, since that needs no length.
type packetWriter struct {
	output, last []byte
	lastType     messageType
	ids          idCoders
	messageCount int
	replyBytes   int
}

// addMessage returns false if m and its reply would take a packet that is not empty beyond batchBytes.
func (w *packetWriter) addMessage(m *message, replyBytes int) (isAdded bool) {
	const maxHeaderBytes = 2 + 1 + 6 + 3 // The previous length, the type, the ID and the kind.
	if w.messageCount == 0 {
		w.output = []byte{0}
	} else if len(w.output)+len(w.last)+w.replyBytes+maxHeaderBytes+len(m.body)+replyBytes > batchBytes {
		return false
	} else {
		w.output = append(binary.AppendUvarint(w.output, uint64(len(w.last))<<typeBits|uint64(w.lastType)), w.last...)
	}
	w.last, w.lastType = w.last[:0], m.messageType
	if m.messageType != typeNotification {
		w.last = w.ids.selectCoder(m.messageType).appendID(w.last, m.id)
	}
	if !m.messageType.isReply() {
		w.last = binary.AppendUvarint(w.last, uint64(m.kind))
	}
	w.last = append(w.last, m.body...)
	w.messageCount, w.replyBytes = w.messageCount+1, w.replyBytes+replyBytes
	return true
}

// finishPacket sets the payload of packet from its other fields and the added messages.
func (w *packetWriter) finishPacket(packet *Packet) {
	w.output[0] |= byte(min(packet.Priority, PriorityCritical))
	if packet.IsDirect {
		w.output[0] |= flagDirect
	}
	if packet.NeedsProbe {
		w.output[0] |= flagProbe
	}
	packet.Payload, packet.ReplyBytes = append(append(w.output, byte(w.lastType)), w.last...), w.replyBytes
}

// IsDirectPacket reports whether payload claims to have bypassed the relays. The network must drop it if it has not.
func IsDirectPacket(payload []byte) bool { return len(payload) > 0 && payload[0]&flagDirect != 0 }

// decodePacket returns the flags and the messages of known types. Their bodies alias payload.
func decodePacket(payload []byte) (packet Packet, messages []message, err error) {
	reader := codec.NewReader(payload)
	flags := reader.ReadUint8()
	packet = Packet{Priority: Priority(flags & priorityMask), IsDirect: flags&flagDirect != 0, NeedsProbe: flags&flagProbe != 0}
	var ids idCoders
	for reader.Len() > 0 {
		header := reader.ReadUvarint(uint64(len(payload))<<typeBits | (1<<typeBits - 1))
		m, length := message{messageType: messageType(header & (1<<typeBits - 1))}, int(header>>typeBits)
		if length == 0 {
			length = reader.Len()
		}
		content := codec.NewReader(reader.ReadFixed(length))
		if m.messageType >= typeCount {
			continue
		}
		if m.messageType != typeNotification {
			m.id = ids.selectCoder(m.messageType).readID(&content)
		}
		if !m.messageType.isReply() {
			m.kind = Kind(content.ReadUvarint(math.MaxUint16))
		}
		if m.body = content.ReadFixed(content.Len()); content.Err() != nil {
			reader.Fail(content.Err())
		}
		messages = append(messages, m)
	}
	return packet, messages, reader.Err()
}
