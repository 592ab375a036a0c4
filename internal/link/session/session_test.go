package session

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/flynn/noise"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

func TestNewRejectsWrongIdentity(t *testing.T) {
	b := newTestbed(t, 2)
	for id, key := range map[fleet.StationID]fleet.PrivateKey{1: makeKey(2), 9: makeKey(9)} {
		if _, err := New(id, key, b.fleet, b.random); err == nil {
			t.Errorf("New accepted station %d", id)
		}
	}
}

func TestResponderWaitsForConfirmation(t *testing.T) {
	b := newTestbed(t, 2)
	first, second := b.start(1), b.start(2)
	initiation := b.initiate(first, second)
	response := b.decrypt(second, initiation).Reply
	b.now += initiationLifetime - 1
	if !bytes.Equal(initiation, b.initiate(first, second)) || !bytes.Equal(response, b.decrypt(second, initiation).Reply) {
		t.Fatal("a retry did not repeat the initiation and the response")
	}
	b.decrypt(first, response)
	if !first.IsEstablished(2) || second.IsEstablished(1) || encryptText(second, first) != nil {
		t.Fatal("expected only the initiator to be established")
	}
	if received := b.send(first, second); received.Counter != 0 || received.PeerRestarted {
		t.Fatalf("received %+v", received)
	}
	b.send(second, first)
	if first.Initiate(b.now, 1, nil) != nil || first.Initiate(b.now, 9, nil) != nil {
		t.Fatal("initiated with itself or an unknown station")
	}
}

// The responder here is the unmodified library, which checks keyExchange and the nonce encoding.
func TestInteroperatesWithPlainNoise(t *testing.T) {
	b := newTestbed(t, 2)
	first, second := b.start(1), b.start(2)
	initiation, key := b.initiate(first, second), makeKey(2)
	handshake, err := noise.NewHandshakeState(noise.Config{
		CipherSuite: noise.NewCipherSuite(noise.DH25519, noise.CipherChaChaPoly, noise.HashSHA256), Pattern: noise.HandshakeKK,
		Random: b.random, Prologue: append([]byte("gonogo"), initiation[:initiationHeaderBytes]...),
		StaticKeypair: noise.DHKey{Private: key[:], Public: second.keys.public[:]}, PeerStatic: first.keys.public[:],
	})
	if err != nil {
		t.Fatal(err)
	}
	if _, _, _, err := handshake.ReadMessage(nil, initiation[initiationHeaderBytes:initiationBodyBytes]); err != nil {
		t.Fatal(err)
	}
	response, receive, _, err := handshake.WriteMessage([]byte{typeResponse, initiation[4], initiation[5], 0, 0}, make([]byte, helloBytes))
	if err != nil {
		t.Fatal(err)
	}
	b.decrypt(first, append(response, second.keys.getPairKeys(1).send.computeMAC(response, initiation[:initiationBodyBytes])...))
	for range 3 {
		datagram := encryptText(first, second)
		if _, err := receive.Decrypt(nil, datagram[:transportHeaderBytes], datagram[transportHeaderBytes:]); err != nil {
			t.Fatal(err)
		}
	}
}

func TestCorruptDatagramsChangeNothing(t *testing.T) {
	b, first, second := connectPair(t)
	corruptThenDecrypt := func(m *Manager, datagram []byte) Received {
		for bit := range 8 * len(datagram) {
			corrupt := slices.Clone(datagram)
			corrupt[bit/8] ^= 1 << (bit % 8)
			b.expectRejected(m, corrupt)
			b.expectRejected(m, datagram[:bit/8])
		}
		b.expectRejected(m, append(slices.Clone(datagram), make([]byte, cookieBytes)...))
		return b.decrypt(m, datagram)
	}
	initiation := b.initiate(first, second)
	b.expectRejected(first, initiation)
	b.expectRejected(b.start(3), initiation)
	corruptThenDecrypt(first, corruptThenDecrypt(second, initiation).Reply)
	datagram := encryptText(first, second)
	b.expectRejected(first, datagram)
	corruptThenDecrypt(second, datagram)
	if _, err := second.Decrypt(b.now, testAddress, datagram); !errors.Is(err, ErrReplay) {
		t.Errorf("replay: %v", err)
	}
	for _, version := range []byte{WireVersion - 1, WireVersion + 1} {
		initiation[0] = version<<4 | initiation[0]&0xf
		if _, err := second.Decrypt(b.now, testAddress, initiation); !errors.Is(err, ErrUnknownVersion) {
			t.Errorf("version %d: %v", version, err)
		}
	}
}

