package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/controller/internal/config"
)

func TestEachHandshakeUsesTheCurrentCAFile(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "{}") }))
	defer server.Close()
	settings := &config.Config{API: server.URL, TokenFile: filepath.Join(t.TempDir(), "token"), CAFile: filepath.Join(t.TempDir(), "ca.pem")}
	trustCertificate := func(encoded []byte) {
		writeText(t, settings.CAFile, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})))
	}
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	previous, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, publicKey, privateKey)
	require.NoError(t, err)
	writeText(t, settings.TokenFile, "secret")
	trustCertificate(previous)
	api, err := newStationClient(settings)
	require.NoError(t, err)
	require.ErrorContains(t, api.CheckReady(t.Context()), "unknown authority")
	trustCertificate(server.Certificate().Raw)
	require.NoError(t, api.CheckReady(t.Context()))

	settings.API = strings.Replace(server.URL, "127.0.0.1", "localhost", 1)
	api, err = newStationClient(settings)
	require.NoError(t, err)
	require.ErrorContains(t, api.CheckReady(t.Context()), "not localhost")
}
