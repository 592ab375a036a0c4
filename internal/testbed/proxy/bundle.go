package proxy

import (
	"encoding/binary"
	"time"

	"github.com/pelham-grid/gonogo/internal/testbed/linkmodel"
)

// A bundle is one UDP datagram between two hosts: a header, then any number of packets.
//
//	header: run ID (8), host (2), incarnation (4), sequence (4), send time (8), reverse transit (8)
//	packet: stage (1), sender (3), receiver (3), time after the send time in µs (4), length (2), payload
const (
	bundleHeaderBytes = 34
	packetHeaderBytes = 13
	// maxBundleBytes fits an MTU of 1,500 bytes over IPv4 and IPv6.
	maxBundleBytes = 1452
)

type bundleHeader struct {
	runID uint64
	host  int
	// incarnation changes when the host's proxy restarts.
	incarnation uint32
	sequence    uint32
	// sentAt is on the sending host's clock.
	sentAt time.Duration
	// reverseTransit is the sending host's transitFilter for the receiving host, or clock.Never.
	reverseTransit time.Duration
}

func appendBundleHeader(out []byte, header bundleHeader) []byte {
	out = binary.BigEndian.AppendUint64(out, header.runID)
	out = binary.BigEndian.AppendUint16(out, uint16(header.host))
	out = binary.BigEndian.AppendUint32(out, header.incarnation)
	out = binary.BigEndian.AppendUint32(out, header.sequence)
	out = binary.BigEndian.AppendUint64(out, uint64(header.sentAt))
	return binary.BigEndian.AppendUint64(out, uint64(header.reverseTransit))
}

func readBundleHeader(in []byte) (header bundleHeader, rest []byte, ok bool) {
	if len(in) < bundleHeaderBytes {
		return header, nil, false
	}
	return bundleHeader{
		runID:          binary.BigEndian.Uint64(in),
		host:           int(binary.BigEndian.Uint16(in[8:])),
		incarnation:    binary.BigEndian.Uint32(in[10:]),
		sequence:       binary.BigEndian.Uint32(in[14:]),
		sentAt:         time.Duration(binary.BigEndian.Uint64(in[18:])),
		reverseTransit: time.Duration(binary.BigEndian.Uint64(in[26:])),
	}, in[bundleHeaderBytes:], true
}

func appendPacket(out []byte, p *packet, sentAt time.Duration) []byte {
	out = append(out, byte(p.stage),
		byte(p.sender>>16), byte(p.sender>>8), byte(p.sender),
		byte(p.receiver>>16), byte(p.receiver>>8), byte(p.receiver))
	out = binary.BigEndian.AppendUint32(out, uint32(int32((p.time - sentAt).Microseconds())))
	out = binary.BigEndian.AppendUint16(out, uint16(len(p.payload)))
	return append(out, p.payload...)
}

// readPacket decodes one packet, whose payload aliases in. sentAt is on the local clock.
func readPacket(in []byte, sentAt time.Duration, linkCount int) (p packet, rest []byte, ok bool) {
	if len(in) < packetHeaderBytes {
		return p, nil, false
	}
	p = packet{
		stage:    stage(in[0]),
		sender:   int(in[1])<<16 | int(in[2])<<8 | int(in[3]),
		receiver: int(in[4])<<16 | int(in[5])<<8 | int(in[6]),
		time:     sentAt + time.Duration(int32(binary.BigEndian.Uint32(in[7:])))*time.Microsecond,
	}
	length, rest := int(binary.BigEndian.Uint16(in[11:])), in[packetHeaderBytes:]
	if p.stage > stageDeliver || p.sender >= linkCount || p.receiver >= linkCount || length > min(len(rest), linkmodel.MaxPayloadBytes) {
		return p, nil, false
	}
	p.payload = rest[:length]
	return p, rest[length:], true
}
