package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
	"github.com/pelham-grid/gonogo/internal/server/daemon"
)

// createExpiredCertificate returns a certificate with only a DNS name, and its PEM form.
func createExpiredCertificate(t *testing.T) (tls.Certificate, []byte) {
	t.Helper()
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(-time.Hour), DNSNames: []string{"north.example"}}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
	require.NoError(t, err)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})
}

func TestLocalCommandTrustsExactlyTheCertificatesOfItsNode(t *testing.T) {
	certificate, servedText := createExpiredCertificate(t)
	_, otherText := createExpiredCertificate(t)
	secured := httptest.NewUnstartedServer(httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: apitest.Start(t).Address}))
	secured.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	secured.StartTLS()
	defer secured.Close()
	config, directory := daemon.DefaultConfig(), t.TempDir()
	config.Station, config.FleetFile, config.KeyFile, config.DataDirectory = "? north", "fleet.csv", "station.key", directory
	config.API = daemon.APIConfig{ListenAddress: secured.Listener.Addr().String(), TLSCertificateFile: filepath.Join(directory, "api.pem"), TLSKeyFile: "api.key"}
	configFile := filepath.Join(directory, "node.yaml")
	require.NoError(t, config.WriteFile(configFile))
	require.NoError(t, os.WriteFile(config.GetTokenFile(), []byte(apitest.Token), 0o600))
	for _, test := range []struct {
		configured, copied []byte
		code               int
		text               string
	}{
		{servedText, nil, 0, "station north"},
		{otherText, servedText, 0, "station north"},
		{otherText, otherText, exitCodeUnavailable, "failed to verify certificate"},
	} {
		require.NoError(t, os.WriteFile(config.API.TLSCertificateFile, test.configured, 0o600))
		require.NoError(t, os.WriteFile(config.GetServedCertificateFile(), test.copied, 0o600))
		requireCommand(t, test.code, test.text, "status", "--config", configFile)
	}
}
