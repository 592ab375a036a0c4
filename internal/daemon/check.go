package daemon

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/pelham-grid/gonogo/internal/store"
)

// CheckConfig loads a configuration file and every file that it names, and returns a one-line
// summary. It writes nothing and binds no socket, so it may run beside the station.
func CheckConfig(path string) (summary string, err error) {
	file, err := parseConfigFile(path)
	if err != nil {
		return "", err
	}
	config := &file.config
	if err := config.validate(); err != nil {
		return "", file.locateErrors(err)
	}
	member, memberErr := loadMembership(config)
	if memberErr == nil {
		if err := store.CheckDirectory(config.DataDirectory, member.self.ID); err != nil {
			memberErr = newFieldError("data_directory", "%s: %w", config.DataDirectory, err)
		}
	}
	_, tokenErr := loadToken(config)
	if errors.Is(tokenErr, os.ErrNotExist) {
		tokenErr = nil // The station generates it.
	}
	certificate, certificateErr := loadCertificate(config)
	if certificate != nil && time.Now().After(certificate.Leaf.NotAfter) {
		certificateErr = newFieldError("api.tls_certificate_file", "the certificate expired at %s", certificate.Leaf.NotAfter.Format(time.RFC3339))
	}
	if err := errors.Join(memberErr, tokenErr, certificateErr); err != nil {
		return "", file.locateErrors(err)
	}
	return fmt.Sprintf("station %s (ID %d) of %d, UDP on %s, API on %s",
		member.self.Name, member.self.ID, len(member.fleet.Stations()), member.getUDPAddress(config), config.API.ListenAddress), nil
}
