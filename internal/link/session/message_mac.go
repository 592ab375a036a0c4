package session

import (
	"crypto/hmac"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// ComputeMessageMAC authenticates a message that travels to peer outside their session. It does not prevent a replay.
// It returns nil if peer is not in the fleet.
func (m *Manager) ComputeMessageMAC(peer fleet.StationID, message []byte) []byte {
	pair := m.keys.getPairKeys(peer)
	if pair == nil {
		return nil
	}
	return pair.send.computeMessageMAC(message)
}

// VerifyMessageMAC reports whether mac is the result of ComputeMessageMAC with the key that the fleet has for peer.
func (m *Manager) VerifyMessageMAC(peer fleet.StationID, message, mac []byte) bool {
	pair := m.keys.getPairKeys(peer)
	return pair != nil && hmac.Equal(mac, pair.receive.computeMessageMAC(message))
}

func (d *directionKeys) computeMessageMAC(message []byte) []byte {
	return computeHMAC(&d.threshold, []byte{domainMessage}, message)[:macBytes]
}
