package session

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// A handshake needs both stations' IDs. A station that has no fleet file asks a node for them, outside any session:
//
//	identity query   type 1, public key 32, nonce 8, MAC 8
//	identity answer  type 1, asker's ID 4, sender's ID 4, rate 4, MAC 8
const (
	typeIdentityQuery  = WireVersion<<4 | 8
	typeIdentityAnswer = WireVersion<<4 | 9

	identityNonceBytes  = 8
	identityQueryBytes  = 1 + keyBytes + identityNonceBytes + macBytes
	identityAnswerBytes = 1 + 3*4 + macBytes
)

// Identity is the answer to an IdentityQuery.
type Identity struct {
	Self, Peer fleet.StationID
	// Rate is that of the asker's link, or its part of its tower if that is less.
	Rate fleet.BitRate
}

// deriveIdentityKeys differs from the keys of every pair of stations, since none has the ID zero.
func deriveIdentityKeys(secret []byte) *directionKeys { return new(deriveDirectionKeys(secret, 0, 0)) }

// IdentityQuery is a datagram that may be sent any number of times.
type IdentityQuery struct {
	Datagram []byte
	keys     *directionKeys
}

// NewIdentityQuery returns the query of the holder of key to the holder of peer.
func NewIdentityQuery(key fleet.PrivateKey, peer fleet.PublicKey, random io.Reader) (*IdentityQuery, error) {
	secret, err := computeSharedSecret(key.ToECDH(), peer[:])
	if err != nil {
		return nil, fmt.Errorf("public key %v is not a usable X25519 key: %w", peer, err)
	}
	nonce, err := readBytes(random, identityNonceBytes)
	if err != nil {
		return nil, err
	}
	public, keys := key.DerivePublicKey(), deriveIdentityKeys(secret)
	body := slices.Concat([]byte{typeIdentityQuery}, public[:], nonce)
	return &IdentityQuery{Datagram: append(body, keys.computeMAC(body, nil)...), keys: keys}, nil
}

// ParseAnswer returns false for any datagram but an authentic answer to q.
func (q *IdentityQuery) ParseAnswer(datagram []byte) (identity Identity, isValid bool) {
	if len(datagram) != identityAnswerBytes || datagram[0] != typeIdentityAnswer || !q.keys.verifyMAC(datagram, q.Datagram) {
		return Identity{}, false
	}
	readField := func(index int) uint32 { return binary.BigEndian.Uint32(datagram[1+4*index:]) }
	return Identity{Self: fleet.StationID(readField(0)), Peer: fleet.StationID(readField(1)), Rate: fleet.BitRate(readField(2))}, true
}

// identityIndex is what a fleet's answers need.
type identityIndex struct {
	byKey      map[fleet.PublicKey]*fleet.Station
	towerSizes map[string]fleet.BitRate
}

type identityIndexKey struct{}

func getIdentityIndex(f *fleet.Fleet) *identityIndex {
	return f.Memoize(identityIndexKey{}, func() any {
		result := &identityIndex{byKey: map[fleet.PublicKey]*fleet.Station{}, towerSizes: map[string]fleet.BitRate{}}
		for index := range f.Stations() {
			station := &f.Stations()[index]
			result.byKey[station.PublicKey] = station
			result.towerSizes[station.Tower.Name]++
		}
		return result
	}).(*identityIndex)
}

// answerIdentityQuery answers only the holder of a key in the fleet. The result has no Peer, since no link is involved.
func (m *Manager) answerIdentityQuery(now time.Duration, datagram []byte) (Received, error) {
	k := m.keys
	index := getIdentityIndex(k.fleet)
	asker := index.byKey[fleet.PublicKey(datagram[1:])]
	if asker == nil || asker.ID == k.self {
		return Received{}, ErrUnknownSender
	} else if k.pairs[asker.ID] == nil && !k.forgeries.AllowN(time.Unix(0, int64(now)), 1) {
		return Received{}, ErrRateLimited
	}
	pair := k.getPairKeys(asker.ID)
	if pair == nil {
		return Received{}, ErrAuthentication
	}
	keys := deriveIdentityKeys(pair.secret[:])
	if !keys.verifyMAC(datagram, nil) {
		return Received{}, ErrAuthentication
	}
	rate := min(asker.Link.Rate, math.MaxUint32)
	if tower := asker.Tower; tower.Name != "" {
		rate = min(rate, max(tower.Rate/index.towerSizes[tower.Name], 1))
	}
	answer := append(m.output[:0], typeIdentityAnswer)
	for _, field := range [...]uint32{uint32(asker.ID), uint32(k.self), uint32(rate)} {
		answer = binary.BigEndian.AppendUint32(answer, field)
	}
	return Received{Kind: KindReply, Reply: append(answer, keys.computeMAC(answer, datagram)...)}, nil
}
