package report

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"gonum.org/v1/gonum/spatial/r2"
)

// The plot area of a time chart, in SVG units.
const (
	plotLeft   = 96
	plotRight  = 1080
	plotTop    = 10
	plotHeight = 170
	laneHeight = 18
	// maxColumns keeps the page small for a long run; each column then averages several seconds.
	maxColumns = 300
)

// chart is a time chart, laid out for the template.
type chart struct {
	Title          string
	XTicks, YTicks []tick
	Series         []series
	// Bands mark the times with any fault.
	Bands []box
}

type tick struct {
	Position float64
	Label    string
}

// series is an area or a line. Class selects its style.
type series struct {
	Class, Label, Points string
	IsArea               bool
}

type box struct {
	X, Y, Width float64
	Title       string
}

// timeAxis is shared by all charts, so that they line up.
type timeAxis struct {
	report           *Report
	seconds          float64
	secondsPerColumn int
}

func newTimeAxis(r *Report) timeAxis {
	seconds := max(len(r.Series), 1)
	return timeAxis{report: r, seconds: float64(seconds), secondsPerColumn: (seconds + maxColumns - 1) / maxColumns}
}

func (a *timeAxis) getX(second float64) float64 {
	return roundCoordinate(plotLeft + (plotRight-plotLeft)*min(max(second/a.seconds, 0), 1))
}

// computeColumns returns the mean of value in each column.
func (a *timeAxis) computeColumns(value func(*Second) float64) []float64 {
	var columns []float64
	for chunk := range slices.Chunk(a.report.Series, a.secondsPerColumn) {
		sum := 0.0
		for i := range chunk {
			sum += value(&chunk[i])
		}
		columns = append(columns, sum/float64(len(chunk)))
	}
	return columns
}

// computeTickStep returns 1, 2 or 5 times a power of ten, so that at most count steps cover span.
func computeTickStep(span float64, count int) float64 {
	magnitude := math.Pow(10, math.Floor(math.Log10(span/float64(count))))
	for _, factor := range []float64{1, 2, 5} {
		if factor*magnitude*float64(count) >= span {
			return factor * magnitude
		}
	}
	return 10 * magnitude
}

// plot is one series before layout. Areas are drawn in order, so a stack lists its top first.
type plot struct {
	series
	value func(*Second) float64
}

func (a *timeAxis) layOutChart(title, unit string, plots ...plot) chart {
	laidOut := chart{Title: title, Bands: a.layOutBands()}
	columns, highest := make([][]float64, len(plots)), 1.0
	for i, p := range plots {
		columns[i] = a.computeColumns(p.value)
		highest = slices.Max(append([]float64{highest}, columns[i]...))
	}
	step := computeTickStep(highest, 5)
	stepCount := math.Ceil(highest / step)
	getY := func(value float64) float64 { return roundCoordinate(plotTop + plotHeight*(1-value/(step*stepCount))) }
	for i := 0.0; i <= stepCount; i++ {
		laidOut.YTicks = append(laidOut.YTicks, tick{getY(i * step), strconv.FormatFloat(i*step, 'g', 6, 64) + unit})
	}
	for second, step := 0.0, max(computeTickStep(a.seconds, 12), 1); second <= a.seconds; second += step {
		laidOut.XTicks = append(laidOut.XTicks, tick{a.getX(second), fmt.Sprintf("%g s", second)})
	}
	for i, p := range plots {
		var points []r2.Vec
		for column, value := range columns[i] {
			for _, edge := range []int{column, column + 1} {
				points = append(points, r2.Vec{X: a.getX(float64(edge * a.secondsPerColumn)), Y: getY(value)})
			}
		}
		if p.IsArea {
			points = append(points, r2.Vec{X: plotRight, Y: getY(0)}, r2.Vec{X: plotLeft, Y: getY(0)})
		}
		p.Points = formatPoints(points)
		laidOut.Series = append(laidOut.Series, p.series)
	}
	return laidOut
}

func (a *timeAxis) layOutFault(fault *Fault) box {
	const minWidth = 2
	x := a.getX(fault.StartS)
	return box{X: x, Width: roundCoordinate(max(a.getX(fault.EndS)-x, minWidth))}
}

// layOutBands merges overlapping faults, which are in order of start.
func (a *timeAxis) layOutBands() []box {
	var bands []box
	for i := range a.report.Faults {
		next := a.layOutFault(&a.report.Faults[i])
		if last := len(bands) - 1; last >= 0 && next.X <= bands[last].X+bands[last].Width {
			bands[last].Width = roundCoordinate(max(bands[last].Width, next.X+next.Width-bands[last].X))
		} else {
			bands = append(bands, next)
		}
	}
	return bands
}

// faultLanes shows each kind of fault on its own line.
type faultLanes struct {
	Labels []tick
	Boxes  []box
	Height int
}

func (a *timeAxis) layOutLanes() faultLanes {
	var lanes faultLanes
	for i := range a.report.Faults {
		fault := &a.report.Faults[i]
		lane := slices.IndexFunc(lanes.Labels, func(label tick) bool { return label.Label == string(fault.Kind) })
		if lane < 0 {
			lane = len(lanes.Labels)
			lanes.Labels = append(lanes.Labels, tick{float64(lanes.Height), string(fault.Kind)})
			lanes.Height += laneHeight
		}
		laidOut := a.layOutFault(fault)
		laidOut.Y, laidOut.Title = lanes.Labels[lane].Position, describeFault(fault)
		lanes.Boxes = append(lanes.Boxes, laidOut)
	}
	return lanes
}

func describeFault(fault *Fault) string {
	text := fmt.Sprintf("%s from %.1f s to %.1f s", fault.Kind, fault.StartS, fault.EndS)
	for _, tower := range fault.Towers {
		text += ", " + tower
	}
	if fault.Stations > 0 {
		text += ", " + formatPlural(fault.Stations, "station")
	}
	if fault.Disk != "" {
		text += ", disk: " + string(fault.Disk)
	}
	return text
}
