package client

import "time"

// PeerStatus is the measured state of the path to one peer.
type PeerStatus struct {
	Station     string   `json:"station"`
	Reachable   bool     `json:"reachable"`
	UsesBackup  bool     `json:"uses_backup,omitempty" doc:"A primary link at either end is down, and a backup link carries the traffic."`
	RoundTrip   Duration `json:"round_trip"`
	Loss        float64  `json:"loss"`
	ClockOffset Duration `json:"clock_offset"`
}

// LinkStatus is the state of one link of a station that has a backup link.
type LinkStatus struct {
	Link          string `json:"link" enum:"primary,backup"`
	State         string `json:"state" enum:"up,down,unknown" doc:"unknown while the station reaches its relay on neither link."`
	BytesSent     uint64 `json:"bytes_sent" doc:"Since the start of the process, with IP and UDP headers."`
	BytesReceived uint64 `json:"bytes_received"`
}

// Counters count from the start of the station's process.
type Counters struct {
	Opened                  uint64 `json:"opened"`
	Busy                    uint64 `json:"busy"`
	Infeasible              uint64 `json:"infeasible"`
	DatagramsSent           uint64 `json:"datagrams_sent"`
	BytesSent               uint64 `json:"bytes_sent"`
	DatagramsReceived       uint64 `json:"datagrams_received"`
	DatagramsInvalid        uint64 `json:"datagrams_invalid"`
	DatagramsUnknownVersion uint64 `json:"datagrams_unknown_version"`
	SpecsRejected           uint64 `json:"specs_rejected"`
	LevelsRefused           uint64 `json:"levels_refused"`
}

// AlarmCounts holds the numbers of decisions whose alarm is open at a station.
type AlarmCounts struct {
	Failed      int `json:"failed"`
	Unconfirmed int `json:"unconfirmed"`
	Missed      int `json:"missed"`
	Split       int `json:"split"`
	Unsaved     int `json:"unsaved"`
	Uncertain   int `json:"uncertain" doc:"Groups that have not compared their outcomes long after the deadline."`

	TimeUnverified int `json:"time_unverified"`
	Conflicting    int `json:"conflicting,omitempty" doc:"Open conflicting_result alarms and, at a control centre, conflicting_resolution."`
}

// Status is a snapshot of a station.
type Status struct {
	Station             string       `json:"station"`
	Version             string       `json:"version"`
	StartedAt           time.Time    `json:"started_at"`
	Ready               bool         `json:"ready"`
	NotReadyReason      string       `json:"not_ready_reason,omitempty"`
	DiskFault           string       `json:"disk_fault,omitempty" doc:"Why the station cannot write, such as a full disk."`
	FleetRevision       string       `json:"fleet_revision" doc:"Equal at stations that have the same fleet file."`
	Draining            bool         `json:"draining"`
	Relay               bool         `json:"relay"`
	ClockOffset         Duration     `json:"clock_offset" doc:"This station's clock minus its peers' clocks."`
	BusyShare           float64      `json:"busy_share" doc:"Share of requests that the station refuses at once as busy, because its area is overloaded."`
	Utilization         float64      `json:"utilization" doc:"Another name for busy_share."`
	LiveDecisions       int          `json:"live_decisions"`
	RelayedDecisions    int          `json:"relayed_decisions"`
	UnresolvedDecisions int          `json:"unresolved_decisions" doc:"Decisions still being reconciled or recovered."`
	Controllers         int          `json:"controllers" doc:"Connected event listeners with the controller role, except those that have stopped answering heartbeats."`
	Observers           int          `json:"observers" doc:"Connected event listeners with the observer role."`
	OpenAlarms          AlarmCounts  `json:"open_alarms"`
	ClonedStations      []string     `json:"cloned_stations,omitempty" doc:"Stations, possibly this one, whose key two running processes hold."`
	Counters            Counters     `json:"counters"`
	Links               []LinkStatus `json:"links,omitempty" doc:"Absent at a station without a backup link."`
	Peers               []PeerStatus `json:"peers"`
}
