package equipment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/pelham-grid/gonogo/controller/internal/equipment/timing"
)

// simulatedDriver appends each new position to a log, whose last line is the current one.
type simulatedDriver struct{ logPath, stuckPath, initialPosition string }

// NewSimulated returns a device that writes NAME.log in directory, and ignores commands while NAME.stuck exists.
func NewSimulated(directory, name, initialPosition string, operateTimeout time.Duration) Device {
	driver := simulatedDriver{filepath.Join(directory, name+".log"), filepath.Join(directory, name+".stuck"), initialPosition}
	return Device{Driver: driver, LoadEstimator: driver, Times: new(timing.Connection).NewDevice(name), OperateTimeout: operateTimeout}
}

func (d simulatedDriver) ReadState(_ context.Context, priority Priority, _ bool) (State, error) {
	if priority.OnSend != nil {
		priority.OnSend()
	}
	content, err := os.ReadFile(d.logPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return State{}, err
	}
	lines := strings.TrimRight(string(content), "\r\n")
	return State{Position: cmp.Or(lines[strings.LastIndexByte(lines, '\n')+1:], d.initialPosition)}, nil
}

func (d simulatedDriver) SendCommand(ctx context.Context, position string, checkPermitted func() error) error {
	if err := cmp.Or(checkPermitted(), ctx.Err()); err != nil {
		return fmt.Errorf("%w: %w", ErrNotExecuted, err)
	}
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

func (simulatedDriver) Rehearse(context.Context, Priority, string) error { return nil }

func (simulatedDriver) ResetOutput(context.Context, Priority, string, string, func() error) error {
	return nil
}

func (simulatedDriver) DescribeCheck(bool) timing.Check { return timing.Check{} }

func (simulatedDriver) EstimateLoad(string) timing.Load { return timing.Load{} }

func (simulatedDriver) EstimateLatestLoad(string) timing.Load { return timing.Load{} }
