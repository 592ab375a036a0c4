package scenario

import (
	"io/fs"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/scenarios"
)

func mustParse(t testing.TB, text string, overrides ...string) *Scenario {
	t.Helper()
	parsed, err := Parse([]byte(text), overrides...)
	if err != nil {
		t.Fatal(err)
	}
	parsed.Text = ""
	return parsed
}

const explicitDefaults = `name: example
seed: 1
duration: 60s # comment
fleet:
  stations: 200
  towers: 5
  tower_rate: 4Mbit
  wired_relays: 0
  queue: 200ms
  links:
    - {class: cellular, share: 0.7, delay: 20ms, jitter: 10ms, rate: 1Mbit, sync_time: 1ms, nat_timeout: 0s}
    - {class: radio, share: 0.3, delay: 45ms, jitter: 20ms, rate: 256kbit}
network: {loss: 0.2, burst: 0s, duplicate: 0.0}
load:
  rate: 30
  group_size: {min: 5, max: 40}
  spread: 2
  hotspot: {area: 0.0, share: 0.0}
  zipf: 0.0
  no_vote: 0.0
  missing_vote: 0.0
  vote_delay: 50ms
  rounds: 50
  deadline: 20s
  execution: earliest
  priority: normal
  vote_time: 1s
  ride_through: 0s
`

func TestEquivalentFilesParseEqually(t *testing.T) {
	expected := mustParse(t, explicitDefaults)
	for name, text := range map[string]string{
		"no keys":      "{}",
		"null blocks":  "---\nfleet:\nload:\nfaults:\n",
		"BOM and CRLF": "\ufeff" + strings.ReplaceAll(explicitDefaults, "\n", "\r\n"),
		"load list":    "load:\n  - {rate: [{at: 0s, rate: 30}]}",
		"spellings":    "duration: '1m'\nfleet: {tower_rate: 4000 kbit/s}",
		"alias":        "load: {ride_through: &zero 0s}\nnetwork: {burst: *zero}",
	} {
		if actual := mustParse(t, text); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: parsed %+v, expected %+v", name, actual, expected)
		}
	}
}

func TestTermsDefaultOnlyWhenNoneIsGiven(t *testing.T) {
	for text, expected := range map[string]Terms{
		"load: {ride_through: 1s}": {Rounds: 50, Deadline: 20 * time.Second, RideThrough: time.Second},
		"load: {max_risk: 0.02}":   {MaxRisk: 0.02},
		"load: {deadline: 2m}":     {Deadline: 2 * time.Minute},
		"load: {rounds: 10}":       {Rounds: 10},
	} {
		expected.VoteTime, expected.Timing, expected.Priority = time.Second, decision.TimingEarliest, decision.PriorityNormal
		if actual := mustParse(t, text).Loads[0].Terms; actual != expected {
			t.Errorf("%s: terms %+v, expected %+v", text, actual, expected)
		}
	}
}

func TestTermsReachTheRequest(t *testing.T) {
	world := mustParse(t, "duration: 1s\nload: {execution: Fixed, priority: urgent, min_go: 0, cancel_time: 3s}").Expand()
	request := world.BuildRequest(&world.Decisions[0])
	if request.Timing != decision.TimingFixed || request.Priority != decision.PriorityUrgent || *request.MinGo != 0 || *request.CancelTime != 3*time.Second {
		t.Errorf("request is %+v, expected fixed, urgent, min_go 0 and cancel_time 3s", request)
	}
}

