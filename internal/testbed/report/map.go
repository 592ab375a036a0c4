package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"maps"
	"math"
	"slices"
	"strings"

	"gonum.org/v1/gonum/spatial/r2"

	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// MapStation is one dot on the map.
type MapStation struct {
	history.Station
	// Tally counts the eligible decisions that the station was a member of.
	Tally Tally
	// Down draws the station hollow.
	Down bool
}

// Map is a picture of a fleet. Stations with no tower are not drawn.
type Map struct {
	Stations []MapStation
	// DarkTowers holds the names of the towers to shade.
	DarkTowers []string
}

//go:embed map.tmpl
var mapSource string

var mapTemplate = template.Must(template.New("map").Parse(mapSource))

const (
	mapSize   = 600
	mapMargin = 16
)

type mapDot struct {
	r2.Vec
	Name, Color, Title string
	Down               bool
}

type mapTower struct {
	mapDot
	Outline  string
	Stations []mapDot
}

// Render returns an svg element with its legend, which needs no style sheet or script. For a page's
// own script, each tower's group has a data-tower attribute, and each dot a data-station attribute.
func (m *Map) Render() (template.HTML, error) {
	stations := slices.DeleteFunc(slices.Clone(m.Stations), func(s MapStation) bool { return s.Tower == "" })
	project := newProjection(stations)
	stationsByTower := map[string][]MapStation{}
	for _, station := range stations {
		stationsByTower[station.Tower] = append(stationsByTower[station.Tower], station)
	}
	var towers []mapTower
	for _, name := range slices.Sorted(maps.Keys(stationsByTower)) {
		towers = append(towers, m.layOutTower(name, stationsByTower[name], project))
	}
	var legend []mapDot
	for i, band := range slices.Concat(rateBands, []rateBand{{Color: noDataBand.Color, Label: "no decision"}}) {
		legend = append(legend, mapDot{Vec: r2.Vec{X: []float64{22, 142, 212, 282, 352, 462}[i], Y: mapSize + 16}, Name: band.Label, Color: band.Color})
	}
	const maxLabelledTowers = 100
	var out strings.Builder
	err := mapTemplate.Execute(&out, map[string]any{
		"Towers": towers, "Legend": legend, "HasLabels": len(towers) <= maxLabelledTowers,
		"Radius": roundCoordinate(min(8, max(1, 150/math.Sqrt(float64(len(stations)+1))))),
	})
	return template.HTML(out.String()), err
}

func (m *Map) layOutTower(name string, stations []MapStation, project func(*MapStation) r2.Vec) mapTower {
	tower := mapTower{mapDot: mapDot{Name: name, Down: slices.Contains(m.DarkTowers, name)}}
	var tally Tally
	var sum r2.Vec
	var points []r2.Vec
	for i := range stations {
		station := &stations[i]
		point := project(station)
		points, sum = append(points, point), r2.Add(sum, point)
		tally.Go += station.Tally.Go
		tally.Eligible += station.Tally.Eligible
		tower.Stations = append(tower.Stations, mapDot{
			Vec: point, Name: station.Name, Color: getRateColor(station.Tally), Down: station.Down,
			Title: fmt.Sprintf("%s on %s: GO in %d of %d", station.Name, name, station.Tally.Go, station.Tally.Eligible),
		})
	}
	tower.Vec = r2.Vec{X: roundCoordinate(sum.X / float64(len(points))), Y: roundCoordinate(sum.Y / float64(len(points)))}
	tower.Color, tower.Outline = getRateColor(tally), formatPoints(computeConvexHull(points))
	tower.Title = fmt.Sprintf("%s: %s, GO rate of their decisions %s", name, formatPlural(len(stations), "station"), formatTally(tally))
	return tower
}

// newProjection fits the stations into the map, with equal scales and Y pointing up.
func newProjection(stations []MapStation) func(*MapStation) r2.Vec {
	low, high := r2.Vec{X: math.Inf(1), Y: math.Inf(1)}, r2.Vec{X: math.Inf(-1), Y: math.Inf(-1)}
	for _, s := range stations {
		low, high = r2.Vec{X: min(low.X, s.X), Y: min(low.Y, s.Y)}, r2.Vec{X: max(high.X, s.X), Y: max(high.Y, s.Y)}
	}
	center, scale := r2.Scale(0.5, r2.Add(low, high)), divide(mapSize-2*mapMargin, max(high.X-low.X, high.Y-low.Y))
	return func(s *MapStation) r2.Vec {
		return r2.Vec{X: roundCoordinate(mapSize/2 + (s.X-center.X)*scale), Y: roundCoordinate(mapSize/2 - (s.Y-center.Y)*scale)}
	}
}
