package proxy

import (
	"sync"
	"time"
)

// stage is a packet's next step. The first three are the stages of the link model.
type stage uint8

const (
	stageSend stage = iota
	stageCrossUp
	stageCrossDown
	stageDeliver
)

// packet is a station's datagram on its way through the proxy.
type packet struct {
	stage stage
	// time is when the model has stage happen, which may be earlier than the proxy runs it.
	time time.Duration
	// sender and receiver are link indexes.
	sender, receiver int
	payload          []byte
}

// packetPool recycles packets together with their payload buffers.
var packetPool = sync.Pool{New: func() any { return new(packet) }}

// clone returns a pooled copy that shares no memory with p.
func (p *packet) clone() *packet {
	copied := packetPool.Get().(*packet)
	copied.stage, copied.time, copied.sender, copied.receiver = p.stage, p.time, p.sender, p.receiver
	copied.payload = append(copied.payload[:0], p.payload...)
	return copied
}

func (p *packet) release() { packetPool.Put(p) }

// getOwner returns the link whose worker runs the next stage.
func (p *packet) getOwner() int {
	if p.stage <= stageCrossUp {
		return p.sender
	}
	return p.receiver
}
