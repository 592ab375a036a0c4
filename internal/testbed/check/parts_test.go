package check_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/history/historytest"
)

// newPart returns a part of a run in which host 1 has the target station and host 0 the others.
func newPart(host int, start time.Duration, entries []history.Entry) []history.Entry {
	header := historytest.NewHeader(4)
	header.Mode, header.HostCount, header.Host, header.Stations[target].Host = history.ModeReal, 2, host, 1
	part := []history.Entry{{Kind: history.KindHeader, Time: start, Header: header}}
	for _, entry := range entries {
		if header.Stations[entry.Station].Host == host {
			part = append(part, entry)
		}
	}
	return append(part, history.Entry{Kind: history.KindEnd, Time: end})
}

func collectParts(parts ...[]history.Entry) *check.Collector {
	var collector check.Collector
	for _, part := range parts {
		sink := collector.NewPart("part")
		for i := range part {
			sink.Append(&part[i])
		}
	}
	return &collector
}

func TestParts(t *testing.T) {
	type parts = [][]history.Entry
	run := subject.NewRun(3)
	host0, host1 := newPart(0, 0, run), newPart(1, 0, run)
	otherSeed := newPart(1, 0, run)
	otherSeed[0].Header.Seed++
	// The power loss took the record of the YES with it.
	beforeCrash := host1[:2]
	newRestart := func(status decision.Status) []history.Entry {
		return newPart(1, 30*second, []history.Entry{subject.NewResult(target, 40*second, status, "")})
	}
	newFault := func(kind check.HostFaultKind, host int, at string, length time.Duration) []check.HostFault {
		return []check.HostFault{{Kind: kind, Hosts: []int{host}, At: at, For: length}}
	}
	powerLoss := newFault(check.HostPowerLoss, 1, "1s", 29*second)
	noGo := subject.NewRun(0)
	lateHost1 := newPart(1, 0, noGo)
	lateHost1[len(lateHost1)-2].Time = 25 * second
	addStolenTime := func(part []history.Entry, at, stolenTime time.Duration) []history.Entry {
		return slices.Insert(slices.Clone(part), len(part)-1,
			history.Entry{Kind: history.KindHealth, Time: at - 2*second, Health: &history.Health{}},
			history.Entry{Kind: history.KindHealth, Time: at, Health: &history.Health{StolenTime: stolenTime}})
	}
	late := []check.Rule{check.RuleLateResult}

	for name, test := range map[string]struct {
		parts    parts
		faults   []check.HostFault
		expected []check.Rule
	}{
		"complete":                   {parts{host0, host1}, nil, nil},
		"member's host missing":      {parts{host0}, nil, []check.Rule{check.RuleMissingPart}},
		"initiator's host missing":   {parts{host1}, nil, []check.Rule{check.RuleMissingPart}},
		"duplicate":                  {parts{host0, host1, host1}, nil, []check.Rule{check.RuleDuplicatePart}},
		"another run":                {parts{host0, otherSeed}, nil, []check.Rule{check.RuleMismatchedPart, check.RuleMissingPart}},
		"no header":                  {parts{host0, host1, host1[1:]}, nil, []check.Rule{check.RuleUnreadablePart}},
		"truncated":                  {parts{host0, host1[:len(host1)-1]}, nil, []check.Rule{check.RuleTruncatedPart}},
		"undeclared restart":         {parts{host0, beforeCrash, newRestart(decision.StatusGo)}, nil, []check.Rule{check.RuleTruncatedPart}},
		"power loss":                 {parts{host0, beforeCrash, newRestart(decision.StatusGo)}, powerLoss, nil},
		"power loss, for good":       {parts{host0, beforeCrash}, newFault(check.HostPowerLoss, 1, "1s", 0), nil},
		"power loss on another host": {parts{host0, beforeCrash}, newFault(check.HostPowerLoss, 0, "80s", 0), []check.Rule{check.RuleTruncatedPart}},
		"power loss much later":      {parts{host0, beforeCrash}, newFault(check.HostPowerLoss, 1, "80s", 0), []check.Rule{check.RuleTruncatedPart}},
		"later part missing":         {parts{host0, beforeCrash}, powerLoss, []check.Rule{check.RuleMissingPart}},
		"earlier part missing":       {parts{host0, newRestart(decision.StatusGo)}, powerLoss, []check.Rule{check.RuleMissingPart}},
		"power loss loses a record":  {parts{host0, beforeCrash, newRestart(decision.StatusUnknown)}, powerLoss, []check.Rule{check.RuleOutcomeLost}},
		"GO opened while a member had no power": {
			parts{newPart(0, 0, historytest.Decision{Request: 1, At: 5 * second, Members: subject.Members}.NewRun(3)), host1[:1], newPart(1, 30*second, nil)},
			powerLoss, []check.Rule{check.RuleFalseCompletion, check.RuleFalseGroupClaim, check.RuleGoWithoutConsent, check.RuleSilentExecutionSplit},
		},
		"power loss flips a GO": {
			parts{host0, host1[:len(host1)-1], newRestart(decision.StatusAbstained)}, newFault(check.HostPowerLoss, 1, "21s", 0), []check.Rule{check.RuleOutcomeFlipped},
		},
		"replaced disk":    {parts{host0, newRestart(decision.StatusUnknown)}, newFault(check.HostReplaceDisk, 1, "1s", 0), nil},
		"undeclared pause": {parts{newPart(0, 0, noGo), lateHost1}, nil, []check.Rule{check.RuleLateResult}},
		"stolen time":      {parts{newPart(0, 0, noGo), addStolenTime(lateHost1, 22*second, second)}, nil, late},
		"pause":            {parts{newPart(0, 0, noGo), lateHost1}, newFault(check.HostPause, 1, "15s", 10*second), nil},
	} {
		t.Run(name, func(t *testing.T) {
			assertRules(t, checkCollector(t, collectParts(test.parts...), test.faults...), test.expected...)
			slices.Reverse(test.parts)
			assertRules(t, checkCollector(t, collectParts(test.parts...), test.faults...), test.expected...)
		})
	}
}

