package report

import (
	"cmp"
	"embed"
	"fmt"
	"html/template"
	"io"
	"slices"
	"strings"

	"github.com/pelham-grid/gonogo/internal/testbed/check"
)

//go:embed page/*.tmpl
var pageFiles embed.FS

// The lengths of the page's lists, beyond which the reader has to expand them.
const (
	maxShownPerRule = 20
	maxShownFaults  = 10
	maxShownTowers  = 10
	maxShownTargets = 6
)

// page is the data of the templates.
type page struct {
	*Report
	Run, Verdict    string
	LargeGroupSize  int
	ShownViolations []check.Violation
	Promises        []promiseRow
	Lanes           []faultLane
	Charts          []chart
	FaultRows       truncatedList[faultRow]
	TowerRows       truncatedList[towerRow]
	Map             towerMap
}

// truncatedList is a list whose end is collapsed.
type truncatedList[Item any] struct{ Shown, Collapsed []Item }

func truncateList[Item any](items []Item, limit int) truncatedList[Item] {
	limit = min(limit, len(items))
	return truncatedList[Item]{Shown: items[:limit], Collapsed: items[limit:]}
}

// WriteHTML writes one page that loads nothing and runs no script.
func (r *Report) WriteHTML(out io.Writer) error {
	figures, err := newFigures(r)
	if err != nil {
		return err
	}
	templates, err := template.New("report.tmpl").Funcs(figures.listFunctions()).Funcs(explanationFunctions).ParseFS(pageFiles, "page/*.tmpl")
	if err != nil {
		return err
	}
	axis := newTimeAxis(r)
	return templates.Execute(out, page{
		Report: r, Run: r.describeRun(), Verdict: r.describeVerdict(), ShownViolations: r.selectViolations(maxShownPerRule),
		Promises: r.listPromiseRows(), LargeGroupSize: LargeGroupSize, Lanes: axis.layOutLanes(), Charts: axis.layOutCharts(), Map: r.layOutMap(),
		FaultRows: truncateList(axis.listFaultRows(), maxShownFaults), TowerRows: truncateList(r.listTowerRows(), maxShownTowers),
	})
}

// faultRow is the fault at Index of Report.Faults.
type faultRow struct {
	Index int
	*Fault
	Span    span
	Targets truncatedList[string]
	// NotGo is the number of eligible decisions that the fault touched and that were not GO.
	NotGo string
	// Details are the fault's parameters.
	Details string
}

// listFaultRows puts the costliest faults first. Those without targets come last, since their
// figures include what all other faults of the time cost.
func (a *timeAxis) listFaultRows() []faultRow {
	var rows []faultRow
	for index := range a.report.Faults {
		fault := &a.report.Faults[index]
		rows = append(rows, faultRow{
			Index: index, Fault: fault, Span: a.layOutFault(fault), Details: describeFaultParameters(fault),
			NotGo: formatCount(fault.Eligible - fault.Go), Targets: truncateList(slices.Concat(fault.Towers, fault.StationNames), maxShownTargets),
		})
	}
	slices.SortStableFunc(rows, func(a, b faultRow) int {
		return cmp.Or(
			cmp.Compare(min(len(b.Targets.Shown), 1), min(len(a.Targets.Shown), 1)),
			cmp.Compare(b.Splits+b.ExecutionSplits+b.SwitchFailures, a.Splits+a.ExecutionSplits+a.SwitchFailures),
			cmp.Compare(b.Eligible-b.Go, a.Eligible-a.Go))
	})
	return rows
}

func describeFaultParameters(fault *Fault) string {
	var details []string
	if fault.Disk != "" {
		details = append(details, "disk: "+string(fault.Disk))
	}
	if fault.Mode != "" {
		details = append(details, "mode: "+string(fault.Mode))
	}
	if fault.OffsetS != 0 {
		details = append(details, fmt.Sprintf("offset: %+g s", fault.OffsetS))
	}
	if fault.Loss != nil {
		details = append(details, fmt.Sprintf("loss: %.4g%%", 100**fault.Loss))
	}
	if fault.DelayMs != 0 {
		details = append(details, fmt.Sprintf("delay: %+g ms", fault.DelayMs))
	}
	if fault.Rate != 0 {
		details = append(details, fmt.Sprintf("rate: %v/s", fault.Rate))
	}
	if fault.Share != 0 {
		details = append(details, fmt.Sprintf("share: %.4g%%", 100*fault.Share))
	}
	if fault.OneWay {
		details = append(details, "one way")
	}
	if fault.External {
		details = append(details, "applied to whole machines")
	}
	return strings.Join(details, ", ")
}

// towerRow is the tower at Index of Report.Towers.
type towerRow struct {
	Index int
	*Tower
	Color string
}

// listTowerRows puts the lowest GO rate first.
func (r *Report) listTowerRows() []towerRow {
	var rows []towerRow
	for index := range r.Towers {
		rows = append(rows, towerRow{Index: index, Tower: &r.Towers[index], Color: getRateColor(r.Towers[index].Tally)})
	}
	slices.SortStableFunc(rows, func(a, b towerRow) int { return cmp.Compare(a.GoRate, b.GoRate) })
	return rows
}
