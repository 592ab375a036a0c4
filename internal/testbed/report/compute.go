package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/server/api/display"
	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// New computes the report of a checked history.
func New(result *check.Result) *Report {
	header := &result.Header
	r := &Report{
		Version: Version, Scenario: header.Name, Seed: header.Seed, Mode: header.Mode,
		Protocol: header.GetProtocol(), HasBound: header.Protocol.HasBound(),
		Stations: len(header.Stations), Hosts: header.HostCount, DurationS: header.Duration.Seconds(), InjectedLoss: header.Loss,

		Violations: result.ViolationCount, ViolationsByRule: result.ViolationsByRule,
		Splits: result.Splits.Splits, SplitBudget: result.Splits.Budget, SplitsUndetermined: result.Splits.Undetermined,
		SplitsAffected: result.AffectedSplits.Splits, SplitBudgetAffected: result.AffectedSplits.Budget,
		SplitTail:         result.Splits.ComputeTail(result.Splits.Splits),
		SplitTailAffected: result.AffectedSplits.ComputeTail(result.AffectedSplits.Splits),
		RepeatedExecutes:  result.RepeatedExecutes, Outcomes: result.Statuses, Reasons: result.Reasons,
		ShortVoteWindows: result.ShortVoteWindows, Centres: result.Centres, LossFreeDecisions: result.LossFreeDecisions,

		// Empty collections are written as such, not as null.
		ViolationList: append([]check.Violation{}, result.Violations...), Warnings: []string{}, Drops: map[string]uint64{},
		Calibration: []CalibrationRow{}, Towers: []Tower{}, Faults: []Fault{}, Series: []Second{},
	}
	if !r.HasBound {
		r.SplitTail, r.SplitTailAffected = 0, 0
	}
	r.countDecisions(result)
	r.computeGoRates(result)
	r.computePercentiles(result)
	r.computeMilestones(result)
	r.computeCalibration(result)
	r.countTraffic(result)
	r.computeUsage(result)
	r.addFaults(result)
	r.addWarnings(result)
	return r
}

func (r *Report) getOrCreateSecond(index int) *Second {
	index = min(max(index, 0), int(history.MaxTime/time.Second))
	for len(r.Series) <= index {
		r.Series = append(r.Series, Second{Second: len(r.Series)})
	}
	return &r.Series[index]
}

func countIf(count *int, isCounted bool) {
	if isCounted {
		*count++
	}
}

// getBound returns the split bound of the decision's plan, or 0 if it has none.
func (r *Report) getBound(d *check.Decision) float64 {
	if !r.HasBound {
		return 0
	}
	return divide(1, float64(d.Rounds))
}

func (r *Report) countDecisions(result *check.Result) {
	r.Submitted, r.Failed, r.NeverSubmitted = result.UnsubmittedCount, result.UnsubmittedCount, result.UnsubmittedCount
	for i := range result.Decisions {
		d := &result.Decisions[i]
		second := r.getOrCreateSecond(int(min(d.SubmittedAt, result.End) / time.Second))
		countIf(&second.Splits, d.Split)
		countIf(&second.ExecutionSplits, d.ExecutionSplit)
		countIf(&r.ExecutionSplits, d.ExecutionSplit)
		countIf(&r.SilentExecutionSplits, d.SilentExecutionSplit)
		countIf(&r.SwitchFailures, d.SwitchFailure)
		countIf(&r.FalseAlarms, d.FalseAlarm)
		if !d.Submitted {
			continue
		}
		r.Submitted++
		second.Submitted++
		switch {
		case d.Admitted:
			r.Admitted++
			second.Admitted++
			second.SplitBudget += r.getBound(d)
		case d.Error == decision.CodeBusy:
			r.Busy++
			second.Busy++
		case d.Error == decision.CodeInfeasible:
			r.Infeasible++
		default:
			r.Failed++
		}
		if d.Eligible {
			second.Eligible++
			if d.Go {
				second.Go++
			} else if !d.Admitted {
				second.refusedCount++
			}
		}
	}
}

