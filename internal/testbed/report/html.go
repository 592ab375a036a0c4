package report

import (
	_ "embed"
	"html/template"
	"io"

	"github.com/pelham-grid/gonogo/internal/decision"
)

//go:embed report.tmpl
var pageSource string

var pageTemplate = template.Must(template.New("report").Funcs(template.FuncMap{
	"count": formatCount[int], "percent": formatPercent, "tally": formatTally, "bound": formatBound,
	"reasons": formatCounts[decision.Reason, int], "kilo": func(value float64) float64 { return value / 1000 },
}).Parse(pageSource))

const maxShownPerRule = 20

// WriteHTML writes one page that loads nothing and runs no script.
func (r *Report) WriteHTML(out io.Writer) error {
	fleetMap, err := (&Map{Stations: r.stations}).Render()
	if err != nil {
		return err
	}
	axis := newTimeAxis(r)
	return pageTemplate.Execute(out, map[string]any{
		"Report": r, "Run": r.describeRun(), "Verdict": r.describeVerdict(), "Rows": r.listRows(),
		"Violations": r.selectViolations(maxShownPerRule), "Map": fleetMap, "Lanes": axis.layOutLanes(),
		"Charts": []chart{layOutOutcomes(&axis), layOutLoss(&axis), layOutSplits(&axis)},
	})
}

func layOutOutcomes(axis *timeAxis) chart {
	return axis.layOutChart("Decisions per second, by time of submission", "",
		plot{series{Class: "dissent", Label: "a NO or no vote", IsArea: true}, func(s *Second) float64 { return float64(s.Submitted) }},
		plot{series{Class: "refused", Label: "not admitted", IsArea: true}, func(s *Second) float64 { return float64(s.Eligible) }},
		plot{series{Class: "not-go", Label: "all YES, not GO", IsArea: true}, func(s *Second) float64 { return float64(s.Eligible - s.refusedCount) }},
		plot{series{Class: "go", Label: "GO", IsArea: true}, func(s *Second) float64 { return float64(s.Go) }},
	)
}

func layOutLoss(axis *timeAxis) chart {
	return axis.layOutChart("Datagrams dropped", "%",
		plot{series{Class: "limit", Label: "network.loss"}, func(*Second) float64 { return 100 * axis.report.InjectedLoss }},
		plot{series{Class: "loss", Label: "observed"}, func(s *Second) float64 { return 100 * s.Loss }},
	)
}

func layOutSplits(axis *timeAxis) chart {
	var budget, splits float64
	return axis.layOutChart("Splits against the bound, cumulative", "",
		plot{series{Class: "limit", Label: "sum of the bounds"}, func(s *Second) float64 { budget += s.SplitBudget; return budget }},
		plot{series{Class: "splits", Label: "splits"}, func(s *Second) float64 { splits += float64(s.Splits); return splits }},
	)
}
