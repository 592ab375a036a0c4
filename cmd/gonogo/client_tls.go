package main

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strings"
)

// newTLSConfig returns nil for the system's roots.
func (f *stationFlags) newTLSConfig() (*tls.Config, error) {
	if f.caFile == "" {
		return nil, nil
	}
	certificates, err := os.ReadFile(f.caFile)
	if err != nil {
		return nil, fmt.Errorf("read certificates: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(certificates) {
		return nil, fmt.Errorf("%s holds no PEM certificate", f.caFile)
	}
	if len(f.pinnedFiles) == 0 {
		return &tls.Config{RootCAs: roots}, nil
	}
	address, err := url.Parse("https://" + strings.TrimPrefix(strings.ToLower(f.address), "https://"))
	if err != nil {
		return nil, fmt.Errorf("API address: %w", err)
	}
	// The node's own certificate identifies it whatever its names and dates. Any other gets the default
	// verification, which InsecureSkipVerify leaves to this function.
	return &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(state tls.ConnectionState) error {
		chain := state.PeerCertificates
		if slices.ContainsFunc(f.pinnedFiles, func(path string) bool { return containsCertificate(path, chain[0]) }) {
			return nil
		}
		options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool(), DNSName: cmp.Or(address.Hostname(), "localhost")}
		for _, intermediate := range chain[1:] {
			options.Intermediates.AddCert(intermediate)
		}
		if _, err := chain[0].Verify(options); err != nil {
			return &tls.CertificateVerificationError{UnverifiedCertificates: chain, Err: err}
		}
		return nil
	}}, nil
}

// containsCertificate reads path at each call, so that a running command follows a renewal.
func containsCertificate(path string, certificate *x509.Certificate) bool {
	content, _ := os.ReadFile(path) // An unreadable file contains none.
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if bytes.Equal(block.Bytes, certificate.Raw) {
			return true
		}
	}
	return false
}