func (r *Report) computeGoRates(result *check.Result) {
	counts, towers := &r.GoCounts, map[string]Tally{}
	counts.All.Eligible = result.UnsubmittedAllYesCount
	var ceilingSum float64
	phases := findPhases(result)
	r.stations = result.Header.Stations
	for i := range result.Decisions {
		d := &result.Decisions[i]
		if !d.Submitted || !d.Eligible {
			continue
		}
		counts.All.Add(d.Go)
		ceilingSum += d.Ceiling
		if d.Admitted {
			counts.Admitted.Add(d.Go)
		}
		if !d.Affected {
			counts.Unaffected.Add(d.Go)
		}
		if d.Admitted && phases.isDegraded(d.SubmittedAt) {
			counts.Degraded.Add(d.Go)
		}
		if d.SubmittedAt >= phases.recoveredAt {
			counts.Recovered.Add(d.Go)
		}
		if d.Urgent {
			counts.Urgent.Add(d.Go)
		}
		if len(d.Members) >= LargeGroupSize {
			counts.LargeGroups.Add(d.Go)
		}
		name := r.stations[d.Initiator].Tower
		tally := towers[name]
		tally.Add(d.Go)
		towers[name] = tally
	}
	for i, name := range slices.Sorted(maps.Keys(towers)) {
		tally := towers[name]
		r.Towers = append(r.Towers, Tower{Name: name, Tally: tally, GoRate: tally.Rate()})
		if i == 0 || tally.Rate() < counts.WorstTower.Rate() {
			r.WorstTower, counts.WorstTower = name, tally
		}
	}
	r.GoRate, r.GoRateAdmitted, r.GoRateUnaffected = counts.All.getOptionalRate(), counts.Admitted.getOptionalRate(), counts.Unaffected.getOptionalRate()
	r.GoRateLargeGroups, r.GoRateWorstTower = counts.LargeGroups.getOptionalRate(), counts.WorstTower.getOptionalRate()
	r.GoRateUrgent, r.GoRateDegraded, r.GoRateRecovered = counts.Urgent.getOptionalRate(), counts.Degraded.getOptionalRate(), counts.Recovered.getOptionalRate()
	if r.Mode == history.ModeSimulated && result.HasCeilings && counts.All.Eligible > 0 {
		r.GoRateCeiling = new(ceilingSum / float64(counts.All.Eligible))
	}
}

// sample is a list of measurements.
type sample []float64

func (s *sample) addDuration(value, unit time.Duration) {
	if value != check.NotMeasured {
		*s = append(*s, float64(value)/float64(unit))
	}
}

func (s sample) computeMean() float64 { return divide(floats.Sum(s), float64(len(s))) }

// computeQuantile returns the smallest value that at least share of the sample does not exceed.
func (s sample) computeQuantile(share float64) float64 {
	if len(s) == 0 {
		return 0
	}
	slices.Sort(s)
	return stat.Quantile(share, stat.Empirical, s, nil)
}

func (r *Report) computePercentiles(result *check.Result) {
	var bounds, deadlines, waits, skews, vetoes, releases, exposures, confirmations, busyTimes sample
	for i := range result.Decisions {
		d := &result.Decisions[i]
		if d.Rounds > 0 {
			bounds = append(bounds, r.getBound(d))
			deadlines.addDuration(d.Deadline, time.Second)
		}
		waits.addDuration(d.Wait, time.Second)
		skews.addDuration(d.ExecuteSkew, time.Millisecond)
		vetoes.addDuration(d.VetoLatency, time.Millisecond)
		releases.addDuration(d.ReleaseLatency, time.Second)
		exposures.addDuration(d.Exposure, time.Second)
		confirmations.addDuration(d.ConfirmLatency, time.Second)
	}
	for _, latency := range result.BusyLatencies {
		busyTimes.addDuration(latency, time.Millisecond)
	}
	r.MaxSplitBound, r.MedianSplitBound = bounds.computeQuantile(1), bounds.computeQuantile(0.5)
	r.DeadlineP50S, r.DeadlineP99S = deadlines.computeQuantile(0.5), deadlines.computeQuantile(0.99)
	r.ExecuteSkewP99Ms, r.BusyP99Ms = skews.computeQuantile(0.99), busyTimes.computeQuantile(0.99)
	r.Completed, r.CompletedP99S = len(confirmations), confirmations.computeQuantile(0.99)
	r.WaitMeanS, r.WaitP99S, r.MeanExposureS = waits.computeMean(), waits.computeQuantile(0.99), exposures.computeMean()
	r.VetoCount, r.VetoP50Ms, r.VetoP99Ms = len(vetoes), vetoes.computeQuantile(0.5), vetoes.computeQuantile(0.99)
	r.EarlyGo, r.EarlyGoP50S, r.EarlyGoP99S = len(releases), releases.computeQuantile(0.5), releases.computeQuantile(0.99)
}

