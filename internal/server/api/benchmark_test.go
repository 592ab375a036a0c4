package api_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/server/api"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

func BenchmarkNewServer(b *testing.B) {
	station := apitest.Start(b)
	for b.Loop() {
		_, err := api.NewServer(api.Config{Backend: station, Hub: station.Hub, Guard: station.Guard})
		require.NoError(b, err)
	}
}

// BenchmarkVoteHandler excludes the network; BenchmarkVoteRoundTrip includes it and the client.
func BenchmarkVoteHandler(b *testing.B) {
	station, view := apitest.Start(b), newDueView(1)
	station.Store(view)
	server, err := api.NewServer(api.Config{Backend: station, Hub: station.Hub, Guard: station.Guard})
	require.NoError(b, err)
	request := httptest.NewRequest(http.MethodPost, "/v1/decisions/"+view.Spec.ID.String()+"/vote", nil)
	request.Header.Set("Authorization", "Bearer "+apitest.Token)
	for b.Loop() {
		recorder := httptest.NewRecorder()
		request.Body = io.NopCloser(strings.NewReader(`{"vote":"yes"}`))
		if server.Handler.ServeHTTP(recorder, request); recorder.Code != http.StatusOK {
			b.Fatal(recorder.Body)
		}
	}
}

func BenchmarkVoteRoundTrip(b *testing.B) {
	station, view := apitest.Start(b), newDueView(1)
	station.Store(view)
	for b.Loop() {
		_, err := station.Client.Vote(b.Context(), view.Spec.ID.String(), client.VoteYes)
		require.NoError(b, err)
	}
}

// BenchmarkEventDelivery measures from Publish to Stream.Next.
func BenchmarkEventDelivery(b *testing.B) {
	for _, batchSize := range []int{1, 16} {
		b.Run(fmt.Sprintf("batch=%d", batchSize), func(b *testing.B) {
			station := apitest.Start(b)
			stream := connectStream(b, station, client.StreamOptions{})
			events, serial := make([]decision.Event, batchSize), uint16(0)
			for b.Loop() {
				for i := range events {
					serial++
					events[i] = decision.Event{Type: decision.EventDecided, View: apitest.NewView(time.Now(), serial, decision.StatusGo)}
				}
				station.Hub.Publish(events)
				for range events {
					_, err := stream.Next()
					require.NoError(b, err)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batchSize), "ns/event")
		})
	}
}
