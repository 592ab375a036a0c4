package network

import (
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// A relay with an earlier fleet file forwards for a key that has been replaced or removed. So a station does not take a relay's
// word for the source of a centre's order, which operates equipment, nor for a source that has had another key.

// sourceMACTag is the extension of an envelope that holds the MAC of its body, from the source to the destination.
const sourceMACTag codec.FieldTag = 1

func (r *controlRouter) needsMAC(source *fleet.Station, body []byte) bool {
	return r.config.Fleet.HasReplacedKey(source.ID.GetProcess()) || source.IsCentre && rpc.HasOrder(body)
}

// encodeEnvelope returns the message for hop.
func (r *controlRouter) encodeEnvelope(envelope wire.Envelope, hop fleet.StationID) []byte {
	self := r.config.Self
	if envelope.Source == self.ID && hop != envelope.Destination && r.needsMAC(self, envelope.Body) {
		envelope.Extensions = envelope.Extensions.With(sourceMACTag, r.config.Sessions.ComputeMessageMAC(envelope.Destination, envelope.Body))
	}
	return envelope.Encode(self.ID, hop)
}

// hasForgedSource reports whether sender has forwarded a message whose source is not in the fleet, or that lacks the MAC that it needs.
func (r *controlRouter) hasForgedSource(envelope *wire.Envelope, sender fleet.StationID) bool {
	source := r.config.Fleet.FindByID(envelope.Source)
	if source == nil || envelope.Source.GetProcess() == sender.GetProcess() || !r.needsMAC(source, envelope.Body) {
		return source == nil
	}
	mac, _ := envelope.Extensions.Get(sourceMACTag)
	return !r.config.Sessions.VerifyMessageMAC(envelope.Source, envelope.Body, mac)
}
