// Package demo is a small scenario, and a narration of its history as it happens.
package demo

import (
	_ "embed"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

//go:embed demo.yaml
var scenarioText []byte

// NewWorld returns the demo's world.
func NewWorld() (*scenario.World, error) {
	parsed, err := scenario.Parse(scenarioText)
	if err != nil {
		return nil, err
	}
	return parsed.Expand(), nil
}

// Narrator is a history.Sink that follows three decisions: the first in which all vote YES, the first
// with a veto, and the last that the crashed station voted in. It also reports every split and
// every alarm. It states only what controllers saw.
type Narrator struct {
	world  *scenario.World
	output io.Writer

	mutex sync.Mutex
	// summaries is indexed like World.Decisions.
	summaries []decisionSummary
	// summariesByID serves the entries that have no request number, such as votes.
	summariesByID map[decision.ID]*decisionSummary
	// lastVoted holds, by station, the latest all-YES decision in which it had a vote accepted.
	lastVoted map[int]*decisionSummary
}

// decisionSummary is what controllers have seen of one decision.
type decisionSummary struct {
	script     *scenario.Decision
	isNarrated bool
	openedAt   time.Duration
	// outcomes is by station.
	outcomes map[int]decision.Status
	// receivers lists, for each type of event, the stations that got it. A stream may repeat an event.
	receivers       map[decision.EventType][]int
	firstExecutedAt time.Duration
}

var alarmTexts = map[decision.EventType]string{
	decision.EventMissed:      "a member saved GO and did not execute",
	decision.EventFailed:      "a member did not switch",
	decision.EventUnconfirmed: "a member has not confirmed that it switched",
}

// NewNarrator prints the introduction to output.
func NewNarrator(world *scenario.World, output io.Writer) *Narrator {
	n := &Narrator{
		world: world, output: output, summaries: make([]decisionSummary, len(world.Decisions)),
		summariesByID: map[decision.ID]*decisionSummary{}, lastVoted: map[int]*decisionSummary{},
	}
	isKindNarrated := map[bool]bool{}
	for index := range n.summaries {
		script := &world.Decisions[index]
		n.summaries[index] = decisionSummary{
			script: script, isNarrated: !isKindNarrated[script.IsAllYes()],
			outcomes: map[int]decision.Status{}, receivers: map[decision.EventType][]int{},
		}
		isKindNarrated[script.IsAllYes()] = true
	}
	spec := world.Scenario
	fmt.Fprintf(output, "Starting %d stations and %d wired relays, each a process with its own data directory, on links that lose %.0f%% of datagrams.\n"+
		"Their controllers open %d decisions in %v; three are narrated. This takes about %v.\n\n",
		spec.Fleet.Stations, spec.Fleet.WiredRelays, 100*spec.Network.Loss, len(world.Decisions), spec.Duration,
		spec.Duration+spec.Loads[0].Deadline+decision.ExecuteWindow+scenario.FinalQueryDelay)
	return n
}

// Append implements history.Sink.
func (n *Narrator) Append(entry *history.Entry) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	switch {
	case entry.Kind == history.KindFault && entry.Fault.Kind == history.FaultKill:
		n.narrateKill(entry)
	case entry.Kind == history.KindReady:
		n.printLine(entry, "%s has restarted from its disk and is ready.", n.getName(entry.Station))
	case entry.Kind == history.KindEnd:
		n.narrateExecutionSplits(entry)
		n.printLine(entry, "Every station was asked for its results again, and the whole history was checked.\n"+
			"        A group needs every member for GO; \"unaffected\" below leaves out the crashed station's groups.\n")
	case entry.Request > 0:
		n.summariesByID[entry.Decision] = &n.summaries[entry.Request-1]
		n.followDecision(&n.summaries[entry.Request-1], entry)
	case entry.Kind == history.KindVoted && n.summariesByID[entry.Decision] != nil:
		n.followDecision(n.summariesByID[entry.Decision], entry)
	}
}

func (n *Narrator) narrateKill(entry *history.Entry) {
	for _, station := range entry.Fault.Stations {
		n.printLine(entry, "CRASH: %s gets SIGKILL.", n.getName(station))
		if current := n.lastVoted[station]; current != nil {
			current.isNarrated = true
			n.printLine(entry, "%s: %s had voted YES, and can now confirm no further level.", current.script.GetAction(), n.getName(station))
		}
	}
}

func (n *Narrator) narrateExecutionSplits(entry *history.Entry) {
	for _, current := range n.summaries {
		if count := len(current.receivers[decision.EventExecute]); count > 0 && count < len(current.script.Members) {
			n.printLine(entry, "%s: EXECUTION SPLIT: only %d of %d controllers were told to execute.",
				current.script.GetAction(), count, len(current.script.Members))
		}
	}
}

