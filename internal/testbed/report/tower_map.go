package report

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"gonum.org/v1/gonum/spatial/r2"

	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

const (
	// mapMarginPercent leaves room for the outermost dots and outlines.
	mapMarginPercent = 4
	// maxLabelledTowers is how many names fit on the map on a phone. Beyond it only the worst tower is named.
	maxLabelledTowers = 64
)

// rateBand is a range of GO rates. The blue and orange scale is readable with colour blindness.
type rateBand struct {
	From         float64
	Color, Label string
}

var (
	rateBands = []rateBand{
		{0.99, "#2b7bba", "99% to 100%"}, {0.95, "#8fc1e3", "95% to under 99%"}, {0.8, "#f2c14e", "80% to under 95%"},
		{0.5, "#ee8434", "50% to under 80%"}, {0, "#c5283d", "under 50%"},
	}
	noDataBand = rateBand{Color: "#a9b1bb", Label: "no all-YES decision"}
)

func getRateColor(tally Tally) string {
	for _, band := range rateBands {
		if tally.Eligible > 0 && tally.Rate() >= band.From {
			return band.Color
		}
	}
	return noDataBand.Color
}

// towerMap is a picture of Report.Towers. Its positions are percentages of a square.
type towerMap struct {
	Areas     []towerArea
	DotRadius float64
	Legend    []rateBand
}

type towerArea struct {
	Name, Color, Outline string
	Centre               r2.Vec
	Stations             []r2.Vec
	IsWorst, IsLabelled  bool
}

// layOutMap leaves out the stations that have no tower.
func (r *Report) layOutMap() towerMap {
	stations := slices.DeleteFunc(slices.Clone(r.stations), func(s history.Station) bool { return s.Tower == "" })
	pointsByTower, tallies := map[string][]r2.Vec{}, map[string]Tally{}
	for index, point := range projectStations(stations) {
		pointsByTower[stations[index].Tower] = append(pointsByTower[stations[index].Tower], point)
	}
	for _, tower := range r.Towers {
		tallies[tower.Name] = tower.Tally
	}
	laidOut := towerMap{
		DotRadius: roundCoordinate(min(1.3, max(0.15, 22/math.Sqrt(float64(len(stations)+1))))),
		Legend:    append(slices.Clone(rateBands), noDataBand),
	}
	for _, name := range slices.Sorted(maps.Keys(pointsByTower)) {
		points := pointsByTower[name]
		var sum r2.Vec
		for _, point := range points {
			sum = r2.Add(sum, point)
		}
		laidOut.Areas = append(laidOut.Areas, towerArea{
			Name: name, Color: getRateColor(tallies[name]), Outline: formatPoints(computeConvexHull(points)),
			Centre: roundPoint(r2.Scale(1/float64(len(points)), sum)), Stations: points,
			IsWorst: name == r.WorstTower, IsLabelled: name == r.WorstTower || len(pointsByTower) <= maxLabelledTowers,
		})
	}
	return laidOut
}

// projectStations fits the stations into the map, with equal scales and north at the top.
func projectStations(stations []history.Station) []r2.Vec {
	low, high := r2.Vec{X: math.Inf(1), Y: math.Inf(1)}, r2.Vec{X: math.Inf(-1), Y: math.Inf(-1)}
	for _, s := range stations {
		low, high = r2.Vec{X: min(low.X, s.X), Y: min(low.Y, s.Y)}, r2.Vec{X: max(high.X, s.X), Y: max(high.Y, s.Y)}
	}
	centre, scale := r2.Scale(0.5, r2.Add(low, high)), divide(100-2*mapMarginPercent, max(high.X-low.X, high.Y-low.Y))
	points := make([]r2.Vec, len(stations))
	for index, s := range stations {
		points[index] = roundPoint(r2.Vec{X: 50 + (s.X-centre.X)*scale, Y: 50 - (s.Y-centre.Y)*scale})
	}
	return points
}

// computeConvexHull is the monotone chain algorithm. It reorders points.
func computeConvexHull(points []r2.Vec) []r2.Vec {
	slices.SortFunc(points, func(a, b r2.Vec) int { return cmp.Or(cmp.Compare(a.X, b.X), cmp.Compare(a.Y, b.Y)) })
	var hull []r2.Vec
	for range 2 {
		base := len(hull)
		for _, point := range points {
			for n := len(hull); n >= base+2 && r2.Cross(r2.Sub(hull[n-1], hull[n-2]), r2.Sub(point, hull[n-2])) <= 0; n-- {
				hull = hull[:n-1]
			}
			hull = append(hull, point)
		}
		slices.Reverse(points)
	}
	return hull
}

func roundCoordinate(value float64) float64 { return math.Round(value*100) / 100 }

func roundPoint(point r2.Vec) r2.Vec {
	return r2.Vec{X: roundCoordinate(point.X), Y: roundCoordinate(point.Y)}
}

func formatPoints(points []r2.Vec) string {
	items := make([]string, len(points))
	for i, point := range points {
		items[i] = fmt.Sprintf("%g,%g", point.X, point.Y)
	}
	return strings.Join(items, " ")
}
