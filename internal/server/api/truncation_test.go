package api_test

import (
	"net/http"
	"testing"

	"github.com/danielgtaylor/huma/v2"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

func TestWholeExportEndsWithTheRequestedLine(t *testing.T) {
	response := sendRaw(t, apitest.Start(t), http.MethodGet, "/v1/export", "", client.ExportEndHeader, "whole")
	require.Equal(t, []string{"whole", "whole\n"}, []string{response.header.Get(client.ExportEndHeader), string(response.body)}, "header and body")
}

func TestLateRequestBodyInvitesARepeat(t *testing.T) {
	apitest.Start(t)
	require.Equal(t, http.StatusServiceUnavailable, huma.NewError(http.StatusRequestTimeout, "request body read timeout").GetStatus(), "status")
}
