// Package alarm declares each alarm once. The log, the metrics, the API and the page take their names and texts from here.
package alarm

import "slices"

// Type is a kind of alarm.
type Type uint8

// The values of the alarms about a decision are part of a centre's disk format. Those about a station are stored by code.
const (
	Split Type = iota
	Failed
	Missed
	Unconfirmed
	Unsaved
	Uncertain
	ConflictingResult
	ConflictingResolution
	TimeUnverified
	Silent
	NotReady
	NoController
	FleetMismatch
	DeviceUnreadable
	TowerSilent
	LinkDown
	typeCount

	// DecisionTypeCount is above each type of alarm about a decision, and is the first about a station.
	DecisionTypeCount = Silent
)

// Severity says how soon an operator has to act. An alert on a station raises a Warning to critical once it has lasted.
type Severity string

// Severities.
const (
	Critical Severity = "critical"
	Warning  Severity = "warning"
)

// Definition is what an operator is told about a Type.
type Definition struct {
	// Code is the name in the API and the metrics, and of the alarm's event.
	Code     string   `json:"code"`
	Label    string   `json:"label"`
	Severity Severity `json:"severity"`
	// LogMessage goes with the event of an alarm about a decision.
	LogMessage string `json:"-"`
	// Cause and Advice follow the names of the stations that the alarm concerns.
	Cause  string `json:"cause"`
	Advice string `json:"advice"`
}

var definitions = [typeCount]Definition{
	Split: {
		Code: "split", Label: "Split", Severity: Critical, LogMessage: "the group split",
		Cause:  "Some members have GO and others do not",
		Advice: "Stop the order. Check the equipment at every member, resolve, then complete or reverse the action.",
	},
	Failed: {
		Code: "failed", Label: "Failed", Severity: Critical, LogMessage: "a member failed to switch",
		Cause:  "The equipment did not switch",
		Advice: "Stop the order. Check this equipment and its controller’s log, resolve, then complete or reverse the action.",
	},
	Missed: {
		Code: "missed", Label: "Missed", Severity: Critical, LogMessage: "a member missed execution",
		Cause:  "No controller took the command in time",
		Advice: "Stop the order. Restart this controller, check its equipment, resolve, then complete or reverse the action.",
	},
	Unconfirmed: {
		Code: "unconfirmed", Label: "Unconfirmed", Severity: Critical, LogMessage: "a member has not confirmed execution",
		Cause:  "No report of switching",
		Advice: "Stop the order. Restore the station, controller or link. Failing that, have the equipment checked, and resolve with its position.",
	},
	Unsaved: {
		Code: "unsaved", Label: "Unsaved", Severity: Critical, LogMessage: "the outcome is not on disk at the deadline",
		Cause:  "The outcome is not on disk",
		Advice: "Stop the order: this station did not switch, and others may have. Repair its disk.",
	},
	Uncertain: {
		Code: "uncertain", Label: "Uncertain", Severity: Warning, LogMessage: "the group's outcome has stayed uncertain",
		Cause:  "The members have not yet compared outcomes",
		Advice: "Restore the link. Until then treat this equipment as in doubt.",
	},
	ConflictingResult: {
		Code: "conflicting_result", Label: "Conflicting result", Severity: Critical, LogMessage: "a controller has contradicted its result",
		Cause:  "A controller contradicted the saved result, or two attempts of one order both had GO",
		Advice: "Stop the order. Check this equipment, and look for a second controller or a second decision with this action.",
	},
	ConflictingResolution: {
		Code: "conflicting_resolution", Label: "Conflicting resolution", Severity: Critical, LogMessage: "a report or another resolution contradicts the resolution",
		Cause:  "Another resolution or a later report contradicts the resolution",
		Advice: "Stop the order. Check this equipment again, then acknowledge.",
	},
	TimeUnverified: {
		Code: "time_unverified", Label: "Time unverified", Severity: Critical, LogMessage: "a member cannot verify that it executed inside the window",
		Cause:  "It may have switched later than the others",
		Advice: "Stop the order. Check when this equipment switched, and for damage if it was late. Then resolve.",
	},
	Silent: {
		Code: "silent", Label: "Silent", Severity: Critical,
		Cause:  "No contact",
		Advice: "Check the station’s power, process and link.",
	},
	NotReady: {
		Code: "not_ready", Label: "Not ready", Severity: Warning,
		Cause:  "It refuses decisions",
		Advice: "Remove that cause, and the station resumes by itself. After a start, wait a few seconds.",
	},
	NoController: {
		Code: "no_controller", Label: "No controller", Severity: Warning,
		Cause:  "Its decisions end in NO-GO",
		Advice: "Start the station’s controller, and check its token.",
	},
	FleetMismatch: {
		Code: "fleet_mismatch", Label: "Fleet file", Severity: Warning,
		Cause:  "Its fleet file differs from the centre’s",
		Advice: "Copy the current fleet file to whichever is behind, and reload it. With publishing, read the station’s log.",
	},
	DeviceUnreadable: {
		Code: "device_unreadable", Label: "Device unreadable", Severity: Warning,
		Cause:  "Actions on the device end in NO-GO",
		Advice: "Check the device, its RTU or gateway, and their network. The alarm ends within a minute of the repair.",
	},
	TowerSilent: {
		Code: "tower_silent", Label: "Tower silent", Severity: Critical,
		Cause:  "None of its stations reports",
		Advice: "Check the tower’s power and backhaul. Until then, decisions with these stations end in NO-GO or stay in doubt.",
	},
	LinkDown: {
		Code: "link_down", Label: "Link down", Severity: Warning,
		Cause:  "Only one of its two links works",
		Advice: "Check that link’s tower, modem and route. Until then the station has no spare link, and may be using a metered one.",
	},
}

// GetDefinition requires a declared type.
func (t Type) GetDefinition() Definition { return definitions[t] }

// String returns Definition.Code.
func (t Type) String() string { return definitions[t].Code }

// ListDefinitions returns the definitions in order of Type.
func ListDefinitions() []Definition { return slices.Clone(definitions[:]) }

// FindByCode also takes the type of an event, and finds nothing for one that is no alarm.
func FindByCode[Code ~string](code Code) (found Type, isAlarm bool) {
	index := slices.IndexFunc(definitions[:], func(definition Definition) bool { return definition.Code == string(code) })
	return Type(max(index, 0)), index >= 0
}

// Set has one bit for each Type.
type Set uint32

// This fails to compile once a Type has no bit.
const _ Set = 1 << (typeCount - 1)

// If returns the set of t if isRaised, and otherwise the empty set.
func (t Type) If(isRaised bool) Set {
	if isRaised {
		return 1 << t
	}
	return 0
}

// Has reports whether t is in the set.
func (s Set) Has(t Type) bool { return s&(1<<t) != 0 }

// Without returns s less t.
func (s Set) Without(t Type) Set { return s &^ (1 << t) }

// Counts has the number of decisions with an open alarm of each type.
type Counts [DecisionTypeCount]int

// Add counts one decision, whose open alarms are open.
func (c *Counts) Add(open Set) {
	for t := range DecisionTypeCount {
		if open.Has(t) {
			c[t]++
		}
	}
}
