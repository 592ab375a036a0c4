package scenario

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/goccy/go-yaml/ast"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/scenarios"
)

// Limits of a scenario. They bound the memory of its World.
const (
	maxFileBytes    = 256 << 10
	maxStations     = 200_000
	maxWiredRelays  = 1000
	maxCentres      = 2
	maxDecisions    = 10_000_000
	maxFaultTargets = 10_000_000
	maxRate         = 1e6
	maxSpan         = 7 * 24 * time.Hour
	maxLinkDelay    = time.Minute
)

// OverrideUsage is the help text of a --set flag whose values go to ReadFile.
const OverrideUsage = "override a scenario key, as in fleet.stations=400, faults.0.for=10s or load.rounds=null (repeatable)"

// ReadFile parses the scenario file at path. If there is none and path is the name of a shipped
// scenario, such as "storm", it parses that. Each override has the form key.path=value.
func ReadFile(path string, overrides ...string) (*Scenario, error) {
	var file fs.File
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		if embedded, embeddedErr := scenarios.Files.Open(path + ".yaml"); embeddedErr == nil {
			file, err = embedded, nil
		}
	}
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	parsed, err := Parse(data, overrides...)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}

// Parse validates a scenario and applies its defaults. Each override has the form key.path=value,
// where value is YAML and a list item is named by its index.
func Parse(data []byte, overrides ...string) (*Scenario, error) {
	if len(data) > maxFileBytes {
		return nil, fmt.Errorf("scenario is larger than the limit of %d bytes", maxFileBytes)
	}
	data, _, err := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), data)
	if err != nil {
		return nil, err
	}
	d := &decoder{anchors: map[string]ast.Node{}}
	root, err := d.parseDocument(strings.ReplaceAll(string(data), "\r\n", "\n"))
	if err != nil {
		return nil, err
	}
	if root == nil || root.Type() == ast.NullType || root.Type() == ast.CommentType {
		return nil, errors.New("the scenario is empty; write {} to accept every default")
	}
	for _, assignment := range overrides {
		path, text, found := strings.Cut(assignment, "=")
		if !found {
			return nil, fmt.Errorf("--set %q: expected key.path=value", assignment)
		}
		node, err := d.parseDocument(text)
		if err != nil {
			return nil, fmt.Errorf("--set %s: %w", path, err)
		}
		d.overrides = append(d.overrides, &override{path: strings.TrimSpace(path), node: node})
	}
	parsed := readScenario(value{decoder: d, node: root})
	if d.err != nil {
		return nil, d.err
	}
	parsed.Text = string(data)
	for index, o := range d.overrides {
		parsed.Text += fmt.Sprintf("\n# --set %q", overrides[index])
		if !o.used {
			return nil, fmt.Errorf("--set: unknown key %q; an item of a list is named by its index, as in faults.0.at", o.path)
		}
	}
	return parsed, nil
}

func readScenario(v value) *Scenario {
	m := v.readMapping()
	defer m.close()
	s := &Scenario{
		Name:     m.get("name").readText("example"),
		Seed:     m.get("seed").readUint64(1),
		Duration: m.get("duration").readDuration(time.Minute, 0, maxSpan),
		Fleet:    readFleet(m.get("fleet")),
		Network:  readNetwork(m.get("network")),
	}
	load := m.get("load")
	blocks := []value{load}
	if load.isList() {
		blocks = load.readList()
	}
	var decisionCount float64
	for _, block := range blocks {
		parsed := readLoad(block, s.Fleet.Stations)
		s.Loads = append(s.Loads, parsed)
		for index, step := range parsed.Steps {
			decisionCount += step.Rate * max(parsed.getStepEnd(index, s.Duration)-step.At, 0).Seconds()
		}
	}
	if decisionCount > maxDecisions {
		load.fail("rate and duration give %.0f decisions; the limit is %d", decisionCount, maxDecisions)
	}
	var targetCount float64
	for _, item := range m.get("faults").readList() {
		fault := readFault(item, &s.Fleet)
		s.Faults = append(s.Faults, fault)
		targets := max(fault.Count, 10)
		if fault.Kind == FaultPartition {
			targets = s.Fleet.Stations
		}
		if targetCount += float64(s.countOccurrences(fault)) * float64(targets); targetCount > maxFaultTargets {
			item.fail("every: %v repeats the fault too often; the limit is %d targets in total", fault.Every, maxFaultTargets)
		}
	}
	return s
}

