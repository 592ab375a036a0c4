package fleetsync

import (
	"crypto/sha256"
	"errors"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// maxAddressBytes exceeds the text of an IPv6 address with a zone and a port.
const maxAddressBytes = 128

// EncodeHistory returns the steps of s in the form that NewSnapshot takes. Without them a node serves only complete
// files, and knows no former address. The format is the steps, the digest that they lead to, and a SHA-256 of both.
func (s *Snapshot) EncodeHistory() []byte {
	encoded := codec.Encode(func(c *codec.Coder) { codeHistory(c, &s.steps, &s.digest) })
	checksum := sha256.Sum256(encoded)
	return append(encoded, checksum[:]...)
}

func decodeHistory(history []byte) (steps []step, target digest, err error) {
	length := len(history) - sha256.Size
	if length < 0 || sha256.Sum256(history[:length]) != [sha256.Size]byte(history[length:]) {
		return nil, target, errors.New("the checksum of the history is wrong")
	}
	err = codec.DecodePrefix(history[:length], func(c *codec.Coder) { codeHistory(c, &steps, &target) })
	return steps, target, err
}

func codeHistory(c *codec.Coder, steps *[]step, target *digest) {
	codec.Slice(c, steps, maxSteps, func(s *step) {
		c.Fixed(s.base[:])
		codeBytes(c, &s.patch, maxUpdateBytes)
		codec.Unsigned(c, &s.resultBytes, fleet.MaxFileBytes)
		codec.Slice(c, &s.replaced, fleet.MaxStations, func(contact *Contact) {
			codec.Unsigned(c, &contact.Station, uint64(fleet.MaxStationID))
			address := []byte(contact.Address.String())
			if codeBytes(c, &address, maxAddressBytes); c.IsDecoding() {
				c.Require(contact.Address.UnmarshalText(address) == nil)
			}
		})
	})
	c.Fixed(target[:])
}

func codeBytes(c *codec.Coder, value *[]byte, limit int) {
	text := string(*value)
	if c.Text(&text, limit); c.IsDecoding() {
		*value = []byte(text)
	}
}
