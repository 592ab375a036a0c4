package catalogue

import (
	"slices"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// ConvertReport returns the items of report, with its descriptive texts cut to their limit.
func ConvertReport(stations *fleet.Fleet, report client.EquipmentReport) (items []feed.Item, err error) {
	truncateText := func(text string) string { return feed.TruncateText(text, feed.MaxItemTextBytes) }
	for _, device := range report.Devices {
		items = append(items, feed.Item{
			ItemKey: feed.ItemKey{Kind: feed.ItemDevice, Name: device.Name}, Position: truncateText(device.Position), NotReady: truncateText(device.NotReady), Fault: truncateText(device.Fault),
		})
	}
	for _, template := range report.Actions {
		action := feed.Item{ItemKey: feed.ItemKey{Kind: feed.ItemAction, Name: feed.NormalizeAction(template.Action)}, Text: truncateText(template.Description), IsInPosition: template.InPosition}
		for _, name := range template.Members {
			if member := stations.FindByName(name); member != nil {
				action.Members = append(action.Members, member.ID)
			} else if action.UnknownMember = truncateText(name); name == "" {
				return nil, decision.NewError(decision.CodeInvalid, "actions", "%.64q has a member with no name", template.Action)
			}
		}
		slices.Sort(action.Members)
		if action.Members = slices.Compact(action.Members); len(action.Members) > protocol.MaxMembers {
			return nil, decision.NewError(decision.CodeInvalid, "actions", "%.64q has %d members, above the limit of %d", template.Action, len(action.Members), protocol.MaxMembers)
		}
		items = append(items, action)
		if failure := template.LastFailure; failure != nil {
			id, err := decision.ParseID(failure.Decision)
			if err != nil {
				return nil, decision.NewError(decision.CodeInvalid, "actions", "last_failure of %.64q: %v", template.Action, err)
			}
			items = append(items, feed.Item{ItemKey: feed.ItemKey{Kind: feed.ItemFailure, Name: action.Name}, Decision: id, Text: truncateText(failure.Cause)})
		}
	}
	isListed := map[feed.ItemKey]bool{}
	for _, item := range items {
		field := "actions"
		if item.Kind == feed.ItemDevice {
			field = "devices"
		}
		if item.Name == "" || len(item.Name) > feed.MaxItemNameBytes {
			return nil, decision.NewError(decision.CodeInvalid, field, "%.64q has %d bytes, expected 1 to %d", item.Name, len(item.Name), feed.MaxItemNameBytes)
		} else if isListed[item.ItemKey] {
			return nil, decision.NewError(decision.CodeInvalid, field, "%.64q is listed twice", item.Name)
		}
		isListed[item.ItemKey] = true
	}
	return items, nil
}

// NewForStation returns the catalogue of one station, whose items are nil if its controller has reported nothing.
func NewForStation(station fleet.StationID, items []feed.Item) *Catalogue {
	c := &Catalogue{isLocal: true}
	if items != nil {
		c.ApplyUpdate(station, &feed.EquipmentUpdate{Process: 1, To: 1, IsLast: true, Items: items})
	}
	return c
}
