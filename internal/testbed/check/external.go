package check

import (
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/pelham-grid/gonogo/internal/base/decimal"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// HostFaultKind is the kind of a HostFault.
type HostFaultKind string

// Host fault kinds.
const (
	// HostPowerLoss ends every process of the host, and keeps what was synced.
	HostPowerLoss HostFaultKind = "power_loss"
	// HostReplaceDisk is a power loss after which the host has an empty disk.
	HostReplaceDisk HostFaultKind = "replace_disk"
	HostPause       HostFaultKind = "pause"
	// HostPartition separates the listed hosts from the others.
	HostPartition HostFaultKind = "partition"
	HostSlowDisk  HostFaultKind = "slow_disk"
)

var faultByHostFault = map[HostFaultKind]history.Fault{
	HostPowerLoss:   {Kind: history.FaultKill, Disk: history.DiskKeep},
	HostReplaceDisk: {Kind: history.FaultKill, Disk: history.DiskEmpty},
	HostPause:       {Kind: history.FaultPause},
	HostPartition:   {Kind: history.FaultPartition},
	HostSlowDisk:    {Kind: history.FaultDiskStall},
}

// HostFault is a fault that was applied to whole hosts from outside, so that no history records it.
type HostFault struct {
	Kind  HostFaultKind `yaml:"kind"`
	Hosts []int         `yaml:"hosts"`
	// At is a duration since the start of the run, an RFC 3339 time, or Unix seconds.
	At string `yaml:"at"`
	// For is zero if the fault lasted to the end of the run, or to the host's next part.
	For time.Duration `yaml:"for"`
}

// ReadHostFaults reads a YAML list of HostFault.
func ReadHostFaults(path string) ([]HostFault, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read faults: %w", err)
	}
	defer file.Close()
	var faults []HostFault
	content, err := io.ReadAll(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	if err == nil {
		err = decimal.UnmarshalYAML(content, &faults)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return faults, nil
}

// resolvedHostFault is a validated HostFault on the history's time scale.
type resolvedHostFault struct {
	interval
	kind  HostFaultKind
	hosts []int
}

func (f *HostFault) resolve(header *history.Header) (resolvedHostFault, error) {
	start, err := parseTime(f.At, header.Start)
	_, isKnown := faultByHostFault[f.Kind]
	switch {
	case !isKnown:
		err = fmt.Errorf("kind is %q, expected power_loss, replace_disk, pause, partition or slow_disk", f.Kind)
	case len(f.Hosts) == 0 || slices.Min(f.Hosts) < 0 || slices.Max(f.Hosts) >= header.HostCount:
		err = fmt.Errorf("hosts is %v, expected indexes in 0..%d", f.Hosts, header.HostCount-1)
	case f.For < 0 || f.For > history.MaxTime:
		err = fmt.Errorf("for is %v, expected 0s to %v", f.For, history.MaxTime)
	case start < -history.MaxTime || start > history.MaxTime:
		err = fmt.Errorf("at is %q, more than %v from the start of the run at %s", f.At, history.MaxTime, header.Start.Format(time.RFC3339))
	}
	resolved := resolvedHostFault{interval: interval{start, never}, kind: f.Kind, hosts: f.Hosts}
	if f.For > 0 {
		resolved.end = start + f.For
	}
	return resolved, err
}

func parseTime(text string, start time.Time) (time.Duration, error) {
	if offset, err := time.ParseDuration(text); err == nil {
		return offset, nil
	}
	if absolute, err := time.Parse(time.RFC3339, text); err == nil {
		return absolute.Sub(start), nil
	}
	if seconds, err := decimal.ParseFloat(text); err == nil {
		return time.UnixMilli(int64(seconds * 1000)).Sub(start), nil
	}
	return 0, fmt.Errorf("at is %q, expected a duration such as 20s, an RFC 3339 time or Unix seconds", text)
}

func (f *resolvedHostFault) isCrash() bool {
	return f.kind == HostPowerLoss || f.kind == HostReplaceDisk
}
