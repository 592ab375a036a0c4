package check

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// DefaultTolerance is the time allowed, on real processes, for an answer to reach its controller.
const DefaultTolerance = 250 * time.Millisecond

const (
	// earlyTolerance allows for the drift between a real machine's monotonic and wall clocks.
	earlyTolerance = 5 * time.Millisecond
	// recoveryTime is how long after a restart, a pause or a disk fault a station may take to answer.
	recoveryTime = 3 * time.Second
	// maxCloseLead is the longest time before the deadline at which members close.
	maxCloseLead = 3 * time.Second
	// minRetention is the least time for which a station under test keeps a decision.
	minRetention = 24 * time.Hour
	// boundPrecision is the relative error allowed in a stated bound.
	boundPrecision = 1e-9
)

// Options are the inputs of Check besides the history.
type Options struct {
	// Tolerance applies to real processes only. A simulated history gets none.
	Tolerance  time.Duration
	HostFaults []HostFault
}

// checker is the state of one call of Check.
type checker struct {
	*Collector
	result         *Result
	earlyTolerance time.Duration
	timelines      []timeline
	faultScope
	hasGaps bool
	// relays is sorted, and filled on first use.
	relays []int
}

// Check judges the entries so far. It returns an error only if no part had a valid header, or if
// options is invalid.
func (c *Collector) Check(options Options) (*Result, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.header == nil {
		err := errors.New("no history has a valid header")
		for _, defect := range c.defects {
			err = errors.Join(err, errors.New(defect.Message))
		}
		return nil, err
	}
	hostFaults := make([]resolvedHostFault, len(options.HostFaults))
	for i := range hostFaults {
		var err error
		if hostFaults[i], err = options.HostFaults[i].resolve(c.header); err != nil {
			return nil, fmt.Errorf("fault %d: %w", i+1, err)
		}
	}
	checker := checker{Collector: c, result: &Result{
		Header: *c.header, ViolationsByRule: map[Rule]int{},
		Statuses: map[decision.Status]int{}, Reasons: map[decision.Reason]int{},
		TrafficBySecond: c.counters.trafficBySecond, DropsByCause: c.counters.dropsByCause, Machine: c.counters.machine,
		UsageByStation: c.counters.usageByStation, HasCeilings: c.hasCeilings,
	}}
	if c.header.Mode == history.ModeReal {
		checker.result.Tolerance, checker.earlyTolerance = options.Tolerance, earlyTolerance
	}
	checker.checkAll(hostFaults)
	return checker.result, nil
}

func (c *checker) checkAll(hostFaults []resolvedHostFault) {
	for _, defect := range c.defects {
		c.addViolation(defect)
	}
	hosts := c.checkParts(hostFaults)
	for _, host := range hosts {
		c.result.End = max(c.result.End, host.end)
		c.hasGaps = c.hasGaps || len(host.gaps) > 0
	}
	c.result.Faults = mergeFaults(slices.Concat(c.faults, c.convertHostFaults(hostFaults, hosts)))
	c.buildTimelines(hosts)

	compareIDs := func(a, b *decisionState) int { return decision.CompareIDs(a.id, b.id) }
	c.result.Decisions = make([]Decision, 0, len(c.requests))
	for _, number := range slices.Sorted(maps.Keys(c.requests)) {
		request := c.requests[number]
		slices.SortFunc(request.decisions, compareIDs)
		if c.restoreLostCall(request); request.callCount > 0 {
			c.checkRequest(request)
		}
	}
	c.countUnsubmitted()
	var unrequested []*decisionState
	for _, state := range c.decisions {
		if (state.request == nil || state.request.callCount == 0) && !state.isInert() {
			unrequested = append(unrequested, state)
		}
	}
	slices.SortFunc(unrequested, compareIDs)
	for _, state := range unrequested {
		c.result.Decisions = append(c.result.Decisions, c.checkDecision(state, nil))
	}
	c.checkSplitRate("decisions", &c.result.Splits)
	c.checkSplitRate("affected decisions", &c.result.AffectedSplits)
	c.checkCentres()
	c.checkCrashes()
}

func (c *checker) checkCrashes() {
	for _, fault := range mergeFaults(slices.DeleteFunc(slices.Clone(c.faults), func(f Fault) bool { return !f.IsCrash })) {
		for _, station := range fault.Stations {
			violation := newViolation(RuleStationCrashed, "its process exited by itself at "+formatTime(fault.Start))
			violation.Station = c.header.Stations[station].Name
			c.addViolation(violation)
		}
	}
}

