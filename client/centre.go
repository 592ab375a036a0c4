package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// AlarmType is the type of an Alarm. Ignore types that you do not know.
type AlarmType string

// Alarms about a decision. Each stays open until its cause ends or an operator acknowledges or resolves it.
const (
	AlarmSplit       AlarmType = "split"
	AlarmFailed      AlarmType = "failed"
	AlarmMissed      AlarmType = "missed"
	AlarmUnconfirmed AlarmType = "unconfirmed"
	AlarmUnsaved     AlarmType = "unsaved"
	AlarmUncertain   AlarmType = "uncertain"
	// AlarmTimeUnverified names the members in Decision.TimeUnverifiedBy.
	AlarmTimeUnverified AlarmType = "time_unverified"
	// AlarmConflictingResult names the members in Decision.ConflictingResultBy.
	AlarmConflictingResult AlarmType = "conflicting_result"
	// AlarmConflictingResolution names the members whose position in a resolution contradicts another resolution or a later report.
	AlarmConflictingResolution AlarmType = "conflicting_resolution"
)

// Alarms about a station. Each stays open until its cause ends.
const (
	// AlarmSilent means no report for 30 s.
	AlarmSilent       AlarmType = "silent"
	AlarmNotReady     AlarmType = "not_ready"
	AlarmNoController AlarmType = "no_controller"
	// AlarmFleetMismatch means that the station's fleet file differs from the centre's.
	AlarmFleetMismatch AlarmType = "fleet_mismatch"
	// AlarmDeviceUnreadable means that the station's controller cannot read a device.
	AlarmDeviceUnreadable AlarmType = "device_unreadable"
	// AlarmLinkDown means that the station reports over only one of its two links, the one that is not StationState.DownLink.
	AlarmLinkDown AlarmType = "link_down"
)

// AlarmTowerSilent means that no station of Alarm.Tower reports, except over a backup link. The alarm has no Decision and no Station.
const AlarmTowerSilent AlarmType = "tower_silent"

// StationAlarmTypes lists the alarms about a station, most severe first.
var StationAlarmTypes = []AlarmType{AlarmSilent, AlarmNotReady, AlarmNoController, AlarmFleetMismatch, AlarmDeviceUnreadable, AlarmLinkDown}

// Alarm is an open or past alarm at a control centre.
type Alarm struct {
	Type     AlarmType `json:"type" enum:"split,failed,missed,unconfirmed,unsaved,uncertain,conflicting_result,conflicting_resolution,time_unverified,silent,not_ready,no_controller,fleet_mismatch,device_unreadable,tower_silent,link_down"`
	Stations []string  `json:"stations" doc:"The stations to check."`
	Tower    string    `json:"tower,omitempty" doc:"In tower_silent, and in each open silent alarm that it explains."`
	Number   int       `json:"number,omitempty" doc:"Counts a decision's alarms at this centre, from 1. A cause that spreads to another member is a new alarm."`
	Detail   string    `json:"detail,omitempty" doc:"For a station: what is known of the cause."`

	RaisedAt       time.Time `json:"raised_at" doc:"When the centre learned of it."`
	EndedAt        time.Time `json:"ended_at,omitzero" doc:"When its cause ended, another alarm replaced it, or its decision was resolved."`
	AcknowledgedAt time.Time `json:"acknowledged_at,omitzero"`
	AcknowledgedBy string    `json:"acknowledged_by,omitempty" doc:"A token's name."`

	// Decision is nil in an alarm about a station. Station is set for those, but only by ListAlarms.
	Decision *Decision     `json:"decision,omitempty"`
	Station  *StationState `json:"station,omitempty"`
}

// AlarmList is the open alarms of the fleet.
type AlarmList struct {
	Counts map[AlarmType]int `json:"counts" doc:"The number of open alarms of each type, listed or not."`
	Alarms []Alarm           `json:"alarms" doc:"Most severe type first; within a type, the newest decision first."`

	Acknowledged     []Alarm `json:"acknowledged,omitempty" doc:"The acknowledged alarms of unresolved decisions, newest decision first. Their controllers keep their interlocks."`
	MoreAcknowledged bool    `json:"more_acknowledged,omitempty" doc:"More such decisions exist than limit."`

	UnresolvedCount  int               `json:"unresolved_count" doc:"The number of decisions with an open or an acknowledged alarm, listed or not."`
	UnresolvedCounts map[AlarmType]int `json:"unresolved_counts" doc:"The same for each type of alarm about a decision."`
	Incomplete       string            `json:"incomplete,omitempty" doc:"Why the centre may lack open alarms, other than those of silent stations."`
}

// AlarmSubject is what an alarm is about.
type AlarmSubject string

// Alarm subjects.
const (
	AboutDecision AlarmSubject = "decision"
	AboutStation  AlarmSubject = "station"
)

// AlarmHistoryRequest asks for one page of open and past alarms. Zero fields match everything.
type AlarmHistoryRequest struct {
	// Since (inclusive) and Until (exclusive) bound Alarm.RaisedAt.
	Since, Until time.Time
	About        AlarmSubject
	Type         AlarmType
	// Member is a station's name. It selects the station's own alarms, and those of its decisions.
	Member string
	// Limit and PageToken are those of a ListRequest.
	Limit     int
	PageToken string
}

// AlarmPage is one page of open and past alarms, newest first.
type AlarmPage struct {
	Alarms        []Alarm `json:"alarms"`
	NextPageToken string  `json:"next_page_token,omitempty" doc:"Absent on the last page. With filters, an earlier page can be short or empty."`
	Incomplete    string  `json:"incomplete,omitempty" doc:"Why alarms may be missing, as while the stations refill the centre."`
}

