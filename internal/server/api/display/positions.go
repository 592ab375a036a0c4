package display

import (
	"cmp"
	"slices"
	"strings"

	"github.com/pelham-grid/gonogo/client"
)

// ListManualStations returns the members for which any resolution of d enters result.
func ListManualStations(d *client.Decision, result client.Result) (stations []string) {
	if d.Resolution == nil {
		return nil
	}
	for _, resolution := range append([]client.Resolution{*d.Resolution}, d.Resolution.Others...) {
		for _, manual := range resolution.ManualResults {
			if manual.Result == result && !slices.Contains(stations, manual.Station) {
				stations = append(stations, manual.Station)
			}
		}
	}
	return stations
}

// annotatePosition adds to a result of station what that result does not cover. With no station, reported is about the whole group.
func annotatePosition(reported string, d *client.Decision, station string) string {
	var annotations []string
	addAnnotation := func(text string, stations []string) {
		if station == "" && len(stations) > 0 || slices.Contains(stations, station) {
			annotations = append(annotations, text)
		}
	}
	addAnnotation("conflicting result", d.ConflictingResultBy)
	addAnnotation("time unverified", d.TimeUnverifiedBy)
	addAnnotation("manual failed", ListManualStations(d, client.ResultFailed))
	addAnnotation("manual switched", ListManualStations(d, client.ResultSwitched))
	if len(annotations) == 0 {
		return reported
	}
	return cmp.Or(reported, "-") + " (" + strings.Join(annotations, ", ") + ")"
}

// formatUnknownPositions returns a clause about the members with neither a reported nor a manual result, or nothing.
func formatUnknownPositions(d *client.Decision) string {
	entered := append(ListManualStations(d, client.ResultSwitched), ListManualStations(d, client.ResultFailed)...)
	unknown := slices.DeleteFunc(slices.Clone(d.Unreported), func(station string) bool { return slices.Contains(entered, station) })
	if len(unknown) == 0 {
		return ""
	}
	return "; no result from " + formatNames(unknown)
}
