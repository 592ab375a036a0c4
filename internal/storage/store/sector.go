package store

import (
	"encoding/binary"
	"hash/crc32"
)

const (
	// sectorBytes is the largest unit that every disk writes atomically.
	sectorBytes = 512
	// pageBytes is the unit in which the kernel writes, and so the unit that a write endangers.
	pageBytes = 4096
	// A sector is a checksum (4 bytes), the fields of frameHeader (8, 8, 4, 1) and a part of the payload.
	sectorHeaderBytes  = 25
	sectorPayloadBytes = sectorBytes - sectorHeaderBytes
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// frameHeader is repeated in every sector of a frame.
type frameHeader struct {
	sequence uint64
	// confirmedSequence is that of the last frame that was synced before this one was written.
	confirmedSequence uint64
	// payloadBytes is zero in a filler, which only makes sectors valid.
	payloadBytes uint32
	// followsDamage means that the frame may overwrite the only evidence of a damaged tail.
	followsDamage bool
}

// getFrameBytes returns the whole pages that a payload occupies.
func getFrameBytes(payloadBytes int) int {
	return divideRoundingUp(payloadBytes, pageBytes/sectorBytes*sectorPayloadBytes) * pageBytes
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

// sectorCodec binds each checksum to one offset in one segment of one data directory, so that a
// misdirected write or a foreign file is invalid.
type sectorCodec struct{ seed uint32 }

func newSectorCodec(salt uint32, segmentIndex int) sectorCodec {
	return sectorCodec{seed: salt ^ uint32(segmentIndex)}
}

func (c sectorCodec) computeChecksum(sector []byte, offset int) uint32 {
	return crc32.Update(c.seed^uint32(offset), checksumTable, sector[4:sectorBytes])
}

// encodePage fills page, which belongs at offset, and returns the part of payload that did not fit.
func (c sectorCodec) encodePage(page *[pageBytes]byte, offset int, header frameHeader, payload []byte) []byte {
	clear(page[:])
	for start := 0; start < pageBytes; start += sectorBytes {
		sector := page[start : start+sectorBytes]
		binary.LittleEndian.PutUint64(sector[4:], header.sequence)
		binary.LittleEndian.PutUint64(sector[12:], header.confirmedSequence)
		binary.LittleEndian.PutUint32(sector[20:], header.payloadBytes)
		appendBool(sector[:24], header.followsDamage)
		payload = payload[copy(sector[sectorHeaderBytes:], payload):]
		binary.LittleEndian.PutUint32(sector, c.computeChecksum(sector, offset+start))
	}
	return payload
}

// decodeHeader reads the sector that input starts with, and that was found at offset.
func (c sectorCodec) decodeHeader(input []byte, offset int) (header frameHeader, isValid bool) {
	if len(input) < sectorBytes || binary.LittleEndian.Uint32(input) != c.computeChecksum(input, offset) {
		return frameHeader{}, false
	}
	header = frameHeader{
		sequence:          binary.LittleEndian.Uint64(input[4:]),
		confirmedSequence: binary.LittleEndian.Uint64(input[12:]),
		payloadBytes:      binary.LittleEndian.Uint32(input[20:]),
		followsDamage:     input[24] != 0,
	}
	// Sequence numbers start at 1, so a zeroed sector is invalid even if its checksum matches.
	return header, header.sequence != 0
}
