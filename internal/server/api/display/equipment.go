package display

import (
	"cmp"
	"strings"

	"github.com/pelham-grid/gonogo/client"
)

// FormatCatalogue returns one action per row.
func FormatCatalogue(actions []client.CatalogueEntry) string {
	if len(actions) == 0 {
		return "no matching actions\n"
	}
	rows := table{{"ACTION", "MEMBERS", "WARNINGS"}}
	for _, entry := range actions {
		members := formatNames(entry.Members)
		if entry.AnyGroup {
			members = "any of " + members
		}
		rows.addRow(entry.Action, members, strings.Join(entry.Warnings, "; "))
	}
	return rows.format()
}

// FormatEquipment returns a table of a station's devices, and one of its parts of actions.
func FormatEquipment(equipment client.StationEquipment) (text string) {
	if equipment.Stale {
		text = Escape(equipment.Station) + " is out of contact or has no controller, so these positions may have changed\n"
	}
	devices, actions := table{{"DEVICE", "POSITION", "HEALTH"}}, table{{"ACTION", "PART", "LAST FAILURE"}}
	for _, device := range equipment.Devices {
		health := cmp.Or(device.NotReady, "good")
		if device.Fault != "" {
			health = "unreadable: " + device.Fault
		} else if device.Position == "" {
			health = device.NotReady
		}
		devices.addRow(device.Name, cmp.Or(device.Position, "unknown"), health)
	}
	for _, action := range equipment.Actions {
		var failure string
		if action.LastFailure != nil {
			failure = action.LastFailure.Decision + ": " + action.LastFailure.Cause
		}
		actions.addRow(action.Action, action.Description, failure)
	}
	return text + devices.format() + "\n" + actions.format()
}

func formatFailureCauses(d *client.Decision) string {
	var causes []string
	for _, failure := range d.FailureCauses {
		causes = append(causes, failure.Station+": "+failure.Cause)
	}
	return strings.Join(causes, "; ")
}
