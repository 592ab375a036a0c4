package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAlarmsAsJSONReportOmittedAlarms(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(writer, `{"counts": {"silent": 3}, "alarms": [{"type": "silent", "stations": ["east"]}]}`)
	}))
	defer server.Close()
	t.Setenv("GONOGO_TOKEN", "0123456789abcdef")
	requireCommand(t, 0, "stopped at --limit 1; 2 more open alarms exist", "alarms", "--json", "--limit", "1", "--api", server.URL)
}