// calibrationEdges are dense near 1, where the planner aims.
var calibrationEdges = [...]float64{0, 0.5, 0.8, 0.9, 0.95, 0.98, 0.99, 0.995, 0.999}

func (r *Report) computeCalibration(result *check.Result) {
	var tallies [len(calibrationEdges)]Tally
	var sums [len(calibrationEdges)]float64
	total := 0.0
	for i := range result.Decisions {
		if d := &result.Decisions[i]; d.Admitted && d.Eligible {
			row := len(calibrationEdges) - 1
			for row > 0 && d.PredictedGo < calibrationEdges[row] {
				row--
			}
			tallies[row].Add(d.Go)
			sums[row] += d.PredictedGo
			total += d.PredictedGo
		}
	}
	r.MeanPredictedGo = divide(total, float64(r.GoCounts.Admitted.Eligible))
	count := &result.Prediction
	r.Prediction = Prediction{
		Decisions: count.Decisions, Predicted: divide(count.PredictedGo, float64(count.Decisions)),
		Observed: divide(float64(count.Go), float64(count.Decisions)), IsFarOff: count.IsFarOff(),
	}
	for row, tally := range tallies {
		if tally.Eligible > 0 {
			r.Calibration = append(r.Calibration, CalibrationRow{
				From: calibrationEdges[row], Decisions: tally.Eligible, Predicted: sums[row] / float64(tally.Eligible), Observed: tally.Rate(),
			})
		}
	}
}

func (r *Report) countTraffic(result *check.Result) {
	var dropCount, backupBytes uint64
	for index, traffic := range result.TrafficBySecond {
		second := r.getOrCreateSecond(index)
		// A datagram can be dropped in a later second than it was sent in.
		second.Datagrams, second.Loss = traffic.Datagrams, min(divide(float64(traffic.Drops), float64(traffic.Datagrams)), 1)
		r.Datagrams += traffic.Datagrams
		r.WireBytes += traffic.Bytes
		dropCount, backupBytes = dropCount+traffic.Drops, backupBytes+traffic.BackupBytes
	}
	maps.Copy(r.Drops, result.DropsByCause)
	var queueDropCount uint64
	for cause, count := range r.Drops {
		if strings.HasSuffix(cause, "queue") {
			queueDropCount += count
		}
	}
	r.QueueLoss = divide(float64(queueDropCount), float64(r.Datagrams))
	r.WireBytesPerDecision = divide(float64(r.WireBytes), float64(r.Admitted))
	r.BackupByteShare = divide(float64(backupBytes), float64(r.WireBytes))
	r.ObservedLoss = min(divide(float64(dropCount), float64(r.Datagrams)), 1)
	if r.Mode == history.ModeReal {
		m := &result.Machine
		r.Machine = &Machine{
			Interfered:  m.KernelDrops > 0 || float64(m.LateDatagrams) > LateShareLimit*float64(r.Datagrams),
			KernelDrops: m.KernelDrops, LateDatagrams: m.LateDatagrams, MaxLatenessMs: m.MaxLateness.Seconds() * 1000,
			MaxCPU: m.CPU, MaxNodeRSSBytes: m.MaxNodeRSS, MaxNodePSSBytes: m.MaxNodePSS, MemoryFileSystem: m.MemoryFileSystem,
			ToleranceMs: result.Tolerance.Seconds() * 1000,
		}
	}
}

