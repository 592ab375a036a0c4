package daemon

import (
	"crypto/tls"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
)

func TestStationWithAnExpiredCertificateRunsAndIsNotReady(t *testing.T) {
	t.Parallel()
	configs, _ := createFleet(t, 2)
	notAfter := time.Now().Add(-time.Minute)
	pool := writeCertificate(t, &configs[0], notAfter)
	station := startStation(t, configs[0])
	secure, err := client.New(client.Config{
		Address: "https://" + station.apiAddress.String(), Token: station.token,
		TLS: &tls.Config{RootCAs: pool, Time: func() time.Time { return notAfter.Add(-time.Minute) }},
	})
	require.NoError(t, err)
	defer secure.Close()
	require.ErrorContains(t, secure.CheckReady(t.Context()), "the API certificate expired at")
}

func TestReloadNeverReplacesAValidCertificateByAnExpiredOne(t *testing.T) {
	configs, _ := createFleet(t, 2)
	config, now := &configs[0], time.Now()
	require.NoError(t, os.Mkdir(config.DataDirectory, 0o700))
	certificate := apiCertificate{config: config, now: func() time.Time { return now }, logger: slog.Default()}
	notAfter := now.Add(time.Hour)
	writeCertificate(t, config, notAfter)
	first, err := os.ReadFile(config.API.TLSCertificateFile)
	require.NoError(t, err)
	require.NoError(t, certificate.reload())

	writeCertificate(t, config, now.Add(-time.Hour))
	require.ErrorContains(t, certificate.reload(), "expired")
	served, err := os.ReadFile(config.GetServedCertificateFile())
	require.NoError(t, err)
	require.Equal(t, []any{first, float64(notAfter.Unix()), nil}, []any{served, certificate.getExpirySeconds(), certificate.getFault()}, "served certificate")

	now = notAfter.Add(time.Second)
	require.ErrorContains(t, certificate.getFault(), "expired")
	writeCertificate(t, config, now.Add(time.Hour))
	require.NoError(t, certificate.reload())
	require.NoError(t, certificate.getFault())
}
