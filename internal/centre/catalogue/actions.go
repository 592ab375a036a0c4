package catalogue

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// maxNamesInText bounds the length of a warning or an alarm.
const maxNamesInText = 5

func joinSome[T any](values []T, format func(T) string) string {
	var texts []string
	for _, value := range values[:min(len(values), maxNamesInText)] {
		texts = append(texts, format(value))
	}
	if len(values) > len(texts) {
		return fmt.Sprintf("%s and %d more", strings.Join(texts, ", "), len(values)-len(texts))
	}
	return strings.Join(texts, ", ")
}

func formatStation(stations *fleet.Fleet, id fleet.StationID) string {
	if station := stations.FindByID(id); station != nil {
		return station.Name
	}
	return fmt.Sprint("#", uint32(id))
}

func listMemberNames(stations *fleet.Fleet, action *feed.Item) (names []string) {
	for _, id := range action.Members {
		names = append(names, formatStation(stations, id))
	}
	if action.UnknownMember != "" {
		names = append(names, action.UnknownMember)
	}
	return names
}

func compareGroups(a, b *feed.Item) int {
	return cmp.Or(slices.Compare(a.Members, b.Members), strings.Compare(a.UnknownMember, b.UnknownMember))
}

func acceptsAnyGroup(action *feed.Item) bool {
	return len(action.Members) == 0 && action.UnknownMember == ""
}

// ListActions returns one entry for each text and group. request.Limit must be positive.
func (c *Catalogue) ListActions(stations *fleet.Fleet, request client.CatalogueRequest) client.Catalogue {
	texts, search := []string{feed.NormalizeAction(request.Action)}, feed.NormalizeAction(request.Search)
	if request.Action == "" {
		c.mutex.RLock()
		texts = slices.Collect(maps.Keys(c.holders))
		c.mutex.RUnlock()
	}
	texts = slices.DeleteFunc(texts, func(text string) bool { return text == refusalKey.Name || !strings.Contains(text, search) })
	slices.Sort(texts)
	result := client.Catalogue{Actions: []client.CatalogueEntry{}, Incomplete: cmp.Or(c.describeRefusals(stations), c.describeAwaited(stations))}
	for _, text := range texts {
		for _, entry := range c.listEntries(stations, text) {
			if request.WarningsOnly && len(entry.Warnings) == 0 {
				continue
			}
			if result.Truncated = len(result.Actions) == request.Limit; result.Truncated {
				return result
			}
			result.Actions = append(result.Actions, entry)
		}
	}
	return result
}

// listEntries holds the mutex for one text only, so that a long listing delays no report.
func (c *Catalogue) listEntries(stations *fleet.Fleet, text string) (entries []client.CatalogueEntry) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	type part struct {
		station fleet.StationID
		action  feed.Item
	}
	var parts []*part
	for _, id := range c.holders[text] {
		if stations.FindByID(id) != nil {
			parts = append(parts, &part{id, c.getItems(id)[feed.ItemKey{Kind: feed.ItemAction, Name: text}]})
		}
	}
	slices.SortFunc(parts, func(a, b *part) int {
		return cmp.Or(compareGroups(&a.action, &b.action), cmp.Compare(a.station, b.station))
	})
	for len(parts) > 0 {
		action := parts[0].action
		var holders []fleet.StationID
		for ; len(parts) > 0 && compareGroups(&parts[0].action, &action) == 0; parts = parts[1:] {
			holders = append(holders, parts[0].station)
		}
		entry := client.CatalogueEntry{Action: text, AnyGroup: acceptsAnyGroup(&action)}
		if entry.AnyGroup {
			action.Members = holders
		} else {
			entry.Warnings = c.listWarnings(stations, &action, holders)
		}
		entry.Members = listMemberNames(stations, &action)
		entries = append(entries, entry)
	}
	return entries
}

// listWarnings takes an action with a group, and the stations that give it that group. It requires the mutex.
func (c *Catalogue) listWarnings(stations *fleet.Fleet, action *feed.Item, holders []fleet.StationID) (warnings []string) {
	addWarning := func(format string, ids []fleet.StationID) {
		if len(ids) > 0 {
			warnings = append(warnings, fmt.Sprintf(format, joinSome(ids, func(id fleet.StationID) string { return formatStation(stations, id) })))
		}
	}
	if action.UnknownMember != "" {
		warnings = append(warnings, fmt.Sprintf("%q is not in the fleet file", action.UnknownMember))
	}
	addWarning("the group lacks %s, which has the action", slices.DeleteFunc(holders, func(id fleet.StationID) bool { return slices.Contains(action.Members, id) }))
	if c.isLocal {
		return warnings
	}
	var unreported, lacking, differing []fleet.StationID
	for _, id := range action.Members {
		switch own, hasAction := c.getItems(id)[action.ItemKey]; {
		case c.getItems(id) == nil:
			unreported = append(unreported, id)
		case !hasAction:
			lacking = append(lacking, id)
		case !acceptsAnyGroup(&own) && compareGroups(&own, action) != 0:
			differing = append(differing, id)
		}
	}
	addWarning("the action is missing at %s", lacking)
	addWarning("the action has another group at %s", differing)
	addWarning("no actions have been reported by %s", unreported)
	return warnings
}

// FindGroup returns the members of the action, if the controllers give it exactly one group.
func FindGroup(action string, listed client.Catalogue) ([]string, error) {
	entries := listed.Actions
	groups := slices.DeleteFunc(slices.Clone(entries), func(entry client.CatalogueEntry) bool { return entry.AnyGroup })
	switch {
	case listed.Incomplete != "":
		return nil, decision.NewError(decision.CodeInvalid, "members", "%s", listed.Incomplete)
	case len(entries) == 0:
		return nil, decision.NewError(decision.CodeNotFound, "action", "no controller has reported the action %q", action)
	case len(groups) == 0:
		return nil, decision.NewError(decision.CodeInvalid, "members", "the action %q runs with any group", action)
	case len(groups) > 1 || listed.Truncated:
		return nil, decision.NewError(decision.CodeInvalid, "members", "the action %q has several groups: %s", action,
			joinSome(groups, func(entry client.CatalogueEntry) string { return "(" + fleet.JoinNames(entry.Members, ',') + ")" }))
	}
	// A station outside the group that accepts any group may have an action of its own with this text.
	for _, entry := range entries {
		if index := slices.IndexFunc(entry.Members, func(name string) bool { return !slices.Contains(groups[0].Members, name) }); index >= 0 {
			return nil, decision.NewError(decision.CodeInvalid, "members", "%s has the action %q too, with any group", entry.Members[index], action)
		}
	}
	return groups[0].Members, nil
}