func TestErrorsNameKeyAndLine(t *testing.T) {
	for text, expected := range map[string]string{
		"name: a\nfleet:\n  statons: 3":                `line 3: fleet.statons: unknown key "statons"`,
		"\nfaults:\n  - {kind: pause, disk: empty}":    `line 3: faults.0.disk: unknown key`,
		"faults:\n  - {at: 1s}":                        "line 2: faults.0: kind is missing",
		"faults: [{kind: flood}]":                      `faults.0.kind: "flood" is not one of`,
		"faults: [{kind: delay, count: 6}]":            `"6" is not an integer from 0 to 5`,
		"faults: [{kind: kill, every: 1ns}]":           "repeats the fault too often",
		"network: {loss: 20}":                          `line 1: network.loss: "20" is not a number from 0 to 1`,
		"network: {loss: NaN}":                         "is not a number",
		"":                                             "the scenario is empty",
		"# nothing\n":                                  "the scenario is empty",
		"\ufeff---\n":                                  "the scenario is empty",
		"null":                                         "the scenario is empty",
		"load: {vote_time: 0s}":                        "load.vote_time",
		"load: {execution: fixed, max_skew: 1s}":       `load.max_skew: 1s requires the execution earliest`,
		"load: {execution: soon}":                      `load.execution: "soon" is not one of [earliest fixed]`,
		"load: [{}, {min_go: 90}]":                     `load.1.min_go: "90" is not a number from 0 to 1`,
		"duration: 60":                                 "is not a duration with a unit",
		"fleet: {tower_rate: 4MB}":                     "is not a rate",
		"fleet: {links: [{share: 0.7}, {share: 0.5}]}": "the shares sum to 1.2",
		"fleet: 3":                                     "fleet: expected a mapping",
		"load: {rounds: 5, max_risk: 0.1}":             "load.max_risk: rounds is also set",
		"load: {group_size: {min: 9, max: 8}}":         "min 9 is above max 8",
		"load: {rate: [{at: 5s}, {at: 1s}]}":           "load.rate.1: at 1s is not after",
		"load: {rate: 1000000}":                        "60000000 decisions",
		"seed: 1\nseed: 2":                             `"seed" already defined`,
		"seed: 1\n---\nseed: 2":                        "line 3: expected one YAML document",
		"name: " + strings.Repeat("[", 5000):           "nesting",
		"name: " + strings.Repeat("a", 2*maxFileBytes): "larger than the limit",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.60q: error %.200v, expected %q", text, err, expected)
		}
	}
}

func TestOverrides(t *testing.T) {
	const base = "load: {rounds: 20, deadline: 9s}\nfaults: [{kind: kill}]"
	actual := mustParse(t, base, "fleet.stations=64", "load.rounds=null", "faults.0.disk=stale", "network={loss: 0}", "seed=2", "seed=3")
	expected := mustParse(t, "seed: 3\nfleet: {stations: 64}\nnetwork: {loss: 0}\nload: {deadline: 9s}\nfaults: [{kind: kill, disk: stale}]")
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("parsed %+v, expected %+v", actual, expected)
	}
	for override, message := range map[string]string{
		"fleet.statons=3": `unknown key "fleet.statons"`,
		"faults.1.at=3s":  `unknown key "faults.1.at"`,
		"network.loss=2":  "--set: network.loss",
		"seed":            "expected key.path=value",
	} {
		_, err := Parse([]byte(base), override)
		require.ErrorContains(t, err, message)
	}
}

func TestShippedScenariosLoadByName(t *testing.T) {
	paths, err := fs.Glob(scenarios.Files, "*.yaml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d embedded scenarios, error %v", len(paths), err)
	}
	for _, path := range paths {
		name := strings.TrimSuffix(path, ".yaml")
		if parsed, err := ReadFile(name); err != nil || parsed.Name != name {
			t.Errorf("%s: parsed %+v, error %v", name, parsed, err)
		}
	}
}

// FuzzParse requires that neither parsing nor the expansion of a valid scenario panics.
func FuzzParse(f *testing.F) {
	f.Add(explicitDefaults, "duration=1s")
	f.Add("fleet: {stations: 9}\nload: [{rate: [{at: 1s}], hotspot: {area: 1, share: 0.5}}]\nfaults: [&a {kind: partition, every: 9s}, *a]", "faults.0.share=0")
	f.Fuzz(func(t *testing.T, text, override string) {
		parsed, err := Parse([]byte(text), override)
		if err != nil {
			parsed, err = Parse([]byte(text))
		}
		if err != nil || parsed.Fleet.Stations > 300 {
			return
		}
		parsed.Duration = min(parsed.Duration, 10*time.Millisecond)
		if world := parsed.Expand(); len(world.Towers) != parsed.Fleet.Towers {
			t.Errorf("%d towers, expected %d", len(world.Towers), parsed.Fleet.Towers)
		}
	})
}
