package network

import (
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// A centre's orders operate equipment, so a station does not take a relay's word for their source:
// a relay with an earlier fleet file forwards for a key that has been replaced.

// centreMACTag is the extension of an envelope that holds the MAC of its body, from a centre to the destination.
const centreMACTag codec.FieldTag = 1

// encodeEnvelope returns the message for hop.
func (r *controlRouter) encodeEnvelope(envelope wire.Envelope, hop fleet.StationID) []byte {
	self := r.config.Self
	if self.IsCentre && envelope.Source == self.ID && hop != envelope.Destination && rpc.HasOrder(envelope.Body) {
		envelope.Extensions = envelope.Extensions.With(centreMACTag, r.config.Sessions.ComputeMessageMAC(envelope.Destination, envelope.Body))
	}
	return envelope.Encode(self.ID, hop)
}

// isForgedOrder reports whether sender has forwarded an order in the name of a centre whose key has not authenticated it.
func (r *controlRouter) isForgedOrder(envelope *wire.Envelope, sender fleet.StationID) bool {
	if source := r.config.Fleet.FindByID(envelope.Source); envelope.Source == sender || source == nil || !source.IsCentre || !rpc.HasOrder(envelope.Body) {
		return false
	}
	mac, _ := envelope.Extensions.Get(centreMACTag)
	return !r.config.Sessions.VerifyMessageMAC(envelope.Source, envelope.Body, mac)
}
