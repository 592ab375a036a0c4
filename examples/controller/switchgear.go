package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// switchgear simulates the equipment with two files. Replace it with a driver for the real one.
type switchgear struct{ directory string }

// isAvailable reports whether no file named lockout exists.
func (s switchgear) isAvailable() bool {
	_, err := os.Stat(filepath.Join(s.directory, "lockout"))
	return errors.Is(err, fs.ErrNotExist)
}

// operate appends one line to operations.log.
func (s switchgear) operate(decisionID, action string) error {
	if !s.isAvailable() {
		return errors.New("the switchgear is locked out")
	}
	return writeAndSync(s.getLogPath(), os.O_APPEND, fmt.Appendf(nil, "%s %q\n", decisionID, action))
}

// hasOperated corresponds to reading back the position of a breaker.
func (s switchgear) hasOperated(decisionID string) (bool, error) {
	content, err := os.ReadFile(s.getLogPath())
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return strings.Contains("\n"+string(content), "\n"+decisionID+" "), err
}

func (s switchgear) getLogPath() string { return filepath.Join(s.directory, "operations.log") }
