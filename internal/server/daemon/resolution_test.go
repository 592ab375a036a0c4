package daemon

import (
	"bytes"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

func (s *testStation) waitForResolution(t *testing.T, id string) (found client.Decision) {
	t.Helper()
	testutil.WaitUntil(t, "the decision is resolved, and no alarm is open", func() bool {
		status, err := s.GetStatus(t.Context())
		require.NoError(t, err)
		found, _ = s.Get(t.Context(), id, 0)
		return found.Resolution != nil && found.Resolution.Undelivered == nil && status.OpenAlarms == client.AlarmCounts{}
	})
	return found
}

func TestResolutionReachesEveryMemberAndCentre(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	members, centres := startFleetWithCentres(t, false)
	members[0].runController(t)
	// The other two controllers vote and never report.
	var streams []*client.Stream
	for _, member := range members[1:] {
		stream := member.NewStream(t.Context(), client.StreamOptions{Role: client.RoleController})
		require.NoError(t, stream.Connect())
		streams = append(streams, stream)
	}
	id := centres[0].openAtCentre(t, apitest.ExtendDeadline(t, members[0].Client, makeCentreRequest(8*time.Second))).ID
	resolvedEvents := make(chan client.Event, len(streams))
	for index, stream := range streams {
		go func() {
			defer stream.Close()
			for event, err := stream.Next(); err == nil; event, err = stream.Next() {
				switch event.Type {
				case client.EventProposed:
					_, _ = members[index+1].Vote(t.Context(), id, client.VoteYes) // Without the vote, no alarm follows.
				case client.EventResolved:
					resolvedEvents <- event
				}
			}
		}()
	}
	centres[0].waitForMetric(t, `gonogo_open_alarms{alarm="unconfirmed"} 1`)
	members[2].stop(t)

	request := client.ResolveRequest{Note: "checked on site", ManualResults: []client.ManualResult{{Station: "s1", Result: client.ResultSwitched}, {Station: "s2", Result: client.ResultFailed}}}
	_, err := centres[1].Resolve(t.Context(), id, request)
	require.Equal(t, client.CodeForbidden, client.GetErrorCode(err), "error at the observing centre")
	resolved, err := centres[0].Resolve(t.Context(), id, request)
	require.NoError(t, err)
	expected := resolved.Resolution
	require.Equal(t, "s2", expected.Undelivered[len(expected.Undelivered)-1], "last undelivered member")
	expected.Undelivered = nil
	testutil.WaitUntil(t, "a controller has the resolved event", func() bool { return len(resolvedEvents) > 0 })
	require.Equal(t, expected, (<-resolvedEvents).Decision.Resolution, "resolution in the event")

	// The centre gets the resolution back from the members, and delivers it to the one that was down.
	centres[0].stop(t)
	require.NoError(t, os.RemoveAll(centres[0].config.DataDirectory))
	centres[0], members[2] = startStation(t, centres[0].config), startStation(t, members[2].config)
	for _, node := range append(members, centres...) {
		found := node.waitForResolution(t, id)
		require.Equal(t, []any{expected, client.ConfirmationUnconfirmed}, []any{found.Resolution, found.Confirmation}, "resolution and confirmation")
		var export bytes.Buffer
		require.NoError(t, node.Export(t.Context(), client.Filter{}, client.FormatCSV, &export))
		cells := ",default@s3," + expected.ResolvedAt.Format("2006-01-02T15:04:05.000Z") + ",checked on site,s1,s2"
		require.True(t, strings.Contains(export.String(), cells), cells+" is exported")
	}
}
