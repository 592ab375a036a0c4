package engine_test

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// TestClockScripts runs the files of testdata/clocks. Each `run` starts a fleet of `stations`, `towers` and `wired` relays with a
// threshold of 1, once for each combination of its arguments' values, and all must give the same output. A script has
// one command a line, and names an argument as $name. runCommand lists the commands.
//
// Durations and indexes can be sums, as in $lead+3s. A list of stations is a sum of all, relays, others, wired, tower0,
// relay0, others0 and the names of orders, each with an optional [index] or [from:to], as in tower0[1:6]+others1[0]-relays.
func TestClockScripts(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	datadriven.Walk(t, "testdata/clocks", func(t *testing.T, path string) {
		t.Parallel()
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) (expected string) {
			require.Equal(t, "run", data.Cmd, "command at %s", data.Pos)
			for index, variables := range listCombinations(data.CmdArgs) {
				output := runClockScript(t, data.Input, variables)
				if index == 0 {
					expected = output
				} else if output != expected {
					return fmt.Sprintf("%sbut with %v:\n%s", expected, variables, output)
				}
			}
			return expected
		})
	})
}

func listCombinations(arguments []datadriven.CmdArg) (combinations []map[string]string) {
	if len(arguments) == 0 {
		return []map[string]string{{}}
	}
	for _, value := range arguments[0].Vals {
		for _, variables := range listCombinations(arguments[1:]) {
			variables[arguments[0].Key] = value
			combinations = append(combinations, variables)
		}
	}
	return combinations
}

type clockScript struct {
	*testFleet
	variables map[string]string
	groups    map[string][]int
	// orders has the decisions of each name. The other commands refer to those of orderName.
	orders    map[string][]towerTrial
	orderName string
	output    strings.Builder
}

func runClockScript(t *testing.T, text string, variables map[string]string) string {
	f := startFleetFrom(t, fmt.Sprintf("stations: %s, towers: %s, wired_relays: %s", variables["stations"], cmp.Or(variables["towers"], "1"), cmp.Or(variables["wired"], "0")), fixThreshold(1))
	s := &clockScript{testFleet: f, variables: variables, groups: map[string][]int{"all": listIndexes(len(f.world.Stations))}, orders: map[string][]towerTrial{}}
	s.groups["relays"], s.groups["others"] = f.splitByRole()
	s.groups["wired"] = s.groups["all"][f.world.Scenario.Fleet.Stations:]
	for index, tower := range f.world.Towers {
		s.groups[fmt.Sprint("tower", index)] = tower.Stations
		s.groups[fmt.Sprint("relay", index)] = s.parseStations(fmt.Sprintf("tower%d-others", index))
		s.groups[fmt.Sprint("others", index)] = s.parseStations(fmt.Sprintf("tower%d-relays", index))
	}
	for line := range strings.Lines(text) {
		s.runLine(line)
	}
	return s.output.String()
}

func (s *clockScript) runLine(line string) {
	if fields := strings.SplitN(line, " ", 3); fields[0] == "repeat" { // repeat COUNT COMMAND sets $i.
		for index := range parseSum(s.t, fields[1], strconv.Atoi) {
			s.variables["i"] = strconv.Itoa(index)
			s.runLine(fields[2])
		}
	} else if fields = strings.Fields(os.Expand(line, func(name string) string { return s.variables[name] })); len(fields) > 0 {
		s.runCommand(fields[0], fields[1:])
	}
}

