package session

import (
	"bytes"
	"crypto/rand"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

func TestIdentityQueryIsAnsweredOnlyForAKeyOfTheFleet(t *testing.T) {
	relayKey, newKey, foreignKey := fleet.PrivateKey{8: 1}, fleet.PrivateKey{8: 2}, fleet.PrivateKey{8: 3}
	tower := fleet.Tower{Name: "north", Rate: 100 * fleet.Kbit}
	stations, err := fleet.New([]fleet.Station{
		{ID: 4, Name: "relay", PublicKey: relayKey.DerivePublicKey(), Address: netip.MustParseAddrPort("[::1]:1"), Tower: tower},
		{ID: 9, Name: "new", PublicKey: newKey.DerivePublicKey(), Address: netip.MustParseAddrPort("[::1]:2"), Tower: tower},
	})
	require.NoError(t, err)
	relay, err := New(4, relayKey, stations, rand.Reader)
	require.NoError(t, err)
	newQuery := func(key fleet.PrivateKey) *IdentityQuery {
		query, err := NewIdentityQuery(key, relayKey.DerivePublicKey(), rand.Reader)
		require.NoError(t, err)
		return query
	}
	query := newQuery(newKey)
	received, err := relay.Decrypt(0, netip.AddrPort{}, query.Datagram)
	require.NoError(t, err)
	answer := bytes.Clone(received.Reply)
	require.Less(t, len(answer), len(query.Datagram), "no amplification")
	identity, isValid := query.ParseAnswer(answer)
	require.True(t, isValid)
	require.Equal(t, Identity{Self: 9, Peer: 4, Rate: 50 * fleet.Kbit}, identity)

	_, isValid = newQuery(newKey).ParseAnswer(answer)
	require.False(t, isValid, "a replayed answer")
	_, err = relay.Decrypt(0, netip.AddrPort{}, newQuery(foreignKey).Datagram)
	require.ErrorIs(t, err, ErrUnknownSender)
	listDamaged := func(datagram []byte) (damaged [][]byte) {
		for index := range datagram {
			changed := bytes.Clone(datagram)
			changed[index] ^= 1
			damaged = append(damaged, changed, datagram[:index])
		}
		return damaged
	}
	for _, datagram := range listDamaged(query.Datagram) {
		_, err = relay.Decrypt(0, netip.AddrPort{}, datagram)
		require.Error(t, err, "%x", datagram)
	}
	for _, datagram := range listDamaged(answer) {
		_, isValid = query.ParseAnswer(datagram)
		require.False(t, isValid, "%x", datagram)
	}
}