// A station of wire version 1 drops every datagram whose high four bits are not 1.
func TestTransportDatagramWorksWithAnyIndexAndNeverLooksLikeVersion1(t *testing.T) {
	for _, nextIndex := range []uint16{0x0fff, 0x1fff, 0x7ffe, 0x7fff, 0x8fff, 0xffff} {
		b := newTestbed(t, 2)
		first, second := b.start(1), b.start(2)
		first.nextIndex, second.nextIndex = nextIndex, nextIndex
		b.connect(first, second)
		b.send(second, first)
		if datagram := encryptText(first, second); datagram[0]>>4 < 8 || len(datagram) != len("text")+20 {
			t.Errorf("nextIndex %#x: datagram is %x, expected the top bit and 20 bytes of overhead", nextIndex, datagram)
		}
	}
}

func TestCounterContinuesAcrossWrapRekeyAndPeerRestart(t *testing.T) {
	b, first, second := connectPair(t)
	for range 5 {
		for range 30_000 {
			encryptText(first, second)
		}
		delayed := encryptText(first, second)
		if expected := first.GetNextCounter(2); b.send(first, second).Counter != expected || b.decrypt(second, delayed).Counter != expected-1 {
			t.Fatalf("wrong expansion near counter %d", expected)
		}
	}
	for range 100_000 {
		encryptText(first, second)
	}
	b.expectRejected(second, encryptText(first, second))
	b.connect(second, first)
	expected := first.GetNextCounter(2)
	if received := b.send(first, second); received.Counter != expected || received.PeerRestarted {
		t.Fatalf("after a rekey: %+v, expected counter %d", received, expected)
	}
	second, b.now = b.start(2), -time.Hour
	if !b.exchangeHandshake(first, second).PeerRestarted || b.send(first, second).Counter != expected+1 || b.send(second, first).Counter != 0 {
		t.Fatal("wrong restart flag or counters after a restart with an earlier clock")
	}
}

func TestNeedsRekey(t *testing.T) {
	b, first, second := connectPair(t)
	if first.NeedsRekey(rekeyAge-1, 2) || !first.NeedsRekey(rekeyAge, 2) || second.NeedsRekey(rekeyAge, 1) || !second.NeedsRekey(2*rekeyAge, 1) {
		t.Fatal("expected the initiator to rekey at rekeyAge and the responder later")
	}
	b.now = 2 * rekeyAge
	b.connect(first, second)
	if first.NeedsRekey(b.now, 2) || second.NeedsRekey(b.now, 1) || first.NeedsRekey(b.now, 3) {
		t.Fatal("a new or missing session needs a rekey")
	}
}

func TestReplayedInitiationsCannotStarveHandshake(t *testing.T) {
	b := newTestbed(t, 2)
	second := b.start(2)
	var recorded [][]byte
	for range 20 {
		recorded = append(recorded, b.initiate(b.start(1), second))
	}
	replayAll := func() {
		for _, datagram := range recorded {
			b.decrypt(second, datagram)
		}
	}
	for range 5 {
		first := b.start(1)
		replayAll()
		answer := b.decrypt(first, b.decrypt(second, b.initiate(first, second)).Reply)
		if answer.Kind != KindReply {
			t.Fatalf("expected a challenge, received %+v", answer)
		}
		handshakeCount := second.sequence
		replayAll()
		response := b.decrypt(second, answer.Reply).Reply
		replayAll()
		b.decrypt(first, response)
		if second.sequence != handshakeCount+1 {
			t.Fatalf("%d key exchanges, expected 1", second.sequence-handshakeCount)
		}
		b.send(first, second)
		recorded = append(recorded, answer.Reply)
		replayAll()
		b.send(second, first)
	}
}

func TestDelayedHandshakeCannotRestoreEarlierIncarnation(t *testing.T) {
	b := newTestbed(t, 2)
	first, earlier, later := b.start(1), b.start(2), b.start(2)
	response := b.decrypt(earlier, b.initiate(first, earlier)).Reply
	b.exchangeHandshake(earlier, first)
	confirmation := encryptText(earlier, first)
	b.connect(later, first)
	b.expectRejected(first, response)
	b.expectRejected(first, confirmation)
	b.send(first, later)
}

