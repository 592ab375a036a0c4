package catalogue_test

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/centre/catalogue"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// newFleet has the stations a, b, c and d.
func newFleet(t *testing.T) *fleet.Fleet {
	var rows []fleet.Station
	for index, name := range []string{"a", "b", "c", "d"} {
		rows = append(rows, fleet.Station{
			ID: fleet.StationID(index + 1), Name: name, PublicKey: fleet.PublicKey{9, byte(index)}, Link: fleet.Link{Rate: fleet.Mbit},
			Address: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(index+1)),
		})
	}
	stations, err := fleet.New(rows)
	require.NoError(t, err)
	return stations
}

func TestGroupsAreComparedAcrossMembers(t *testing.T) {
	stations := newFleet(t)
	for name, test := range map[string]struct {
		// groups has each station's members of the action. "" is any group, and "-" no such action.
		groups          map[string]string
		expectedEntries []string
		expectedGroup   string
	}{
		"agreement":       {map[string]string{"a": "a b", "b": "b a"}, []string{"[a b] []"}, "[a b]"},
		"unreported":      {map[string]string{"a": "a b"}, []string{"[a b] [no actions have been reported by b]"}, "[a b]"},
		"missing":         {map[string]string{"a": "a b", "b": "-"}, []string{"[a b] [the action is missing at b]"}, "[a b]"},
		"unknown name":    {map[string]string{"a": "a x"}, []string{`[a x] ["x" is not in the fleet file]`}, "[a x]"},
		"outside":         {map[string]string{"a": "a b", "b": "a b", "c": "a b"}, []string{"[a b] [the group lacks c, which has the action]"}, "[a b]"},
		"any at a member": {map[string]string{"a": "a b", "b": ""}, []string{"[b] []", "[a b] []"}, "[a b]"},
		"any elsewhere":   {map[string]string{"a": "a b", "b": "a b", "c": ""}, []string{"[c] []", "[a b] []"}, "c has the action"},
		"any everywhere":  {map[string]string{"a": "", "b": ""}, []string{"[a b] []"}, "runs with any group"},
		"two regions":     {map[string]string{"a": "a b", "b": "a b", "c": "c d", "d": "c d"}, []string{"[a b] []", "[c d] []"}, "several groups: (a,b), (c,d)"},
		"nowhere":         {map[string]string{"a": "-"}, nil, "no controller has reported"},
		"disagreement": {map[string]string{"a": "a b", "b": "a b c", "c": "a b c"},
			[]string{"[a b] [the action has another group at b]", "[a b c] [the action has another group at a]"}, "several groups"},
	} {
		t.Run(name, func(t *testing.T) {
			var c catalogue.Catalogue
			for station, group := range test.groups {
				report := client.EquipmentReport{Actions: []client.ActionTemplate{{Action: "other"}}}
				if group != "-" {
					report.Actions = append(report.Actions, client.ActionTemplate{Action: "Close  tie", Members: strings.Fields(group)})
				}
				items, err := catalogue.ConvertReport(stations, report)
				require.NoError(t, err)
				c.ApplyUpdate(stations.FindByName(station).ID, &feed.EquipmentUpdate{Process: 1, To: 1, IsLast: true, Items: items})
			}
			listed := c.ListActions(stations, client.CatalogueRequest{Action: "close TIE ", Limit: 10})
			var entries []string
			for _, entry := range listed.Actions {
				entries = append(entries, fmt.Sprint(entry.Members, entry.Warnings))
			}
			require.Equal(t, test.expectedEntries, entries)
			require.Contains(t, fmt.Sprint(catalogue.FindGroup("close tie", listed)), test.expectedGroup)
			require.Equal(t, len(entries) > 0, c.ListActions(stations, client.CatalogueRequest{Limit: 1}).Truncated)
			warned := c.ListActions(stations, client.CatalogueRequest{Search: "E T", WarningsOnly: true, Limit: 10})
			require.Len(t, warned.Actions, len(entries)-strings.Count(strings.Join(entries, ""), "[]"))
		})
	}
}

func TestUpdatesShowOnlyWholeSetsAndNeverAnOlderOne(t *testing.T) {
	stations := newFleet(t)
	var c catalogue.Catalogue
	require.True(t, c.ApplyUpdate(1, nil))
	for index, step := range []struct {
		process, base, from, to uint32
		isLast                  bool
		device                  string
		expectsResend           bool
		expectedDevices         string
	}{
		{1, 1, 0, 2, false, "Q1 open", false, ""},
		{1, 1, 2, 3, true, "Q2 open", false, "Q1 open Q2 open"},
		{1, 1, 3, 4, true, "Q1 closed", false, "Q1 closed Q2 open"},
		{1, 1, 0, 2, false, "Q1 open", false, "Q1 closed Q2 open"},
		{1, 6, 0, 7, false, "Q3 open", false, "Q1 closed Q2 open"},
		{1, 1, 4, 5, true, "Q1 open", false, "Q1 closed Q2 open"},
		{1, 6, 7, 8, true, "Q4 open", false, "Q3 open Q4 open"},
		{2, 1, 5, 6, true, "Q5 open", true, "Q3 open Q4 open"},
		{2, 1, 0, 6, true, "Q6 open", false, "Q6 open"},
	} {
		name, position, _ := strings.Cut(step.device, " ")
		update := &feed.EquipmentUpdate{
			Process: step.process, Base: step.base, From: step.from, To: step.to, IsLast: step.isLast, Items: []feed.Item{{ItemKey: feed.ItemKey{Name: name}, Position: position}},
		}
		require.Equal(t, []bool{step.expectsResend, step.expectsResend}, []bool{c.ApplyUpdate(1, update), c.ApplyUpdate(1, nil)}, "step %d", index)
		report, _ := c.GetReport(stations, 1)
		var devices []string
		for _, device := range report.Devices {
			devices = append(devices, device.Name, device.Position)
		}
		require.Equal(t, step.expectedDevices, strings.Join(devices, " "), "step %d", index)
	}
}

func TestInvalidReportIsRefusedWithItsCause(t *testing.T) {
	for expected, report := range map[string]client.EquipmentReport{
		`"a b" is listed twice`:   {Actions: []client.ActionTemplate{{Action: "a b"}, {Action: "A  b"}}},
		"has 0 bytes":             {Actions: []client.ActionTemplate{{Action: " "}}},
		"has 257 bytes":           {Devices: []client.DeviceState{{Name: strings.Repeat("Q", 257)}}},
		"a member with no name":   {Actions: []client.ActionTemplate{{Action: "a", Members: []string{""}}}},
		`last_failure of "close"`: {Actions: []client.ActionTemplate{{Action: "close", LastFailure: &client.Failure{Decision: "x"}}}},
	} {
		_, err := catalogue.ConvertReport(newFleet(t), report)
		require.ErrorContains(t, err, expected)
	}
}
