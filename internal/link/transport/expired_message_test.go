package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Hundreds of stations can each have such a message for one peer, whose link their probes would fill for good.
func TestExpiredMessageEndsTheProbesOfASilentPeer(t *testing.T) {
	const lifetime = 3 * time.Second
	p := newPair(t, 1, cellularLink, conditions{})
	sender, messages := p.ends[0], []string{}
	p.handleEvent = func(_ int, event Event) {
		if event.Kind == EventMessage {
			messages = append(messages, string(event.Message))
		}
	}
	sendMessage := func(body string) {
		sender.link.SendMessage(p.now, []byte(body), testDemand, p.now.Mono+lifetime)
		p.advance(2 * lifetime)
	}
	sendMessage("first")
	sender.isCut = true
	sendMessage("second")
	frameCount := sender.countFrames()
	p.advance(time.Minute)
	require.Equal(t, frameCount, sender.countFrames(), "frame count a minute after the message has expired")

	sender.isCut = false
	sendMessage("third")
	require.ElementsMatch(t, []string{"first", "second", "third"}, messages, "delivered messages")
}

// An overloaded peer answers handshakes, which skip its schedule, and acknowledges no frame.
func TestHandshakesAloneDoNotKeepALinkProbing(t *testing.T) {
	p := newPair(t, 1, cellularLink, conditions{})
	sender := p.ends[0]
	p.observe = func(_ int, datagrams []Datagram) {
		for _, datagram := range datagrams {
			if isFrame := datagram.Payload[0]&0x80 != 0; isFrame {
				datagram.Payload[len(datagram.Payload)-1] ^= 1 // The receiver drops it.
			}
		}
	}
	sender.link.Announce(p.now)
	p.advance(3 * probeLifetime)
	frameCount := sender.countFrames()
	require.NotZero(t, frameCount, "frame count after the handshake")
	p.advance(time.Minute)
	require.Equal(t, frameCount, sender.countFrames(), "frame count a minute later")
}
