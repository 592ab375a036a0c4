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
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/require"
)

const testTimeout = 30 * time.Second

// createFleet writes a fleet file and keys for the stations s0, s1 and so on, on free loopback ports.
func createFleet(t *testing.T, stationCount int) ([]Config, []fleet.Station) {
	t.Helper()
	directory := t.TempDir()
	var configs []Config
	var stations []fleet.Station
	// An address of its own keeps other tests from taking a port while its station is down.
	host := [4]byte{127}
	rand.Read(host[1:3])
	host[3] = 2
	for index := range stationCount {
		config := DefaultConfig()
		config.Station, config.FleetFile = fmt.Sprint("s", index), filepath.Join(directory, "fleet.csv")
		config.KeyFile, config.DataDirectory = filepath.Join(directory, config.Station+".key"), filepath.Join(directory, config.Station)
		config.API.ListenAddress = "127.0.0.1:0"
		key, err := fleet.GeneratePrivateKey(rand.Reader)
		require.NoError(t, errors.Join(err, fleet.WritePrivateKey(config.KeyFile, key)))
		socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(netip.AddrFrom4(host), 0)))
		require.NoError(t, err)
		defer socket.Close()
		configs = append(configs, config)
		stations = append(stations, fleet.Station{
			ID: fleet.StationID(index + 1), Name: config.Station, PublicKey: key.DerivePublicKey(),
			Address: socket.LocalAddr().(*net.UDPAddr).AddrPort(), Link: fleet.Link{Rate: 10 * fleet.Mbit, Delay: 5 * time.Millisecond},
		})
	}
	saveFleet(t, configs[0].FleetFile, stations)
	return configs, stations
}

func saveFleet(t *testing.T, path string, stations []fleet.Station) {
	t.Helper()
	declared, err := fleet.New(stations)
	require.NoError(t, err)
	require.NoError(t, fleet.Save(path, declared))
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