func (r *Report) computeUsage(result *check.Result) {
	computeMean := func(isIncluded func(usage *history.Usage, station *history.Station) bool) *Usage {
		var stationCount int
		var sum history.Usage
		for index := range result.UsageByStation {
			// A station whose host was lost has no usage in the history.
			if usage := &result.UsageByStation[index]; *usage != (history.Usage{}) && isIncluded(usage, &result.Header.Stations[index]) {
				stationCount++
				sum.Add(usage)
			}
		}
		if stationCount == 0 {
			return nil
		}
		toRate := func(count uint64) float64 { return divide(float64(count), float64(stationCount)*r.DurationS) }
		toShare := func(total time.Duration) float64 { return divide(total.Seconds(), float64(stationCount)*r.DurationS) }
		return &Usage{
			stationCount, toRate(sum.BytesSent), toRate(sum.BytesReceived), toRate(sum.BackupBytes), toRate(sum.Syncs),
			toShare(sum.CPUTime), toShare(sum.RunQueueTime), toShare(sum.SyncTime),
		}
	}
	r.MemberUsage = computeMean(func(usage *history.Usage, station *history.Station) bool {
		return !usage.IsRelay && station.Tower != ""
	})
	r.RelayUsage = computeMean(func(usage *history.Usage, _ *history.Station) bool { return usage.IsRelay })
	if all := computeMean(func(_ *history.Usage, station *history.Station) bool { return station.Tower != "" }); all != nil {
		r.SyncsPerStationSecond = all.SyncsPerSecond
	}
}

func (r *Report) addWarnings(result *check.Result) {
	warn := func(format string, args ...any) { r.Warnings = append(r.Warnings, fmt.Sprintf(format, args...)) }
	if m := r.Machine; m != nil && m.Interfered {
		warn("The test machine, not the modelled network, dropped %s datagrams and delayed %s by over %v (at most %.0f ms), of %s. The figures include that effect.",
			formatCount(m.KernelDrops), formatCount(m.LateDatagrams), history.LateThreshold, m.MaxLatenessMs, formatCount(r.Datagrams))
	}
	if count := result.Machine.StolenSampleCount; count > 0 {
		warn("In %s, a hypervisor withheld a core for over %v. That can make results, executions and alarms late.",
			formatPlural(count, "one-second sample"), check.DefaultTolerance)
	}
	if r.Machine != nil && r.Machine.MemoryFileSystem {
		warn("Data directories were on a memory file system, so this run says nothing about durability or sync time.")
	}
	if p := r.Prediction; p.IsFarOff {
		warn("predicted_go is far off: %s reached GO where %s was predicted, of %s with no new fault and no member named as unreachable.",
			display.FormatPercent(p.Observed), display.FormatPercent(p.Predicted), formatPlural(p.Decisions, "admitted decision"))
	}
	if r.NeverSubmitted > 0 {
		warn("%s decisions were never submitted, because their hosts were down. They count against the GO rate.", formatCount(r.NeverSubmitted))
	}
	if r.SplitsUndetermined > 0 && r.HasBound {
		verdict := "The bound holds even if all of them split."
		for _, count := range []*check.SplitCount{&result.Splits, &result.AffectedSplits} {
			if count.ComputeTail(count.Splits+count.Undetermined) < check.TailLimit {
				verdict = "If all of them split, the bound is broken, so this run does not confirm it."
			}
		}
		warn("%s decisions have a member whose saved outcome the history does not show. They count neither as GO nor as splits. %s",
			formatCount(r.SplitsUndetermined), verdict)
	}
	for _, centre := range r.Centres {
		if !centre.IsRead {
			warn("Centre %s was down or paused at the end, so its record is not checked.", centre.Centre)
		} else if centre.MissingCount > 0 {
			warn("Centre %s lacks %s of %s, such as %s. A station cannot report while it is down or cut off, nor what its lost disk held.",
				centre.Centre, formatPlural(centre.MissingCount, "record"), formatPlural(len(centre.MissingStations), "station"), centre.MissingStations[0])
		}
	}
	if r.Admitted == 0 {
		warn("No decision was admitted, so this run tests no promise about outcomes.")
	}
}

func divide(numerator, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return numerator / denominator
}