func TestDelayedConfirmationKeepsLaterIncarnationPending(t *testing.T) {
	b := newTestbed(t, 2)
	first, earlier, later := b.start(1), b.start(2), b.start(2)
	b.exchangeHandshake(earlier, first)
	b.exchangeHandshake(later, first)
	if b.send(earlier, first).PeerRestarted || !b.send(later, first).PeerRestarted {
		t.Fatal("expected PeerRestarted for the later incarnation only")
	}
}

func TestDelayedResponseDoesNotReplaceNewerSession(t *testing.T) {
	b, first, second := connectPair(t)
	response := b.decrypt(second, b.initiate(first, second)).Reply
	// Unanswered handshakes evict the responder's half of the delayed one.
	b.now += pendingLifetime
	for range maxPending {
		b.decrypt(second, b.initiate(b.start(1), second))
	}
	b.connect(second, first)
	b.decrypt(first, response)
	b.send(first, second)
}

func TestRelayAcceptsAllPeersAtOnce(t *testing.T) {
	testutil.SkipIfShort(t)
	b := newTestbed(t, 2100)
	relay := b.start(1)
	for _, station := range b.fleet.Stations()[1:] {
		// Pairs of peers share an index, as they do beyond 32,768 sessions.
		relay.nextIndex = uint16(station.ID / 2)
		b.connect(b.start(station.ID), relay)
	}
}

func TestForgedInitiationsAreRateLimited(t *testing.T) {
	b := newTestbed(t, 3*forgeryBurst)
	relay, known := b.start(1), b.start(2)
	b.connect(known, relay)
	for id := 3; id <= 3*forgeryBurst; id++ {
		b.expectRejected(relay, append([]byte{typeInitiation, 0, byte(id >> 8), byte(id)}, make([]byte, initiationBytes-4)...))
	}
	if len(relay.keys.pairs) != forgeryBurst+1 || len(relay.peers) != 1 {
		t.Fatalf("%d key agreements and %d peers", len(relay.keys.pairs), len(relay.peers))
	}
	b.connect(known, relay)
	b.now += forgeryInterval
	b.connect(b.start(3*forgeryBurst), relay)
}

func TestSetFleet(t *testing.T) {
	b := newTestbed(t, 4)
	first, kept, rekeyed, removed := b.start(1), b.start(2), b.start(3), b.start(4)
	for _, peer := range []*Manager{kept, rekeyed, removed} {
		b.connect(first, peer)
	}
	stations := makeStations(3)
	stations[2].PublicKey = makeKey(99).DerivePublicKey()
	if dropped := first.SetFleet(makeFleet(t, stations), makeKey(1)); !slices.Equal(dropped, []fleet.StationID{3, 4}) {
		t.Fatalf("dropped %v", dropped)
	}
	b.send(kept, first)
	for _, peer := range []*Manager{rekeyed, removed} {
		b.expectRejected(first, encryptText(peer, first))
		b.expectRejected(first, b.initiate(peer, first))
	}
	first.SetFleet(b.fleet, makeKey(1))
	b.exchangeHandshake(first, removed)
	if received := b.send(first, removed); !received.PeerRestarted || received.Counter != 0 {
		t.Fatalf("expected a new incarnation, received %+v", received)
	}
	if dropped := first.SetFleet(b.fleet, makeKey(98)); !slices.Equal(dropped, []fleet.StationID{2, 4}) || len(first.byIndex) != 0 {
		t.Fatalf("a new own key dropped %v and left %d indexes", dropped, len(first.byIndex))
	}
}

