package centre_test

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// requireFields compares each option of command with the field of that name. An option may have alternatives, separated by "|".
func (r *scriptRun) requireFields(node *virtualNode, command scriptCommand, fields map[string]any) {
	for name, expected := range command.options {
		require.Contains(r.t, fields, name, "fields")
		alternatives := strings.Split(expected, "|")
		if _, isStations := fields[name].([]fleet.StationID); isStations {
			for index, text := range alternatives {
				alternatives[index] = fmt.Sprint(r.parseStationIDs(text))
			}
		}
		require.Contains(r.t, alternatives, fmt.Sprint(fields[name]), name+" at "+node.row.Name)
	}
}

func (r *scriptRun) parseStationIDs(text string) (ids []fleet.StationID) {
	if text != "none" {
		for _, node := range r.parseNodes(text) {
			ids = append(ids, node.row.ID)
		}
	}
	return ids
}

func describeView(view decision.View) map[string]any {
	return map[string]any{"status": view.Status, "reason": view.Reason, "group": view.Group, "noted": view.Note == cancellationNote, "held-up-by": view.HeldUpBy}
}

func describeRecord(record decision.Record) map[string]any {
	return map[string]any{"go": record.Outcome == protocol.OutcomeGo, "confirmation": record.Confirmation, "resolved": record.Resolution != nil}
}

func (r *scriptRun) describeNode(node *virtualNode) map[string]any {
	fields := map[string]any{"records": len(node.disk.records), "first-disk": node.disk.diskOrigin == decision.DiskOriginFirstBoot, "executions": len(r.executed)}
	counts := node.engine.GetStatus(r.getNow()).OpenAlarms
	if node.row.IsCentre {
		open, centreCounts, err := node.centre.Alarms.ListDecisionAlarms(10)
		require.NoError(r.t, err)
		var texts []string
		for _, listed := range open {
			texts = append(texts, fmt.Sprintf("%v:%03b", listed.Type, uint64(listed.Members)))
		}
		counts, fields["alarms"] = centreCounts, cmp.Or(strings.Join(texts, ","), "none")
	}
	for index, count := range counts {
		fields[alarm.Type(index).String()] = count
	}
	return fields
}
