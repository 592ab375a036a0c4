package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

func TestBurstOfEventsDisconnectsNoListenerThatKeepsUp(t *testing.T) {
	station := apitest.Start(t)
	disconnectCount := 0
	stream := connectStream(t, station, client.StreamOptions{OnDisconnect: func(error) { disconnectCount++ }})
	requireNoPendingEvent(t, station, stream)
	var events []decision.Event
	var expectedIDs []string
	for serial := range uint16(1500) {
		view := apitest.NewView(time.Now(), serial, decision.StatusGo)
		station.Store(view)
		events, expectedIDs = append(events, decision.Event{Type: decision.EventDecided, View: view}), append(expectedIDs, formatEventID(view, "decided"))
	}
	station.Hub.Publish(events)
	requireEvents(t, stream, expectedIDs...)
	require.Zero(t, disconnectCount)
}