var defaultLinks = []LinkClass{
	{Class: "cellular", Share: 0.7, Delay: 20 * time.Millisecond, Jitter: 10 * time.Millisecond, Rate: 1_000_000, SyncTime: DefaultSyncTime},
	{Class: "radio", Share: 0.3, Delay: 45 * time.Millisecond, Jitter: 20 * time.Millisecond, Rate: 256_000, SyncTime: DefaultSyncTime},
}

func readFleet(v value) FleetSpec {
	m := v.readMapping()
	defer m.close()
	f := FleetSpec{Stations: m.get("stations").readInt(200, protocol.MinMembers, maxStations), Links: slices.Clone(defaultLinks)}
	f.Towers = m.get("towers").readInt(min(5, f.Stations), 1, f.Stations)
	f.TowerRate = m.get("tower_rate").readBitRate(4_000_000)
	f.WiredRelays = m.get("wired_relays").readInt(0, 0, maxWiredRelays)
	f.Centres = m.get("centres").readInt(0, 0, maxCentres)
	f.Queue = m.get("queue").readDuration(200*time.Millisecond, 0, maxLinkDelay)
	var totalShare float64
	if links := m.get("links"); links.isSet() {
		if f.Links, totalShare = readLinkClasses(links); math.Abs(totalShare-1) > shareTolerance {
			links.fail("the shares sum to %g; expected 1", totalShare)
		}
	}
	backupLinks := m.get("backup_links")
	if f.BackupLinks, totalShare = readLinkClasses(backupLinks); totalShare > 1+shareTolerance {
		backupLinks.fail("the shares sum to %g; expected at most 1", totalShare)
	}
	f.BackupTowers = readChoice(m.get("backup_towers"), BackupTowersNeighbour, BackupTowersNeighbour, BackupTowersSeparate)
	return f
}

// shareTolerance admits thirds written as 0.33.
const shareTolerance = 0.011

func readLinkClasses(v value) (classes []LinkClass, totalShare float64) {
	items := v.readList()
	for _, item := range items {
		link := readLinkClass(item, 1/float64(len(items)))
		classes, totalShare = append(classes, link), totalShare+link.Share
	}
	return classes, totalShare
}

func readLinkClass(v value, defaultShare float64) LinkClass {
	m := v.readMapping()
	defer m.close()
	defaults := defaultLinks[0]
	class := m.get("class").readText(defaults.Class)
	if class == defaultLinks[1].Class {
		defaults = defaultLinks[1]
	}
	return LinkClass{
		Class:  class,
		Share:  m.get("share").readFraction(defaultShare),
		Delay:  m.get("delay").readDuration(defaults.Delay, 0, maxLinkDelay),
		Jitter: m.get("jitter").readDuration(defaults.Jitter, 0, maxLinkDelay),
		Rate:   m.get("rate").readBitRate(defaults.Rate),

		SyncTime:   m.get("sync_time").readDuration(defaults.SyncTime, 0, maxLinkDelay),
		NATTimeout: m.get("nat_timeout").readDuration(0, 0, maxSpan),
	}
}

func readNetwork(v value) Network {
	m := v.readMapping()
	defer m.close()
	return Network{
		Loss:      m.get("loss").readFraction(0.2),
		Burst:     m.get("burst").readDuration(0, 0, time.Hour),
		Duplicate: m.get("duplicate").readFraction(0),
	}
}

