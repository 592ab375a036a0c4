package daemon

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/fleet/fleettest"
)

const testTimeout = 30 * time.Second

// createFleet writes a fleet file and keys for the stations s0, s1 and so on.
func createFleet(t *testing.T, stationCount int) ([]Config, []fleet.Station) {
	t.Helper()
	directory, names := testutil.CreateMemoryDirectory(t), make([]string, stationCount)
	for index := range names {
		names[index] = fmt.Sprint("s", index)
	}
	files := fleettest.Create(t, directory, names...)
	var configs []Config
	for index, name := range names {
		config := DefaultConfig()
		config.Station, config.FleetFile, config.KeyFile = name, files.FleetFile, files.KeyFiles[index]
		config.DataDirectory, config.API.ListenAddress = filepath.Join(directory, name), "127.0.0.1:0"
		configs = append(configs, config)
	}
	return configs, files.Stations
}

// writeCertificate gives config a new self-signed certificate, and returns the pool that trusts it.
func writeCertificate(t *testing.T, config *Config, notAfter time.Time) *x509.CertPool {
	t.Helper()
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{NotAfter: notAfter, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	certificateText := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	config.API.TLSCertificateFile, config.API.TLSKeyFile = config.KeyFile+".api.crt", config.KeyFile+".api.key"
	require.NoError(t, errors.Join(certificateErr, keyErr,
		os.WriteFile(config.API.TLSCertificateFile, certificateText, 0o600),
		os.WriteFile(config.API.TLSKeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600)))
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM(certificateText)
	return pool
}
