package client

import (
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
)

// startCountingServer answers every request with an empty JSON object.
func startCountingServer(t *testing.T) (*httptest.Server, *atomic.Int64) {
	requestCount := new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		_, _ = io.WriteString(w, "{}")
	}))
	t.Cleanup(server.Close)
	return server, requestCount
}

func TestTokenIsNeverSentInCleartextOnceTLSIsConfigured(t *testing.T) {
	plain, requestCount := startCountingServer(t)
	redirecting := httptest.NewTLSServer(http.RedirectHandler(plain.URL, http.StatusTemporaryRedirect))
	defer redirecting.Close()
	trusted := &tls.Config{RootCAs: redirecting.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs}
	for _, address := range []string{plain.Listener.Addr().String(), plain.URL, redirecting.URL} {
		c, err := New(Config{Address: address, Token: "secret", TLS: trusted})
		if err == nil {
			_, err = c.GetStatus(t.Context())
		}
		if count := requestCount.Swap(0); err == nil || count > 0 {
			t.Errorf("%s: error %v after %d requests in cleartext, expected an error and none", address, err, count)
		}
	}
}

func TestOpenFollowsOnlyARedirectThatKeepsItsMethod(t *testing.T) {
	station, requestCount := startCountingServer(t)
	for status, expectedCount := range map[int]int64{301: 0, 302: 0, 303: 0, 307: 1, 308: 1} {
		for _, httpClient := range []*http.Client{nil, {}} {
			proxy := httptest.NewServer(http.RedirectHandler(station.URL, status))
			c, _ := New(Config{Address: proxy.URL, HTTPClient: httpClient})
			_, err := c.Open(t.Context(), OpenRequest{})
			if count := requestCount.Swap(0); count != expectedCount || (err == nil) != (expectedCount == 1) {
				t.Errorf("status %d: error %v after %d requests at the station, expected %d", status, err, count, expectedCount)
			}
			proxy.Close()
		}
	}
}

func TestExportNeedsItsEndLine(t *testing.T) {
	rows := strings.Repeat("row\n", exportTailBytes)
	for _, lastLine := range []string{"END\n", "", ExportFailurePrefix + "damaged block\n"} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set(ExportEndHeader, r.Header.Get(ExportEndHeader))
			_, _ = io.WriteString(w, rows+strings.Replace(lastLine, "END", r.Header.Get(ExportEndHeader), 1))
		}))
		c, _ := New(Config{Address: server.URL})
		var output strings.Builder
		err := c.Export(t.Context(), Filter{}, FormatCSV, &output)
		if isWhole := lastLine == "END\n"; (err == nil) != isWhole || isWhole && output.String() != rows {
			t.Errorf("last line %q: error %v with %d of %d bytes", lastLine, err, output.Len(), len(rows))
		}
		server.Close()
	}
}