// newDiskPart returns the part that lists, at the given time, a disk with the given records.
func newDiskPart(station int, at time.Duration, entries ...history.Entry) []history.Entry {
	host := 0
	if station == target {
		host = 1
	}
	part := newPart(host, at, append(entries, history.Entry{Kind: history.KindDiskRead, Station: station, Time: at}))
	part[0].Header.HasOnlyDisks = true
	return part
}

func TestDiskOfCrashedHostDeterminesItsMembers(t *testing.T) {
	newDisk := func(at time.Duration, status decision.Status) []history.Entry {
		record := subject.NewResult(target, at, status, "")
		record.Kind = history.KindDisk
		return newDiskPart(target, at, record)
	}
	crashAt := func(at string) check.HostFault {
		return check.HostFault{Kind: check.HostReplaceDisk, Hosts: []int{1}, At: at}
	}
	run := subject.NewRun(0)
	host0, host1 := newPart(0, 0, run), newPart(1, 0, run)
	require.Equal(t, 1, checkCollector(t, collectParts(host0, host1[:2]), crashAt("1s")).Splits.Undetermined, "undetermined with no disk")
	for status, expected := range map[decision.Status]int{decision.StatusPending: 0, decision.StatusGo: 1} {
		splits := checkCollector(t, collectParts(host0, host1[:2], newDisk(2*second, status)), crashAt("1s")).Splits
		require.Equal(t, []int{0, expected}, []int{splits.Undetermined, splits.Splits}, "undetermined and splits")
	}
	assertRules(t, checkCollector(t, collectParts(host0, host1[:len(host1)-1], newDisk(22*second, decision.StatusPending)), crashAt("21s")), check.RuleOutcomeNotSaved)

	// The declared time leaves it open whether the host still ran at the opening, and the read of the disk does not.
	later := newPart(0, 0, historytest.Decision{Request: 1, At: 2 * second, Members: subject.Members}.NewRun(0))
	require.Zero(t, checkCollector(t, collectParts(later, host1[:1], newDiskPart(target, second)), crashAt("0.5s")).Splits.Undetermined, "undetermined after the read")
}

func TestLostOpenCountsAsACallOnlyDuringAGap(t *testing.T) {
	for at, expected := range map[time.Duration]bool{0: true, 10 * second: false} {
		run := historytest.Decision{Request: 1, At: at, Members: []int{target, 0, 1}}.NewRun(0)
		lost := run[0]
		lost.Kind = history.KindLostOpen
		parts := collectParts(newPart(0, 0, run), newPart(1, 0, nil)[:1], newDiskPart(target, 20*second, lost))
		result := checkCollector(t, parts, check.HostFault{Kind: check.HostPowerLoss, Hosts: []int{1}, At: "1s"})
		require.Equal(t, []bool{expected, !expected}, []bool{result.Decisions[0].Submitted, result.Decisions[0].Undetermined}, "submitted and undetermined")
	}
}