// restoreLostCall counts a call with no answer if the request's decision was created during a gap in its
// initiator's history.
func (c *checker) restoreLostCall(r *request) {
	if r.callCount > 0 || len(r.open.Members) == 0 || len(r.decisions) == 0 {
		return
	}
	createdAt, initiator := r.decisions[0].id.CreatedAt().Sub(c.header.Start), &c.timelines[r.initiator]
	lowestOffset, highestOffset := initiator.getOffsetRange(createdAt, createdAt)
	if initiator.hasCondition(unrecorded, createdAt-highestOffset, createdAt-lowestOffset) {
		r.callCount, r.submittedAt, r.lastCallAt = 1, createdAt-highestOffset, createdAt-highestOffset
	}
}

func (c *checker) checkCentres() {
	c.result.Centres = c.audit.ListResults()
	for _, centre := range c.result.Centres {
		detail := centre.Disagreement
		if centre.WrongCount > 0 {
			detail = fmt.Sprintf("it contradicts %d outcomes or results of members", centre.WrongCount)
		}
		if detail != "" {
			violation := newViolation(RuleCentreDiffers, detail)
			violation.Station = centre.Centre
			c.addViolation(violation)
		}
	}
}

func (c *checker) countUnsubmitted() {
	requestCount, allYesCount := c.header.RequestCount, c.header.AllYesCount
	for _, request := range c.requests {
		if request.callCount == 0 {
			continue
		}
		if requestCount--; !request.open.Dissent {
			allYesCount--
		}
	}
	c.result.UnsubmittedCount, c.result.UnsubmittedAllYesCount = max(requestCount, 0), max(allYesCount, 0)
}

func (c *checker) addViolation(violation Violation) {
	c.result.ViolationCount++
	c.result.ViolationsByRule[violation.Rule]++
	// The first of each rule is always listed, so that a flood of one cannot hide another.
	if len(c.result.Violations) < MaxListedViolations || c.result.ViolationsByRule[violation.Rule] == 1 {
		c.result.Violations = append(c.result.Violations, violation)
	}
}

func (c *checker) checkRequest(r *request) {
	c.checkBusyCalls(r)
	c.checkAction(r)
	primary := r.admitted
	if primary == nil && len(r.decisions) > 0 {
		primary = r.decisions[0]
	}
	summary := Decision{
		Eligible: true, ExecuteSkew: NotMeasured, VetoLatency: NotMeasured, ReleaseLatency: NotMeasured, Exposure: NotMeasured, ConfirmLatency: NotMeasured,
		Wait: NotMeasured,
	}
	if primary != nil {
		summary = c.checkDecision(primary, r)
	} else {
		// Only a fault at the time of the call can excuse a refusal.
		c.setFaults(&summary, r.open.Members, r.getCallInterval())
	}
	summary.Submitted, summary.SubmittedAt, summary.Initiator, summary.Members = true, r.submittedAt, r.initiator, r.open.Members
	summary.Admitted, summary.PredictedGo, summary.Ceiling = r.admitted != nil, r.predictedGo, r.ceiling
	summary.Urgent = r.open.Priority == decision.PriorityUrgent
	summary.Eligible = summary.Eligible && !r.open.Dissent && !r.hasVeto()
	if !summary.Admitted {
		summary.Error = cmp.Or(r.lastError, history.CodeTransport)
	}
	c.result.Decisions = append(c.result.Decisions, summary)
	for _, state := range r.decisions {
		if state != primary {
			c.result.Decisions = append(c.result.Decisions, c.checkDecision(state, r))
		}
	}
}

func (c *checker) checkBusyCalls(r *request) {
	limit, excuses := c.header.RefusalTimeout+c.result.Tolerance, paused|down
	if !c.header.IsFormat1 {
		excuses |= diskFaulty // A late refusal is saved before it is answered.
	}
	for _, call := range r.busyCalls {
		latency := call.end - call.start
		c.result.BusyLatencies = append(c.result.BusyLatencies, latency)
		if latency > limit && !c.timelines[r.initiator].hasCondition(excuses, call.start, call.end) {
			violation := newViolation(RuleSlowBusy, fmt.Sprintf("busy came after %v, above the limit of %v", latency, limit))
			violation.setRequest(r)
			violation.Station = c.header.Stations[r.initiator].Name
			c.addViolation(violation)
		}
	}
}

// setFaults notes the faults that touched a decision's members during span.
func (c *checker) setFaults(summary *Decision, members []int, span interval) {
	summary.Affected, summary.Faults = c.isAffected(members, span), c.listFaults(members, span)
}

func (c *checker) checkSplitRate(subject string, count *SplitCount) {
	if tail := count.ComputeTail(count.Splits); tail < TailLimit && c.header.Protocol.HasBound() {
		c.addViolation(newViolation(RuleSplitRate, fmt.Sprintf("%d of %d %s split against a budget of %.4g: tail probability %.2g is below %g",
			count.Splits, count.trialCount, subject, count.mean, tail, TailLimit)))
	}
}

func formatTime(at time.Duration) string { return fmt.Sprintf("%.6gs", at.Seconds()) }
