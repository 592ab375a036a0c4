package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pelham-grid/gonogo/internal/storage/store"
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
	member, memberErr := checkMembership(config)
	directoryErr := checkWritableDirectory(config.DataDirectory)
	if memberErr == nil {
		memberErr = errors.Join(checkListenFamily(config, member), checkBackupInterface(config, member.self))
		directoryErr = cmp.Or(directoryErr, store.CheckDirectory(config.DataDirectory, member.self.ID))
	}
	if errors.Is(memberErr, ErrFetchDue) {
		summary, memberErr = memberErr.Error(), nil
	}
	if directoryErr != nil {
		directoryErr = newFieldError("data_directory", "%s: %w", config.DataDirectory, directoryErr)
	}
	tokenErr := checkToken(config, directoryErr == nil)
	_, namedTokensErr := loadNamedTokens(config)
	certificate, certificateErr := loadCertificate(config)
	if err := checkValidityPeriod(certificate, time.Now()); err != nil {
		certificateErr = &fieldError{field: "api.tls_certificate_file", cause: err}
	}
	scadaErr := checkScadaFile(config, member)
	if err := errors.Join(scadaErr, memberErr, directoryErr, tokenErr, namedTokensErr, certificateErr); err != nil {
		return "", file.locateErrors(err)
	}
	if summary != "" {
		return summary, nil
	}
	return fmt.Sprintf("station %s (ID %d) of %d, UDP on %s, API on %s",
		member.self.Name, member.self.ID, len(member.fleet.Stations()), member.getUDPAddress(config), config.API.ListenAddress), nil
}

// checkToken accepts an absent token file that the station can generate.
func checkToken(config *Config, isDataDirectoryValid bool) error {
	directory := filepath.Dir(config.GetTokenFile())
	_, err := loadToken(config)
	switch {
	case directory == filepath.Clean(config.DataDirectory):
		// The check of data_directory covers these.
		if errors.Is(err, os.ErrNotExist) || !isDataDirectoryValid {
			return nil
		}
	case errors.Is(err, os.ErrNotExist):
		// The station creates no directory for the token.
		if err = unix.Access(directory, unix.W_OK|unix.X_OK); err != nil && directory != serviceStateDirectory {
			return newFieldError("api.token_file", "%s is absent and cannot be generated: %w", config.GetTokenFile(), err)
		}
		return nil
	}
	return err
}
