package history

import (
	"cmp"
	"time"
)

// Mode says how a history was produced.
type Mode string

// Modes.
const (
	ModeSimulated Mode = "simulated"
	ModeReal      Mode = "real"
)

// Protocol names what the stations ran.
type Protocol string

// Protocols. The last two exist only in the simulator, for comparison.
const (
	ProtocolGonogo   Protocol = "gonogo"
	ProtocolTwoPhase Protocol = "two-phase"
	ProtocolTextbook Protocol = "textbook"
)

// HasBound reports whether the protocol limits the probability of a split.
func (p Protocol) HasBound() bool { return p != ProtocolTwoPhase }

// GetProtocol returns Protocol, or ProtocolGonogo if the header names none.
func (h *Header) GetProtocol() Protocol { return cmp.Or(h.Protocol, ProtocolGonogo) }

// HasFaultScope reports whether the history shows which decisions a fault touched. Formats 1 and 2 lack
// the relays, the restarts and the parameters of network faults.
func (h *Header) HasFaultScope() bool { return !h.IsFormat1 && !h.IsFormat2 }

// Header describes the run. The fields above Host are the same in every part of it.
type Header struct {
	Mode     Mode     `json:"mode"`
	Protocol Protocol `json:"protocol,omitempty"`
	// Name is the scenario's name.
	Name string `json:"name"`
	// Scenario is the text of the scenario file.
	Scenario string `json:"scenario"`
	Seed     uint64 `json:"seed"`
	// Start is the wall-clock time at which Entry.Time is zero, which is when the load starts.
	Start time.Time `json:"start"`
	// Duration is how long decisions are submitted for.
	Duration time.Duration `json:"duration_ns"`
	// Loss is the scenario's network.loss.
	Loss float64 `json:"loss"`
	// MaxClockError is the stations' setting.
	MaxClockError time.Duration `json:"max_clock_error_ns"`
	// RefusalTimeout is the longest that a refusal may take on this fleet's links.
	RefusalTimeout time.Duration `json:"refusal_timeout_ns,omitempty"`
	// IsFormat1 is set by the reader for a history of format 1. Its stations refused calls at once, and
	// knew neither vote_time nor confirmation, so the checker holds it to the rules of that format.
	IsFormat1 bool `json:"-"`
	// IsFormat2 is set likewise. See HasFaultScope.
	IsFormat2 bool `json:"-"`
	// Stations lists the whole fleet.
	Stations []Station `json:"stations"`
	// Relays holds, for each station, the indexes of the relays that the fleet file gives it.
	Relays    [][]int `json:"relays,omitempty"`
	HostCount int     `json:"host_count"`
	// RequestCount and AllYesCount are set in a run on several hosts. They count the scenario's decisions,
	// and those without Open.Dissent, since a host that is down records none of its own.
	RequestCount int `json:"request_count,omitempty"`
	AllYesCount  int `json:"all_yes_count,omitempty"`

	// Host is the index of the host that wrote this part.
	Host int `json:"host"`
	// MemoryFileSystem means that this host's data directories do not survive a power loss.
	MemoryFileSystem bool `json:"memory_file_system,omitempty"`
	// HasOnlyDisks means that the part lists what the host's disks held after a crash, and that no station ran.
	HasOnlyDisks bool `json:"only_disks,omitempty"`
}

// Station is one node of the fleet.
type Station struct {
	Name string `json:"name"`
	// Tower is empty for a wired relay and a control centre.
	Tower string `json:"tower,omitempty"`
	// BackupTower is empty for a station with one link.
	BackupTower string  `json:"backup_tower,omitempty"`
	IsCentre    bool    `json:"centre,omitempty"`
	X           float64 `json:"x"`
	Y           float64 `json:"y"`
	// Host is the index of the host that runs the station and its controller.
	Host int `json:"host,omitempty"`
}
