package main

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/url"
	"os"
	"strings"
)

// newTLSConfig reads caFile at each handshake, so that a running controller follows a renewal.
func newTLSConfig(address, caFile string) (*tls.Config, error) {
	parsed, err := url.Parse("https://" + strings.TrimPrefix(strings.ToLower(address), "https://"))
	if err != nil {
		return nil, fmt.Errorf("api: %w", err)
	}
	if _, err := loadRoots(caFile); err != nil {
		return nil, err
	}
	// InsecureSkipVerify leaves the default verification to this function.
	return &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(state tls.ConnectionState) error {
		roots, err := loadRoots(caFile)
		if err != nil {
			return err
		}
		chain := state.PeerCertificates
		options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool(), DNSName: cmp.Or(parsed.Hostname(), "localhost")}
		for _, intermediate := range chain[1:] {
			options.Intermediates.AddCert(intermediate)
		}
		if _, err := chain[0].Verify(options); err != nil {
			return &tls.CertificateVerificationError{UnverifiedCertificates: chain, Err: err}
		}
		return nil
	}}, nil
}

func loadRoots(caFile string) (*x509.CertPool, error) {
	certificates, err := os.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("read the certificate authority: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(certificates) {
		return nil, fmt.Errorf("%s holds no PEM certificate", caFile)
	}
	return roots, nil
}