func TestThresholdSeal(t *testing.T) {
	b := newTestbed(t, 3)
	first, second, third, context := b.start(1), b.start(2), b.start(3), []byte("context")
	for _, member := range []*Manager{first, second} {
		for _, expected := range []uint16{0, 1, 10_000, 65_535} {
			seal, _ := first.SealThreshold(member.keys.self, context, expected)
			if threshold, ok := member.UnsealThreshold(1, context, seal); !ok || threshold != expected {
				t.Fatalf("unsealed %d, %v, expected %d", threshold, ok, expected)
			}
		}
	}
	expectInvalid := func(m *Manager, initiator fleet.StationID, context []byte, seal [SealBytes]byte) {
		t.Helper()
		if _, ok := m.UnsealThreshold(initiator, context, seal); ok {
			t.Errorf("unsealed %x", seal)
		}
	}
	seal, _ := first.SealThreshold(2, context, 7)
	expectInvalid(second, 1, []byte("other"), seal)
	expectInvalid(third, 1, context, seal)
	expectInvalid(first, 2, context, seal)
	expectInvalid(second, 9, context, seal)
	for bit := range 8 * SealBytes {
		corrupt := seal
		corrupt[bit/8] ^= 1 << (bit % 8)
		expectInvalid(second, 1, context, corrupt)
	}
	masked := make(map[[2]byte]bool)
	for index := range 256 {
		seal, _ := first.SealThreshold(2, []byte{byte(index)}, 7)
		masked[[2]byte(seal[sealTagBytes:])] = true
	}
	if len(masked) < 250 {
		t.Errorf("one threshold has only %d masked values in 256 contexts", len(masked))
	}
}

func TestReplayWindowMatchesSet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	window := replayWindow{bits: make([]uint64, windowBits/64)}
	seen, next := make(map[uint64]bool), 0
	for range 100_000 {
		counter := max(0, next-windowBits-20+random.IntN(windowBits+30))
		if random.IntN(2000) == 0 {
			counter = next + random.IntN(3*windowBits)
		}
		expected := !seen[uint64(counter)] && counter >= next-windowBits
		if window.isFresh(uint64(counter)) != expected {
			t.Fatalf("isFresh(%d) is not %v at next %d", counter, expected, next)
		}
		if expected {
			window.add(uint64(counter))
			seen[uint64(counter)], next = true, max(next, counter+1)
		}
	}
}

func TestTransportDoesNotAllocate(t *testing.T) {
	b, first, second := connectPair(t)
	buffer, plaintext := make([]byte, 0, MaxDatagramBytes), make([]byte, MaxDatagramBytes-Overhead)
	if count := testing.AllocsPerRun(100, func() {
		if _, err := second.Decrypt(b.now, testAddress, first.Encrypt(2, buffer, plaintext)); err != nil {
			t.Fatal(err)
		}
	}); count != 0 {
		t.Errorf("%v allocations", count)
	}
	if first.Encrypt(2, nil, append(plaintext, 0)) != nil {
		t.Error("encrypted an oversized plaintext")
	}
}

func FuzzDecrypt(f *testing.F) {
	// Every run is deterministic, so these are valid for second in the fuzz target too.
	prepare := func(t testing.TB) (b *testbed, first, second *Manager, valid [][]byte) {
		b, first, second = connectPair(t)
		return b, first, second, [][]byte{encryptText(first, second), b.initiate(first, second), b.decrypt(first, b.initiate(second, first)).Reply}
	}
	_, _, _, seeds := prepare(f)
	for _, datagram := range seeds {
		f.Add(datagram)
	}
	f.Add(append([]byte{typeChallenge}, seeds[2][1:challengeBytes]...))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		b, first, second, valid := prepare(t)
		_, err := second.Decrypt(b.now, testAddress, datagram)
		if isValid := slices.ContainsFunc(valid, func(other []byte) bool { return bytes.Equal(other, datagram) }); isValid != (err == nil) {
			t.Fatalf("Decrypt(%x) returned %v", datagram, err)
		}
		b.send(first, second)
		b.send(second, first)
	})
}

func BenchmarkEncryptAndDecrypt(t *testing.B) {
	b, first, second := connectPair(t)
	buffer, plaintext := make([]byte, 0, MaxDatagramBytes), make([]byte, 16)
	for t.Loop() {
		if _, err := second.Decrypt(b.now, testAddress, first.Encrypt(2, buffer, plaintext)); err != nil {
			t.Fatal(err)
		}
	}
}

func BenchmarkHandshake(t *testing.B) {
	b, first, second := connectPair(t)
	for t.Loop() {
		b.connect(first, second)
	}
}

func BenchmarkSealThreshold(t *testing.B) {
	_, first, _ := connectPair(t)
	context := make([]byte, 32)
	for t.Loop() {
		first.SealThreshold(2, context, 7)
	}
}