// AcknowledgeRequest names the alarms that an operator has seen.
type AcknowledgeRequest struct {
	Alarms []int `json:"alarms,omitempty" doc:"The numbers of the alarms to close. If absent: those that the decision raised first."`
}

// Location is a position in the fleet file's coordinates.
type Location struct {
	X float64 `json:"x"`
	Y float64 `json:"y"`
}

// StationState is what a control centre knows of a station. The fields from LastContact to Controller
// are those of the station's last report, and zero if there has been none.
type StationState struct {
	Name      string    `json:"name"`
	Tower     string    `json:"tower,omitempty"`
	Location  *Location `json:"location,omitempty"`
	RelayOnly bool      `json:"relay_only,omitempty"`

	LastContact    time.Time `json:"last_contact,omitzero"`
	Version        string    `json:"version,omitempty"`
	FleetRevision  string    `json:"fleet_revision,omitempty"`
	Ready          bool      `json:"ready"`
	NotReadyReason string    `json:"not_ready_reason,omitempty"`
	Draining       bool      `json:"draining,omitempty"`
	Controller     bool      `json:"controller" doc:"Whether a controller is connected."`
	TowerSilent    bool      `json:"tower_silent,omitempty" doc:"The alarm tower_silent names the station."`
	DeviceFault    string    `json:"device_fault,omitempty" doc:"Which devices the controller cannot read, and why."`
	DownLink       string    `json:"down_link,omitempty" enum:"primary,backup" doc:"The link that has been down for 30 s, at a station with a backup link."`
	Stale          bool      `json:"stale,omitempty" doc:"The centre has stored no report since its start or for 30 s, its tower is silent, or it cannot store any. ready and controller are then unknown, and false."`

	MonthBytes *LinkBytes `json:"month_bytes,omitempty" doc:"Sent and received in this calendar month (UTC), with IP and UDP headers, as of a few minutes ago. Absent until the station has reported it to this process of the centre."`

	Alarms []AlarmType `json:"alarms,omitempty" enum:"silent,not_ready,no_controller,fleet_mismatch,device_unreadable,link_down"`
}

// LinkBytes has a count of bytes for each link of a station.
type LinkBytes struct {
	Primary uint64 `json:"primary"`
	Backup  uint64 `json:"backup"`
}

// Fleet is every station, as a control centre sees it.
type Fleet struct {
	Centre        string         `json:"centre"`
	CanOperate    bool           `json:"can_operate" doc:"Whether the fleet file lets this centre open and cancel decisions."`
	FleetRevision string         `json:"fleet_revision" doc:"Of the centre's own fleet file."`
	Time          time.Time      `json:"time" doc:"The centre's clock."`
	Stations      []StationState `json:"stations"`
	OtherCentres  []CentreState  `json:"other_centres,omitempty" doc:"Only at a centre with publishing.signers."`
}

// MemberState is what one member has reported to a control centre. Only Station is set until it reports.
type MemberState struct {
	Station   string    `json:"station"`
	Vote      Vote      `json:"vote,omitempty" enum:"yes,no"`
	VotedAt   time.Time `json:"voted_at,omitzero"`
	Outcome   Outcome   `json:"outcome,omitempty" enum:"pending,go,no_go,abstained,unsaved,unknown"`
	Reason    Reason    `json:"reason,omitempty" enum:"threshold_reached,vetoed,cancelled,refused,duplicate,cloned,key_revoked,no_local_vote,votes_missing,unreachable,below_threshold,no_controller,restarted,clock_offset,risk_above_ceiling,unsupported,draining,overloaded,recovered_from_group,disk_lost"`
	Execution Execution `json:"execution,omitempty" enum:"executed,missed,unknown"`
	Result    Result    `json:"result,omitempty" enum:"switched,failed"`
	ResultAt  time.Time `json:"result_at,omitzero"`
}

// ListStations returns the state of every station. Only a control centre answers it.
func (c *Client) ListStations(ctx context.Context) (Fleet, error) {
	return fetch[Fleet](ctx, c, call{method: http.MethodGet, path: "/v1/stations"})
}

// ListAlarms returns up to limit open alarms of each type, or 100 if limit is zero. Only a control centre answers it.
func (c *Client) ListAlarms(ctx context.Context, limit int) (AlarmList, error) {
	query := url.Values{}
	setPageQuery(query, limit, "")
	return fetch[AlarmList](ctx, c, call{method: http.MethodGet, path: "/v1/alarms", query: query})
}

// ListAlarmHistory returns one page of open and past alarms. Only a control centre answers it.
func (c *Client) ListAlarmHistory(ctx context.Context, request AlarmHistoryRequest) (AlarmPage, error) {
	query := Filter{Since: request.Since, Until: request.Until, Member: request.Member}.encodeQuery()
	setUnlessEmpty(query, "about", string(request.About))
	setUnlessEmpty(query, "type", string(request.Type))
	setPageQuery(query, request.Limit, request.PageToken)
	return fetch[AlarmPage](ctx, c, call{method: http.MethodGet, path: "/v1/alarms/history", query: query})
}

// ListDecisionAlarms returns all open and past alarms of a decision. Only a control centre answers it.
func (c *Client) ListDecisionAlarms(ctx context.Context, id string) (AlarmPage, error) {
	return fetch[AlarmPage](ctx, c, call{method: http.MethodGet, path: formatDecisionPath(id) + "/alarms"})
}

// AcknowledgeAlarms closes, at this control centre only, the decision's alarms with the given Alarm.Number.
// With no numbers it closes those that the decision raised first. The error is CodeConflict if only others are open.
func (c *Client) AcknowledgeAlarms(ctx context.Context, id string, numbers ...int) (Decision, error) {
	return c.updateDecision(ctx, id, "/acknowledge", AcknowledgeRequest{Alarms: numbers})
}