func (s *clockScript) runCommand(command string, arguments []string) {
	getStations := func(index int) []int { return s.parseStations(arguments[index]) }
	getDuration := func(index int) time.Duration { return parseSum(s.t, arguments[index], time.ParseDuration) }
	switch command {
	case "open": // NAME MEMBERS DEADLINE RIDE_THROUGH, at the first member.
		name, request := arguments[0], s.buildRequest(getStations(1)...)
		request.Action, request.Deadline, request.RideThrough = fmt.Sprint(name, len(s.orders[name])), getDuration(2), getDuration(3)
		trial := towerTrial{executeAt: s.Now() + request.Deadline, members: getStations(1)}
		trial.id = s.open(trial.members[0], request)
		s.orders[name], s.groups[name], s.orderName = append(s.orders[name], trial), trial.members, cmp.Or(s.orderName, name)
	case "select": // NAME, in place of the first.
		s.orderName = arguments[0]
	case "wait": // DURATION
		s.advance(getDuration(0))
	case "at": // OFFSET from the deadline.
		s.advanceToDeadline(s.orders[s.orderName][0].id, getDuration(0))
	case "await_results": // STATION
		trial := s.orders[s.orderName][0]
		for timeoutAt := s.Now() + time.Minute; s.countResults(getStations(0)[0], trial.id) < len(trial.members); s.advance(5 * time.Millisecond) {
			require.Less(s.t, s.Now(), timeoutAt, "time of the last result")
		}
	case "cut": // STATIONS from all others. This and the next three replace each other.
		s.cutTower(getStations(0))
	case "drop_to": // STATIONS
		stations := getStations(0)
		s.dropDatagrams(func(datagram sim.Datagram) bool { return slices.Contains(stations, datagram.To) })
	case "delay": // DURATION on each hop.
		verdict := sim.Verdict{Delay: getDuration(0)}
		s.hooks.OnSend = func(time.Duration, sim.Datagram) sim.Verdict { return verdict }
	case "heal":
		s.hooks.OnSend = nil
	case "executions": // [LARGEST_SPREAD]
		s.printExecutions(parseSum(s.t, append(arguments, "2s")[0], time.ParseDuration))
	case "alarms": // [EVENT...]
		s.printAlarms(arguments)
	case "show": // STATION FIELD...
		s.printStation(getStations(0)[0], arguments[1:])
	default: // FAULT STATIONS DURATION, which starts now.
		for _, station := range getStations(0) {
			s.startFault(command, station, getDuration(1))
		}
	}
}

// startFault does nothing for a duration of zero.
func (s *clockScript) startFault(kind string, station int, duration time.Duration) {
	switch {
	case duration == 0:
	case kind == "pause":
		s.PauseMachine(station, duration)
	case kind == "step":
		s.stepClock(station, duration)
	case kind == "jump": // Of both clocks, as when a hypervisor adds time.
		s.AdvanceOscillator(station, duration)
		s.stepClock(station, duration)
	case kind == "restart":
		s.Kill(station, duration, scenario.DiskKeep)
	case kind == "reboot":
		s.RebootMachine(station, duration)
	case kind == "drain_and_reboot":
		s.EndBoot(station)
		s.applyFault(scenario.FaultSpec{Kind: scenario.FaultDrain, For: duration}, station)
	case kind == "hang_controller":
		s.applyFault(scenario.FaultSpec{Kind: scenario.FaultControllerOutage, Mode: history.OutageHang, For: duration}, station)
	default:
		require.Contains(s.t, []string{"station_outage", "disk_stall", "drain"}, kind, "command")
		s.applyFault(scenario.FaultSpec{Kind: history.FaultKind(kind), For: duration}, station)
	}
}

func (s *clockScript) printExecutions(maxSpread time.Duration) {
	var memberCount, executedCount, eventCount, outsideCount, apartCount int
	for _, trial := range s.orders[s.orderName] {
		times := s.executeTimes[trial.id]
		memberCount, eventCount = memberCount+len(trial.members), eventCount+len(times)
		for _, member := range trial.members {
			if s.getView(member, trial.id).Execution == decision.ExecutionExecuted && s.countEvents(member, trial.id, decision.EventExecute) == 1 {
				executedCount++
			}
		}
		for _, at := range times {
			if delay := at - trial.executeAt; delay < -2*maxClockError || delay > decision.ExecuteWindow+maxClockError {
				outsideCount++
			}
		}
		if len(times) > 0 && slices.Max(times)-slices.Min(times) > maxSpread {
			apartCount++
		}
	}
	fmt.Fprintf(&s.output, "not executed: %d, without execute: %d, outside the window: %d, orders apart: %d\n", memberCount-executedCount, memberCount-eventCount, outsideCount, apartCount)
}