// describeExecution follows a decision from its execution on. It returns "" if the event needs no comment.
func (n *Narrator) describeExecution(current *decisionSummary, entry *history.Entry) string {
	if slices.Contains(current.receivers[entry.Event], entry.Station) {
		return ""
	}
	current.receivers[entry.Event] = append(current.receivers[entry.Event], entry.Station)
	count, memberCount := len(current.receivers[entry.Event]), len(current.script.Members)
	switch {
	case entry.Event == decision.EventExecute && count == 1:
		current.firstExecutedAt = entry.Time
	case entry.Event == decision.EventExecute && count == memberCount:
		return fmt.Sprintf("all %d controllers are told to EXECUTE, within %v of each other and %.1f s after opening.",
			count, (entry.Time - current.firstExecutedAt).Round(100*time.Microsecond), (entry.Time - current.openedAt).Seconds())
	case entry.Event == decision.EventCompleted && count == memberCount:
		return fmt.Sprintf("COMPLETED: %.1f s after executing, every member knows that all %d controllers have switched.",
			(entry.Time - current.firstExecutedAt).Seconds(), count)
	case alarmTexts[entry.Event] != "" && count == 1:
		current.isNarrated = true
		return fmt.Sprintf("ALARM at %s: %s.", n.getName(entry.Station), alarmTexts[entry.Event])
	}
	return ""
}

func (n *Narrator) followDecision(current *decisionSummary, entry *history.Entry) {
	script, text := current.script, ""
	switch {
	case entry.Kind == history.KindOpened && entry.Error != "":
		text = fmt.Sprintf("%s refuses to open it: %s.", n.getName(entry.Station), entry.Error)
	case entry.Kind == history.KindOpened:
		current.openedAt = entry.Time
		text = fmt.Sprintf("%s opens it for %d stations, to execute within %v, with %d rounds: split risk at most %.0f%%.",
			n.getName(entry.Station), len(script.Members), script.Deadline, entry.View.Rounds, 100*entry.View.SplitBound)
		if script.NoVoter == script.Initiator {
			text += " VETO: its own controller votes NO."
		}
	case entry.Kind == history.KindVoted && entry.Error == "" && entry.Vote == protocol.VoteNo:
		text = fmt.Sprintf("VETO: the controller at %s votes NO.", n.getName(entry.Station))
	case entry.Kind == history.KindVoted && entry.Error == "" && script.IsAllYes():
		n.lastVoted[entry.Station] = current
	case entry.Event == decision.EventExecute || entry.Event == decision.EventCompleted || alarmTexts[entry.Event] != "":
		text = n.describeExecution(current, entry)
	case entry.View.Status.IsSaved() && current.outcomes[entry.Station] == "":
		if current.outcomes[entry.Station] = entry.View.Status; len(current.outcomes) == len(script.Members) {
			text = fmt.Sprintf("%.1f s after opening, every member has its outcome on disk: %s.", (entry.Time - current.openedAt).Seconds(), current.formatOutcomes())
			if current.isSplit() {
				current.isNarrated = true
				text += fmt.Sprintf(" This is a SPLIT: the 1-in-%d risk that the decision stated, which no protocol can remove.", script.Rounds)
			}
		}
	}
	if current.isNarrated && text != "" {
		n.printLine(entry, "%s: %s", script.GetAction(), text)
	}
}

func (s *decisionSummary) countOutcomes() map[decision.Status]int {
	counts := map[decision.Status]int{}
	for _, status := range s.outcomes {
		counts[status]++
	}
	return counts
}

func (s *decisionSummary) isSplit() bool {
	goCount := s.countOutcomes()[decision.StatusGo]
	return goCount > 0 && goCount < len(s.outcomes)
}

func (s *decisionSummary) formatOutcomes() string {
	counts := s.countOutcomes()
	var parts []string
	for _, status := range []decision.Status{decision.StatusGo, decision.StatusNoGo, decision.StatusAbstained} {
		if counts[status] > 0 {
			parts = append(parts, fmt.Sprintf("%d %s", counts[status], strings.ToUpper(strings.ReplaceAll(string(status), "_", "-"))))
		}
	}
	return strings.Join(parts, ", ")
}

func (n *Narrator) getName(station int) string { return n.world.Stations[station].Name }

func (n *Narrator) printLine(entry *history.Entry, format string, args ...any) {
	fmt.Fprintf(n.output, "%5.1fs  %s\n", entry.Time.Seconds(), fmt.Sprintf(format, args...))
}
