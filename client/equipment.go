package client

import (
	"context"
	"net/http"
	"net/url"
)

// EquipmentReport is what a controller tells its station of its equipment. Each replaces the last.
type EquipmentReport struct {
	Devices []DeviceState    `json:"devices,omitempty" maxItems:"500"`
	Actions []ActionTemplate `json:"actions,omitempty" maxItems:"1000"`
}

// DeviceState is the last reading of one device.
type DeviceState struct {
	Name     string `json:"name" minLength:"1"`
	Position string `json:"position,omitempty" doc:"Absent if the device is between its positions, or has not been read."`
	NotReady string `json:"not_ready,omitempty" doc:"Why it must not move."`
	Fault    string `json:"fault,omitempty" doc:"Why it cannot be read. A centre raises the alarm device_unreadable."`
}

// ActionTemplate is one station's part of an action.
type ActionTemplate struct {
	Action      string   `json:"action" minLength:"1"`
	Members     []string `json:"members,omitempty" maxItems:"64" doc:"The whole group. Absent if the action may run with any."`
	Description string   `json:"description,omitempty" doc:"What this station does."`
	InPosition  bool     `json:"in_position,omitempty" doc:"No device that the action sets was last read in another position. A SCADA command is a repeat while every member says so. Report a change before the result of its decision."`
	LastFailure *Failure `json:"last_failure,omitempty"`
}

// Failure says why a controller has reported ResultFailed.
type Failure struct {
	Decision string `json:"decision"`
	Cause    string `json:"cause"`
}

// FailureCause is the Failure of one member of a decision.
type FailureCause struct {
	Station string `json:"station"`
	Cause   string `json:"cause"`
}

// StationEquipment is a station's last EquipmentReport.
type StationEquipment struct {
	Station string `json:"station"`
	Stale   bool   `json:"stale,omitempty" doc:"The station is out of contact or has no controller, so the devices may have changed."`
	EquipmentReport
}

// CatalogueEntry is an action with one group.
type CatalogueEntry struct {
	Action   string   `json:"action" doc:"In lower case, with single spaces."`
	Members  []string `json:"members" doc:"With any_group: the stations that have the action."`
	AnyGroup bool     `json:"any_group,omitempty"`
	Warnings []string `json:"warnings,omitempty" doc:"Where the controllers of the members disagree, or have not reported."`
}

// Catalogue is a list of actions, in order of their texts.
type Catalogue struct {
	Actions    []CatalogueEntry `json:"actions"`
	Truncated  bool             `json:"truncated,omitempty" doc:"More actions match than limit."`
	Incomplete string           `json:"incomplete,omitempty" doc:"Set while the catalogue lacks stations, because it is full or the centre has lost its disk. An action may then have further groups, so take none from this list without checking it."`
}

// CatalogueRequest selects actions. Zero fields match everything. Letter case and spacing do not matter.
type CatalogueRequest struct {
	// Action is a whole text, and Search a part of one.
	Action, Search string
	WarningsOnly   bool
	// Limit is 100 if zero.
	Limit int
}

// ReportEquipment needs the scope control. The station keeps the report in memory, so repeat it after each reconnection.
func (c *Client) ReportEquipment(ctx context.Context, report EquipmentReport) error {
	_, err := fetch[struct{}](ctx, c, call{method: http.MethodPost, path: "/v1/equipment", body: report})
	return err
}

// GetEquipment returns the last report of the named station. At a station the name may be empty.
func (c *Client) GetEquipment(ctx context.Context, station string) (StationEquipment, error) {
	query := url.Values{}
	setUnlessEmpty(query, "station", station)
	return fetch[StationEquipment](ctx, c, call{method: http.MethodGet, path: "/v1/equipment", query: query})
}

// ListActions returns the actions of the fleet's controllers at a control centre, and those of its own at a station.
func (c *Client) ListActions(ctx context.Context, request CatalogueRequest) (Catalogue, error) {
	query := url.Values{}
	setUnlessEmpty(query, "action", request.Action)
	setUnlessEmpty(query, "search", request.Search)
	if request.WarningsOnly {
		query.Set("warnings_only", "true")
	}
	setPageQuery(query, request.Limit, "")
	return fetch[Catalogue](ctx, c, call{method: http.MethodGet, path: "/v1/catalogue", query: query})
}