// printAlarms prints how many events of each kind the members have had. "time" is whether there was either.
func (s *clockScript) printAlarms(kinds []string) {
	if len(kinds) == 0 {
		kinds = []string{string(decision.EventMissed), string(decision.EventTimeUnverified)}
	}
	for _, kind := range kinds {
		var counts []int
		for _, trial := range s.orders[s.orderName] {
			for _, member := range trial.members {
				switch kind {
				case "time":
					counts = append(counts, min(s.countTimeAlarms(member, trial.id), 1))
				case "open_confirmation":
					open := s.getStatus(member).OpenAlarms
					counts = append(counts, open[alarm.Unconfirmed]+open[alarm.Failed])
				default:
					counts = append(counts, s.countEvents(member, trial.id, decision.EventType(kind)))
				}
			}
		}
		slices.Sort(counts)
		fmt.Fprintf(&s.output, "%s at each member: %v\n", kind, slices.Compact(counts))
	}
}

func (s *clockScript) printStation(station int, fields []string) {
	id := s.orders[s.orderName][0].id
	record, _ := s.ReadRecord(station, id)
	values := map[string]func() any{
		"execution":          func() any { return s.getView(station, id).Execution },
		"execute_events":     func() any { return s.countEvents(station, id, decision.EventExecute) },
		"open_missed":        func() any { return s.getStatus(station).OpenAlarms[alarm.Missed] },
		"has_open_alarm":     func() any { return s.getStatus(station).OpenAlarms != alarm.Counts{} },
		"saved_results":      func() any { return s.countResults(station, id) },
		"unverified_members": func() any { return len(record.Spec.ListMembers(record.UnverifiedTimerMembers)) },
		"finished":           func() any { return record.Finished },
	}
	for _, field := range fields {
		require.Contains(s.t, values, field, "field")
		fmt.Fprintf(&s.output, "%s: %v\n", field, values[field]())
	}
}

// splitTerms splits text before each + or - outside brackets.
func splitTerms(text string) (terms []string) {
	start, isInBrackets := 0, false
	for index, character := range text {
		if isInBrackets = character == '[' || isInBrackets && character != ']'; index > 0 && !isInBrackets && strings.ContainsRune("+-", character) {
			terms, start = append(terms, text[start:index]), index
		}
	}
	return append(terms, text[start:])
}

func parseSum[T int | time.Duration](t *testing.T, text string, parseTerm func(string) (T, error)) (sum T) {
	for _, term := range splitTerms(strings.NewReplacer("--", "+", "+-", "-").Replace(text)) {
		value, err := parseTerm(term)
		require.NoError(t, err)
		sum += value
	}
	return sum
}

func (s *clockScript) parseStations(text string) (stations []int) {
	for _, term := range splitTerms(text) {
		name, indexes, hasIndexes := strings.Cut(strings.Trim(term, "+-]"), "[")
		require.Contains(s.t, s.groups, name, "list of stations")
		group := s.groups[name]
		if from, to, isRange := strings.Cut(indexes, ":"); isRange {
			group = group[parseSum(s.t, from, strconv.Atoi):parseSum(s.t, to, strconv.Atoi)]
		} else if hasIndexes {
			group = group[parseSum(s.t, from, strconv.Atoi):][:1]
		}
		if stations = slices.DeleteFunc(stations, func(station int) bool { return slices.Contains(group, station) }); term[0] != '-' {
			stations = append(stations, group...)
		}
	}
	return stations
}
