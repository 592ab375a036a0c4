package session

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"maps"
	"time"

	"github.com/flynn/noise"
	"golang.org/x/time/rate"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// A forged initiation costs a key agreement only if it names a peer whose keys are not yet cached.
// Those are limited to a burst of forgeryBurst and then one per forgeryInterval. Genuine initiations
// do not count, so any number of peers can connect at once.
const (
	forgeryBurst    = 100
	forgeryInterval = 10 * time.Millisecond
)

// directionKeys protect what one station of a pair sends to the other outside a session.
type directionKeys struct{ mac, threshold [keyBytes]byte }

// pairKeys derive from the static keys of two stations.
type pairKeys struct {
	peerPublic    fleet.PublicKey
	secret        [keyBytes]byte
	send, receive directionKeys
}

// keyring holds the static key and caches pairKeys for at most every station of the fleet.
type keyring struct {
	self      fleet.StationID
	private   *ecdh.PrivateKey
	public    fleet.PublicKey
	fleet     *fleet.Fleet
	pairs     map[fleet.StationID]*pairKeys
	forgeries *rate.Limiter
}

func newKeyring(self fleet.StationID, key fleet.PrivateKey, f *fleet.Fleet) *keyring {
	k := &keyring{self: self, pairs: make(map[fleet.StationID]*pairKeys), forgeries: rate.NewLimiter(rate.Every(forgeryInterval), forgeryBurst)}
	k.update(f, key)
	return k
}

// update evicts the pairKeys that f or key invalidate.
func (k *keyring) update(f *fleet.Fleet, key fleet.PrivateKey) {
	previous := k.public
	k.fleet, k.private = f, key.ToECDH()
	k.public = fleet.PublicKey(k.private.PublicKey().Bytes())
	maps.DeleteFunc(k.pairs, func(id fleet.StationID, pair *pairKeys) bool {
		station := f.FindByID(id)
		return k.public != previous || station == nil || station.PublicKey != pair.peerPublic
	})
}

// getPairKeys returns nil if peer is not in the fleet or its public key is a low-order point.
func (k *keyring) getPairKeys(peer fleet.StationID) *pairKeys {
	if pair := k.pairs[peer]; pair != nil {
		return pair
	}
	station := k.fleet.FindByID(peer)
	if station == nil {
		return nil
	}
	secret, err := computeSharedSecret(k.private, station.PublicKey[:])
	if err != nil {
		return nil
	}
	pair := &pairKeys{
		peerPublic: station.PublicKey,
		secret:     [keyBytes]byte(secret),
		send:       deriveDirectionKeys(secret, k.self, peer),
		receive:    deriveDirectionKeys(secret, peer, k.self),
	}
	k.pairs[peer] = pair
	return pair
}

// authenticateSender checks the MAC of a datagram that names sender.
func (k *keyring) authenticateSender(now time.Duration, sender fleet.StationID, datagram []byte) (*pairKeys, error) {
	if sender == k.self || k.fleet.FindByID(sender) == nil {
		return nil, ErrUnknownSender
	}
	isCached, instant := k.pairs[sender] != nil, time.Unix(0, int64(now))
	if !isCached && k.forgeries.TokensAt(instant) < 1 {
		return nil, ErrRateLimited
	}
	if pair := k.getPairKeys(sender); pair != nil && pair.receive.verifyMAC(datagram, nil) {
		return pair, nil
	}
	if !isCached {
		k.forgeries.AllowN(instant, 1)
	}
	return nil, ErrAuthentication
}

func deriveDirectionKeys(secret []byte, from, to fleet.StationID) directionKeys {
	info := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(from)), uint32(to))
	material, err := hkdf.Key(sha256.New, secret, []byte("gonogo pair keys"), string(info), 2*keyBytes)
	if err != nil {
		panic(err) // The output length is constant and within HKDF's limit.
	}
	return directionKeys{mac: [keyBytes]byte(material), threshold: [keyBytes]byte(material[keyBytes:])}
}

func computeHMAC(key *[keyBytes]byte, parts ...[]byte) []byte {
	mac := hmac.New(sha256.New, key[:])
	for _, part := range parts {
		mac.Write(part)
	}
	return mac.Sum(nil)
}

// computeMAC covers a handshake message and the initiation that it answers, if any.
func (d *directionKeys) computeMAC(message, initiation []byte) []byte {
	return computeHMAC(&d.mac, message, initiation)[:macBytes]
}

func (d *directionKeys) verifyMAC(datagram, initiation []byte) bool {
	end := len(datagram) - macBytes
	return hmac.Equal(datagram[end:], d.computeMAC(datagram[:end], initiation))
}

func computeSharedSecret(private *ecdh.PrivateKey, public []byte) ([]byte, error) {
	remote, err := ecdh.X25519().NewPublicKey(public)
	if err != nil {
		return nil, err
	}
	return private.ECDH(remote)
}

// keyExchange is noise.DH25519 for one handshake, with 4 scalar multiplications instead of 10: the
// library recomputes the public key in every operation, and the static-static secret is cached.
type keyExchange struct {
	noise.DHFunc
	static, ephemeral *ecdh.PrivateKey
	pair              *pairKeys
}

func (x *keyExchange) GenerateKeypair(random io.Reader) (noise.DHKey, error) {
	key, err := fleet.GeneratePrivateKey(random)
	if err != nil {
		return noise.DHKey{}, err
	}
	x.ephemeral = key.ToECDH()
	return noise.DHKey{Private: key[:], Public: x.ephemeral.PublicKey().Bytes()}, nil
}

func (x *keyExchange) DH(private, public []byte) ([]byte, error) {
	switch {
	case !hmac.Equal(private, x.static.Bytes()):
		return computeSharedSecret(x.ephemeral, public)
	case bytes.Equal(public, x.pair.peerPublic[:]):
		return x.pair.secret[:], nil
	}
	return computeSharedSecret(x.static, public)
}
