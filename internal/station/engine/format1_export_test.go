package engine

import (
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// DigestFormat1Request returns the Record.RequestDigest that disk format 1 stored.
func DigestFormat1Request(request *decision.Request, members []fleet.StationID) uint64 {
	return digestRequest(request, members)
}
