package api

import (
	"context"
	"strconv"
	"time"

	"github.com/pelham-grid/gonogo/client"
)

// getClock does not wait for the engine, since a controller calls it inside the execution window.
func (s *server) getClock(context.Context, *struct{}) (*response[client.ClockReading], error) {
	return &response[client.ClockReading]{s.Hub.readClock(time.Now())}, nil
}

// readClock takes now from time.Now, the clock of valid_for.
func (h *Hub) readClock(now time.Time) client.ClockReading {
	return client.ClockReading{Process: strconv.FormatUint(h.epoch, 16), Uptime: client.Duration(now.Sub(h.uptimeOrigin)), Time: h.now().UTC()}
}
