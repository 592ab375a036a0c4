package live

import (
	"cmp"
	"context"
	"html/template"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
)

const (
	maxBoardDecisions = 30
	// refreshTimeout bounds the queries behind one update of the page.
	refreshTimeout = 400 * time.Millisecond
)

// boardDecision is what each member last said of a decision.
type boardDecision struct {
	// Spec is the first view that had the members.
	Spec  client.Decision            `json:"spec"`
	Views map[string]client.Decision `json:"views"`
}

// board holds the latest decisions, newest first.
type board struct {
	mutex     sync.Mutex
	decisions []boardDecision
}

func (b *board) update(station string, view *client.Decision) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// IDs sort by creation time.
	index, isFound := slices.BinarySearchFunc(b.decisions, view.ID, func(d boardDecision, id string) int { return cmp.Compare(id, d.Spec.ID) })
	if !isFound {
		if len(view.Members) == 0 {
			return
		}
		b.decisions = slices.Insert(b.decisions, index, boardDecision{*view, map[string]client.Decision{}})
	}
	b.decisions[index].Views[station] = *view
	b.decisions = b.decisions[:min(len(b.decisions), maxBoardDecisions)]
}

func (b *board) takeSnapshot() []boardDecision {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	snapshot := make([]boardDecision, len(b.decisions))
	for index, d := range b.decisions {
		snapshot[index] = boardDecision{d.Spec, maps.Clone(d.Views)}
	}
	return snapshot
}

// refreshBoard queries the views that can change with no event: after a vote from the command line,
// an execution or a restart.
func (s *Server) refreshBoard(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	for _, d := range s.board.takeSnapshot() {
		for name, view := range d.Views {
			isExecutionFinal := view.Execution == client.ExecutionExecuted || view.Execution == client.ExecutionMissed || view.Execution == client.ExecutionUnknown
			if view.Outcome.IsSaved() && (view.Outcome != client.OutcomeGo || view.Test || isExecutionFinal) {
				continue
			}
			if station, err := s.findStation(name); err == nil && station.IsRunning() {
				if current, err := station.Client.Get(ctx, d.Spec.ID, 0); err == nil {
					s.board.update(name, &current)
				}
			}
		}
	}
}

type pageStation struct {
	Name      string `json:"name"`
	Tower     string `json:"tower"`
	IsRunning bool   `json:"running"`
}

type pageState struct {
	Map       template.HTML   `json:"map"`
	Stations  []pageStation   `json:"stations"`
	Decisions []boardDecision `json:"decisions"`
	Network   NetworkStatus   `json:"network"`
}

func (s *Server) getPageState(ctx context.Context, _ struct{}) (state pageState, err error) {
	s.refreshBoard(ctx)
	state.Decisions = s.board.takeSnapshot()
	if state.Network, err = s.getNetworkStatus(ctx, struct{}{}); err != nil {
		return state, err
	}
	var picture report.Map
	for _, fault := range state.Network.Faults {
		picture.DarkTowers = append(picture.DarkTowers, fault.DarkTowers...)
	}
	for index, row := range s.testbed.GetWorld().BuildHeader(history.ModeReal, time.Time{}, 0).Stations {
		dot := report.MapStation{Station: row, Down: !s.testbed.GetStations()[index].IsRunning()}
		for _, d := range state.Decisions {
			if view := d.Views[row.Name]; view.Outcome.IsSaved() && view.Reason != client.ReasonVetoed {
				dot.Tally.Add(view.Outcome == client.OutcomeGo)
			}
		}
		picture.Stations = append(picture.Stations, dot)
		state.Stations = append(state.Stations, pageStation{row.Name, row.Tower, !dot.Down})
	}
	state.Map, err = picture.Render()
	return state, err
}
