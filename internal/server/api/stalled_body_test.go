package api_test

import (
	"bufio"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

func TestStalledBodiesDelayNoOtherRequestOfTheirToken(t *testing.T) {
	const stalledCount = 20
	for name, framing := range map[string]string{"with a length": "Content-Length: 90", "chunked": "Transfer-Encoding: chunked"} {
		t.Run(name, func(t *testing.T) {
			station := apitest.Start(t)
			header := strings.Replace(formatPostHeader("/v1/decisions", "Bearer "+apitest.Token, 90), "Content-Length: 90", "Expect: 100-continue\r\n"+framing, 1)
			var responses []*bufio.Reader
			for range stalledCount {
				responses = append(responses, bufio.NewReader(sendText(t, station.Address, header)))
			}
			// The server sends this status when it begins to read a body, and busy to a request that gets no turn.
			for _, reader := range responses {
				response, err := http.ReadResponse(reader, nil)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				require.Equal(t, http.StatusContinue, response.StatusCode, "status")
			}
			require.Equal(t, http.StatusCreated, sendRaw(t, station, http.MethodPost, "/v1/decisions", `{"members":["east"],"action":"a"}`).status, "status of a complete request")
		})
	}
}

// During its turn a report holds all that its token has for large requests, and two reports would outlast maxTurnWait.
func TestStalledEquipmentReportDelaysNoOtherLargeRequest(t *testing.T) {
	const contentLength, sentBytes = 500_000, 40_000
	station := apitest.Start(t)
	header := strings.Replace(formatPostHeader("/v1/equipment", "Bearer "+apitest.Token, contentLength), "Content-Length", "Expect: 100-continue\r\nContent-Length", 1)
	for range 2 {
		response, err := http.ReadResponse(bufio.NewReader(sendText(t, station.Address, header+strings.Repeat(" ", sentBytes))), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusContinue, response.StatusCode, "status")
	}
	require.Equal(t, http.StatusOK, sendRaw(t, station, http.MethodGet, "/v1/status", "").status, "status of a complete request")
}
