package daemon

import (
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"log/slog"
	"math"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/durable"
)

// GetServedCertificateFile returns the path of the node's copy of the API certificate that it serves.
// Local commands recognize the node by it while api.tls_certificate_file already holds the next one.
func (c *Config) GetServedCertificateFile() string {
	return filepath.Join(c.DataDirectory, "api.served.crt")
}

// apiCertificate is the API's reloadable certificate. It is safe for concurrent use.
type apiCertificate struct {
	config *Config
	now    func() time.Time
	logger *slog.Logger
	// served holds nil if the API does not use TLS.
	served atomic.Pointer[tls.Certificate]
}

// reload may wait for the data directory's disk.
func (c *apiCertificate) reload() error {
	err := c.replaceServed()
	if err == nil {
		c.saveCopy()
	}
	return err
}

// replaceServed never replaces a valid certificate by one outside its validity period. It accepts such a
// certificate at the start, because the node must still relay and finish its decisions.
func (c *apiCertificate) replaceServed() error {
	loaded, err := loadCertificate(c.config)
	if loaded == nil {
		return err
	}
	if err := checkValidityPeriod(loaded, c.now()); err != nil && c.served.Load() != nil && c.getFault() == nil {
		return &fieldError{field: "api.tls_certificate_file", cause: err}
	}
	c.served.Store(loaded)
	return nil
}

// saveCopy writes the file of GetServedCertificateFile.
func (c *apiCertificate) saveCopy() {
	served := c.served.Load()
	if served == nil {
		return
	}
	leaf := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: served.Leaf.Raw})
	if err := durable.ReplaceFile(c.config.GetServedCertificateFile(), leaf, 0o644); err != nil {
		c.logger.Warn("cannot save a copy of the API certificate; after the next renewal, local commands fail until the reload", "error", err)
	}
}

// getFault returns why no verifying client can connect, or nil.
func (c *apiCertificate) getFault() error { return checkValidityPeriod(c.served.Load(), c.now()) }

// getExpirySeconds returns a Unix time, or infinity if the API does not use TLS.
func (c *apiCertificate) getExpirySeconds() float64 {
	if served := c.served.Load(); served != nil {
		return float64(served.Leaf.NotAfter.Unix())
	}
	return math.Inf(1)
}

// checkValidityPeriod accepts a nil certificate.
func checkValidityPeriod(certificate *tls.Certificate, now time.Time) error {
	return checkCertificateDates("API", certificate, now)
}

func checkCertificateDates(server string, certificate *tls.Certificate, now time.Time) error {
	switch {
	case certificate == nil:
		return nil
	case now.After(certificate.Leaf.NotAfter):
		return fmt.Errorf("the %s certificate expired at %s", server, certificate.Leaf.NotAfter.Format(time.RFC3339))
	case now.Before(certificate.Leaf.NotBefore):
		return fmt.Errorf("the %s certificate is not valid before %s", server, certificate.Leaf.NotBefore.Format(time.RFC3339))
	default:
		return nil
	}
}

// loadCertificate returns nil if the API does not use TLS.
func loadCertificate(config *Config) (*tls.Certificate, error) {
	if config.API.TLSCertificateFile == "" {
		return nil, nil
	}
	certificate, err := tls.LoadX509KeyPair(config.API.TLSCertificateFile, config.API.TLSKeyFile)
	if err != nil {
		return nil, &fieldError{field: "api.tls_certificate_file", cause: err}
	}
	return &certificate, nil
}