func readLoad(v value, stationCount int) Load {
	m := v.readMapping()
	defer m.close()
	load := Load{Steps: readRateSteps(m.get("rate"))}

	size := m.get("group_size").readMapping()
	limit := min(protocol.MaxMembers, stationCount)
	minSize, maxSize := size.get("min"), size.get("max")
	load.MinGroupSize = minSize.readInt(min(5, limit), protocol.MinMembers, limit)
	load.MaxGroupSize = maxSize.readInt(min(40, limit), protocol.MinMembers, limit)
	if load.MinGroupSize > load.MaxGroupSize {
		size.fail("min %d is above max %d", load.MinGroupSize, load.MaxGroupSize)
	}
	size.close()

	spread := m.get("spread")
	if load.Spread = spread.readFloat(2, 0, maxStations); load.Spread > 0 && load.Spread < 1 {
		spread.fail("%g leaves too few stations to sample from; expected 0, or at least 1", load.Spread)
	}

	hotspot := m.get("hotspot").readMapping()
	load.HotspotArea, load.HotspotShare = hotspot.get("area").readFraction(0), hotspot.get("share").readFraction(0)
	hotspot.close()
	if load.HotspotShare > 0 && load.HotspotArea == 0 {
		hotspot.fail("share %g needs an area above 0", load.HotspotShare)
	}

	load.Zipf = m.get("zipf").readFloat(0, 0, 10)
	load.NoVote = m.get("no_vote").readFraction(0)
	load.MissingVote = m.get("missing_vote").readFraction(0)
	load.Cancel = m.get("cancel").readFraction(0)
	load.VoteDelay = m.get("vote_delay").readDuration(50*time.Millisecond, 0, decision.MaxDeadline)
	load.Terms = readTerms(m)
	return load
}

func readTerms(m *mapping) Terms {
	maxRisk, maxSkew := m.get("max_risk"), m.get("max_skew")
	terms := Terms{
		Rounds:      m.get("rounds").readInt(0, 1, protocol.MaxRounds),
		MaxRisk:     maxRisk.readFloat(0, 1.0/protocol.MaxRounds, 1),
		Deadline:    m.get("deadline").readDuration(0, time.Millisecond, decision.MaxDeadline),
		RideThrough: m.get("ride_through").readDuration(0, 0, decision.MaxDeadline),
		VoteTime:    m.get("vote_time").readDuration(decision.DefaultVoteTime, time.Millisecond, decision.MaxDeadline),
		Timing:      readChoice(m.get("execution"), decision.TimingEarliest, decision.TimingEarliest, decision.TimingFixed),
		MaxSkew:     maxSkew.readDuration(0, 0, decision.MaxSkewLimit),
		Priority:    readChoice(m.get("priority"), decision.PriorityNormal, decision.PriorityNormal, decision.PriorityUrgent),
	}
	if cancelTime := m.get("cancel_time"); cancelTime.isSet() {
		terms.CancelTime = new(cancelTime.readDuration(0, 0, decision.MaxDeadline))
	}
	if minGo := m.get("min_go"); minGo.isSet() {
		terms.MinGo = new(minGo.readFraction(0))
	}
	if terms.Rounds != 0 && terms.MaxRisk != 0 {
		maxRisk.fail("rounds is also set; give one of the two")
	}
	if terms.MaxSkew > 0 && terms.Timing != decision.TimingEarliest {
		maxSkew.fail("%v requires the execution %s", terms.MaxSkew, decision.TimingEarliest)
	}
	if terms.Rounds == 0 && terms.MaxRisk == 0 && terms.Deadline == 0 {
		terms.Rounds, terms.Deadline = 50, 20*time.Second
	}
	return terms
}

func readRateSteps(v value) []RateStep {
	const defaultRate = 30
	if !v.isList() {
		return []RateStep{{Rate: v.readFloat(defaultRate, 0, maxRate)}}
	}
	var steps []RateStep
	for index, item := range v.readList() {
		m := item.readMapping()
		step := RateStep{At: m.get("at").readDuration(0, 0, maxSpan), Rate: m.get("rate").readFloat(defaultRate, 0, maxRate)}
		m.close()
		if index > 0 && step.At <= steps[index-1].At {
			item.fail("at %v is not after the previous step's %v", step.At, steps[index-1].At)
		}
		steps = append(steps, step)
	}
	return steps
}