func TestCentreIsComparedWithTheMembersOfOtherHosts(t *testing.T) {
	const centre = 3
	run := append(subject.NewRun(3),
		history.Entry{Kind: history.KindCentreRecord, Station: centre, Decision: subject.GetID(), Members: []history.MemberRecord{{Station: target, Status: decision.StatusNoGo}}},
		history.Entry{Kind: history.KindCentreRead, Station: centre})
	host0, host1 := newPart(0, 0, run), newPart(1, 0, run)
	host0[0].Header.Stations[centre].IsCentre, host1[0].Header.Stations[centre].IsCentre = true, true
	result := checkCollector(t, collectParts(host0, host1))
	assertRules(t, result, check.RuleCentreDiffers)
	require.Equal(t, 2, result.Centres[0].MissingCount, "missing records")
}

func TestOrderOfStationsDoesNotMatter(t *testing.T) {
	f := fixture{header: historytest.NewHeader(4)}
	for _, apply := range []step{addAllGo, setNoVote, addRuns(2, 20, 3, 3, 0, 1), addKill(30*second, history.DiskKeep)} {
		apply(&f)
	}
	expected := checkSteps(t, addEntries(f.entries...))
	random := rand.New(rand.NewPCG(1, 2))
	for range 10 {
		rank := random.Perm(4)
		slices.SortStableFunc(f.entries, func(a, b history.Entry) int { return rank[a.Station] - rank[b.Station] })
		if actual := checkSteps(t, addEntries(f.entries...)); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("with stations in order %v, the result is %+v, expected %+v", rank, actual, expected)
		}
	}
}

func TestHostFaultFile(t *testing.T) {
	checkText := func(text string) (*check.Result, error) {
		path := filepath.Join(t.TempDir(), "faults.yaml")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		faults, err := check.ReadHostFaults(path)
		if err != nil {
			return nil, err
		}
		return collectParts(newPart(0, 0, nil), newPart(1, 0, nil)).Check(check.Options{HostFaults: faults})
	}
	for _, at := range []string{"20.5s", "2030-01-01T00:00:20.5Z", "1893456020.5"} {
		result, err := checkText("\uFEFF- kind: pause\r\n  hosts: [1]\r\n  at: " + at + "\r\n  for: 5s\r\n")
		if err != nil {
			t.Fatal(err)
		}
		if fault := result.Faults[0]; fault.Start != 20500*time.Millisecond || fault.End != 25500*time.Millisecond || !slices.Equal(fault.Stations, []int{target}) {
			t.Errorf("at: %s gives %+v", at, fault)
		}
	}
	for text, expected := range map[string]string{
		"- {kind: flood, hosts: [1], at: 1s}":   `fault 1: kind is "flood"`,
		"- {kind: pause, hosts: [2], at: 1s}":   "expected indexes in 0..1",
		"- {kind: pause, hosts: [1], at: noon}": `at is "noon"`,
		"- {kind: pause, hosts: [1], at: 20}":   "from the start of the run",
		"- {kind: pause, host: 1, at: 1s}":      `unknown field "host"`,
	} {
		if _, err := checkText(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error is %v, expected %q", text, err, expected)
		}
	}
}

func FuzzCheck(f *testing.F) {
	path := filepath.Join(f.TempDir(), "history.jsonl")
	writer, err := history.Create(path)
	if err != nil {
		f.Fatal(err)
	}
	seed := fixture{header: historytest.NewHeader(4)}
	for _, apply := range []step{addSplit, addKill(30*second, history.DiskEmpty), addDiskRead(30*second, decision.StatusNoGo), addSkew(second), addNotFound(0)} {
		apply(&seed)
	}
	historytest.AppendPart(writer, seed.header, seed.entries, end)
	if err := writer.Close(); err != nil {
		f.Fatal(err)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(content)
	f.Fuzz(func(t *testing.T, input []byte) {
		var collector check.Collector
		_ = history.Read(bytes.NewReader(input), func() history.Sink { return collector.NewPart("input") })
		result, err := collector.Check(check.Options{})
		if err == nil && result.ViolationCount == 0 && !bytes.Contains(input, []byte(`"end"`)) && !bytes.Contains(input, []byte(`\u`)) {
			t.Fatal("a history with no end entry passed")
		}
	})
}

func BenchmarkCheckStorm(b *testing.B) {
	for name, scale := range map[string]int{"2000-stations": 1, "20000-stations": 10} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				var collector check.Collector
				historytest.AppendStorm(collector.NewPart("storm"), 2000*scale, 36_000*scale)
				start := time.Now()
				result := checkCollector(b, &collector)
				b.ReportMetric(time.Since(start).Seconds(), "check-s")
				var memory runtime.MemStats
				runtime.GC()
				runtime.ReadMemStats(&memory)
				b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
				runtime.KeepAlive(&collector)
				if result.ViolationCount > 0 {
					b.Fatal(result.Violations[0])
				}
			}
		})
	}
}
