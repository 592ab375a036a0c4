package equipment

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// simulatedDriver appends each new position to a log, whose last line is the current one.
type simulatedDriver struct{ logPath, stuckPath, initialPosition string }

// NewSimulated returns a device that writes NAME.log in directory, and ignores commands while NAME.stuck exists.
func NewSimulated(directory, name, initialPosition string) Driver {
	return simulatedDriver{filepath.Join(directory, name+".log"), filepath.Join(directory, name+".stuck"), initialPosition}
}

func (simulatedDriver) CheckReady(context.Context) error { return nil }

func (d simulatedDriver) ReadPosition(context.Context) (string, error) {
	content, err := os.ReadFile(d.logPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	lines := strings.TrimRight(string(content), "\r\n")
	return cmp.Or(lines[strings.LastIndexByte(lines, '\n')+1:], d.initialPosition), nil
}

func (d simulatedDriver) SendCommand(_ context.Context, position string) error {
	if _, err := os.Stat(d.stuckPath); err == nil {
		return nil
	}
	file, err := os.OpenFile(d.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND|os.O_SYNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteString(position + "\n")
	return errors.Join(err, file.Close())
}

func (simulatedDriver) EndCommand(context.Context, string) error { return nil }