// faultDefaults has a nonzero default for exactly the parameters that each kind accepts.
var faultDefaults = map[FaultKind]FaultSpec{
	FaultTowerOutage:      {At: 20 * time.Second, For: 30 * time.Second, Count: 1, Select: SelectBusiest},
	FaultStationOutage:    {At: 5 * time.Second, For: 10 * time.Second, Count: 3, Select: SelectRandom},
	FaultLinkCut:          {At: 5 * time.Second, For: 30 * time.Second, Share: 0.01},
	FaultPartition:        {At: 5 * time.Second, For: 10 * time.Second, Share: 0.5},
	FaultLoss:             {At: 5 * time.Second, For: 10 * time.Second, Loss: 0.6},
	FaultDelay:            {At: 5 * time.Second, For: 10 * time.Second, Count: 1, Select: SelectBusiest, Delay: 300 * time.Millisecond},
	FaultTowerRate:        {At: 5 * time.Second, For: 10 * time.Second, Count: 1, Select: SelectBusiest, Rate: 500_000},
	FaultKill:             {At: 5 * time.Second, For: 3 * time.Second, Count: 5, Select: SelectRandom, Disk: DiskKeep},
	FaultPause:            {At: 5 * time.Second, For: 8 * time.Second, Count: 5, Select: SelectRandom},
	FaultDiskStall:        {At: 5 * time.Second, For: 8 * time.Second, Count: 5, Select: SelectRandom},
	FaultDiskFull:         {At: 5 * time.Second, For: 8 * time.Second, Count: 5, Select: SelectRandom},
	FaultClockSkew:        {For: time.Minute, Count: 20, Select: SelectRandom, Offset: 2 * time.Second},
	FaultControllerOutage: {At: 5 * time.Second, For: 8 * time.Second, Count: 5, Select: SelectRandom, Mode: history.OutageDisconnect},
	FaultSwitchFailure:    {At: 5 * time.Second, For: 8 * time.Second, Count: 5, Select: SelectRandom},
	FaultDrain:            {At: 5 * time.Second, For: 3 * time.Second, Count: 5, Select: SelectRandom},
}

func readFault(v value, fleetSpec *FleetSpec) FaultSpec {
	m := v.readMapping()
	defer m.close()
	kinds := slices.Sorted(maps.Keys(faultDefaults))
	kind := readChoice(m.get("kind"), "", kinds...)
	if kind == "" {
		m.fail("kind is missing; expected one of %v", kinds)
	}
	f := faultDefaults[kind]
	f.Kind = kind
	f.At = m.get("at").readDuration(f.At, 0, maxSpan)
	f.For = m.get("for").readDuration(f.For, 0, maxSpan)
	f.Every = m.get("every").readDuration(0, 0, maxSpan)
	if f.Count != 0 {
		selections := []Selection{SelectBusiest, SelectRandom, SelectAdjacent}
		if kind == FaultKill || kind == FaultPause || kind == FaultStationOutage {
			selections = append(selections, SelectCentres, SelectWiredRelays)
		}
		f.Select = readChoice(m.get("select"), f.Select, selections...)
		population := fleetSpec.Stations
		if kind.TargetsTowers() {
			population = fleetSpec.Towers
		} else if f.Select == SelectWiredRelays {
			if population = fleetSpec.WiredRelays; population == 0 {
				m.fail("select is wired_relays, and fleet.wired_relays is 0")
			}
		} else if f.Select == SelectCentres {
			if population = fleetSpec.Centres; population == 0 {
				m.fail("select is centres, and fleet.centres is 0")
			}
		}
		f.Count = m.get("count").readInt(min(f.Count, population), 0, population)
	}
	switch kind {
	case FaultLinkCut, FaultPartition:
		f.Share, f.OneWay = m.get("share").readFraction(f.Share), m.get("one_way").readBool()
	case FaultStationOutage:
		f.IsPrimaryOnly = readChoice(m.get("link"), "both", "both", "primary") == "primary"
	case FaultLoss:
		f.Loss = m.get("loss").readFraction(f.Loss)
	case FaultDelay:
		f.Delay = m.get("delay").readDuration(f.Delay, 0, maxLinkDelay)
	case FaultTowerRate:
		f.Rate = m.get("rate").readBitRate(f.Rate)
	case FaultKill:
		f.Disk = readChoice(m.get("disk"), f.Disk, DiskKeep, DiskEmpty, DiskStale)
	case FaultControllerOutage:
		f.Mode = readChoice(m.get("mode"), f.Mode, history.OutageDisconnect, history.OutageHang)
	case FaultClockSkew:
		f.Offset = m.get("offset").readDuration(f.Offset, -maxSpan, maxSpan)
	}
	return f
}
