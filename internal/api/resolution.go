package api

import (
	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/decision"
)

func (n stationNames) convertResolution(view *decision.View) *client.Resolution {
	resolution := view.Resolution
	if resolution == nil {
		return nil
	}
	converted := &client.Resolution{ResolvedBy: resolution.By, ResolvedAt: resolution.At, Note: resolution.Note}
	for index, member := range view.Spec.Members {
		if resolution.Switched.Has(index) {
			converted.ManualResults = append(converted.ManualResults, client.ManualResult{Station: n.formatStation(member), Result: client.ResultSwitched})
		} else if resolution.Failed.Has(index) {
			converted.ManualResults = append(converted.ManualResults, client.ManualResult{Station: n.formatStation(member), Result: client.ResultFailed})
		}
	}
	return converted
}

// formatManualCell returns the members for which an operator entered result.
func formatManualCell(resolution *client.Resolution, result client.Result) string {
	var names []string
	for _, manual := range resolution.ManualResults {
		if manual.Result == result {
			names = append(names, manual.Station)
		}
	}
	return formatNamesCell(names)
}
