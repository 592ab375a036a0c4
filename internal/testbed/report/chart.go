package report

import (
	"fmt"
	"math"
	"slices"

	"gonum.org/v1/gonum/spatial/r2"

	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// Positions in a chart are percentages of its plot area, from the top left. The plot stretches with
// the window, and its labels are HTML text that keeps its size.
const (
	// maxColumns keeps the page small for a long run; each column then covers several seconds.
	maxColumns = 300
	// maxTimeSteps is how many intervals between time labels fit on a phone.
	maxTimeSteps  = 6
	maxValueSteps = 4
	// minFaultWidth keeps a short fault visible.
	minFaultWidth = 0.6
)

// chart is a time chart, laid out for the template.
type chart struct {
	Title          string
	XTicks, YTicks []tick
	Series         []series
	// Bands mark the times with a fault. Those of different kinds overlap.
	Bands []span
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

// span is an interval of the time axis.
type span struct{ X, Width float64 }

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
	return roundCoordinate(100 * min(max(second/a.seconds, 0), 1))
}

// plot is one series before layout. Areas are drawn in order, so a stack lists its top first.
type plot struct {
	series
	getValue func(*Second) float64
	// isCumulative plots the total up to the end of each column, in place of the column's mean.
	isCumulative bool
}

func (a *timeAxis) layOutCharts() []chart {
	newArea := func(class, label string, getCount func(*Second) int) plot {
		return plot{series: series{Class: class, Label: label, IsArea: true}, getValue: func(s *Second) float64 { return float64(getCount(s)) }}
	}
	newLine := func(class, label string, isCumulative bool, getValue func(*Second) float64) plot {
		return plot{series{Class: class, Label: label}, getValue, isCumulative}
	}
	savedSplits := []plot{newLine("splits", "saved splits", true, func(s *Second) float64 { return float64(s.Splits) })}
	if a.report.HasBound {
		savedSplits = append(savedSplits, newLine("limit", "budget", true, func(s *Second) float64 { return s.SplitBudget }))
	}
	return []chart{
		a.layOutChart("Decisions per second", "",
			newArea("dissent", "a NO or no vote", func(s *Second) int { return s.Submitted }),
			newArea("refused", "all YES, not admitted", func(s *Second) int { return s.Eligible }),
			newArea("not-go", "all YES, not GO", func(s *Second) int { return s.Eligible - s.refusedCount }),
			newArea("go", "GO", func(s *Second) int { return s.Go })),
		a.layOutChart("Saved splits so far", "", savedSplits...),
		a.layOutChart("Execution splits so far", "",
			newLine("splits", "execution splits", true, func(s *Second) float64 { return float64(s.ExecutionSplits) })),
		a.layOutChart("Datagrams dropped", "%",
			newLine("limit", "injected at random", false, func(*Second) float64 { return 100 * a.report.InjectedLoss }),
			newLine("loss", "observed", false, func(s *Second) float64 { return 100 * s.Loss })),
	}
}

func (a *timeAxis) computeColumns(p plot) []float64 {
	var columns []float64
	sum := 0.0
	for chunk := range slices.Chunk(a.report.Series, a.secondsPerColumn) {
		for i := range chunk {
			sum += p.getValue(&chunk[i])
		}
		if p.isCumulative {
			columns = append(columns, sum)
		} else {
			columns, sum = append(columns, sum/float64(len(chunk))), 0
		}
	}
	return columns
}

// computeTickStep returns 1, 2 or 5 times a power of ten, at least 1, so that at most count steps cover extent.
func computeTickStep(extent float64, count int) float64 {
	for magnitude := 1.0; ; magnitude *= 10 {
		for _, factor := range []float64{1, 2, 5} {
			if factor*magnitude*float64(count) >= extent {
				return factor * magnitude
			}
		}
	}
}

func (a *timeAxis) layOutChart(title, unit string, plots ...plot) chart {
	laidOut := chart{Title: title}
	for _, lane := range a.layOutLanes() {
		laidOut.Bands = append(laidOut.Bands, lane.Spans...)
	}
	columns, highest := make([][]float64, len(plots)), 1.0
	for i, p := range plots {
		columns[i] = a.computeColumns(p)
		highest = slices.Max(append([]float64{highest}, columns[i]...))
	}
	step := computeTickStep(highest, maxValueSteps)
	top := step * math.Ceil(highest/step)
	getY := func(value float64) float64 { return roundCoordinate(100 * (1 - value/top)) }
	for value := 0.0; value <= top; value += step {
		laidOut.YTicks = append(laidOut.YTicks, tick{getY(value), formatCount(int(value)) + unit})
	}
	for second, step := 0.0, computeTickStep(a.seconds, maxTimeSteps); second <= a.seconds; second += step {
		laidOut.XTicks = append(laidOut.XTicks, tick{a.getX(second), fmt.Sprintf("%.0f s", second)})
	}
	for i, p := range plots {
		var points []r2.Vec
		for column, value := range columns[i] {
			for _, edge := range []int{column, column + 1} {
				points = append(points, r2.Vec{X: a.getX(float64(edge * a.secondsPerColumn)), Y: getY(value)})
			}
		}
		if p.IsArea {
			points = append(points, r2.Vec{X: 100, Y: 100}, r2.Vec{Y: 100})
		}
		p.Points = formatPoints(points)
		laidOut.Series = append(laidOut.Series, p.series)
	}
	return laidOut
}

func (a *timeAxis) layOutFault(fault *Fault) span {
	x := min(a.getX(fault.StartS), 100-minFaultWidth)
	return span{X: x, Width: roundCoordinate(max(a.getX(fault.EndS)-x, minFaultWidth))}
}

// mergeFaults returns the times with any of faults, which are in order of start.
func (a *timeAxis) mergeFaults(faults []Fault) []span {
	var spans []span
	for i := range faults {
		next := a.layOutFault(&faults[i])
		if last := len(spans) - 1; last >= 0 && next.X <= spans[last].X+spans[last].Width {
			spans[last].Width = roundCoordinate(max(spans[last].Width, next.X+next.Width-spans[last].X))
		} else {
			spans = append(spans, next)
		}
	}
	return spans
}

// faultLane shows when faults of one kind lasted.
type faultLane struct {
	Kind  history.FaultKind
	Spans []span
}

func (a *timeAxis) layOutLanes() []faultLane {
	var lanes []faultLane
	faultsByKind := map[history.FaultKind][]Fault{}
	for _, fault := range a.report.Faults {
		if faultsByKind[fault.Kind] == nil {
			lanes = append(lanes, faultLane{Kind: fault.Kind})
		}
		faultsByKind[fault.Kind] = append(faultsByKind[fault.Kind], fault)
	}
	for index := range lanes {
		lanes[index].Spans = a.mergeFaults(faultsByKind[lanes[index].Kind])
	}
	return lanes
}
