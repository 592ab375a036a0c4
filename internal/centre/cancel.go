package centre

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// searchedStationsPerSecond covers 2,000 stations within writeTimeout.
const searchedStationsPerSecond = 400

// cancelRound asks every member of a decision to cancel it. One that confirms stops each attempt that includes it.
type cancelRound struct {
	centre *Centre
	call   feed.Call
	// earlier is the round that this one repeats with another time, or nil.
	earlier *cancelRound
	// spec is nil until the centre knows it.
	spec    *decision.Spec
	results chan cancelResult
	// answers holds, for each member that has been asked, nil if it confirmed, else its last error.
	answers map[fleet.StationID]error
	// confirmation is the first reply that confirms the cancellation.
	confirmation *receivedReply
	// savedBy has the members that have saved the cancellation.
	savedBy []fleet.StationID
	// writes has the cancelResult.stored of each confirmation.
	writes []chan error
	// namedAttempts has the Error.Attempt of each refusal.
	namedAttempts []decision.ID
	// openAfter, unless zero, is the earliest time on a member's clock at which this round can have ended the decision.
	openAfter time.Time
	// isLone means that it has, with a lone cancellation, which succeeds even if the other members are silent.
	isLone bool
	// samples has the members' clocks after they have saved the cancellation.
	samples map[fleet.StationID]clockSample
}

type cancelResult struct {
	member fleet.StationID
	reply  *feed.Reply
	err    error
	// stored ends the write of reply, unless err is set.
	stored chan error
}

// Cancel cancels the action of a decision at every member that answers.
func (c *Centre) Cancel(ctx context.Context, id decision.ID, note, caller string) (decision.View, error) {
	operator, err := c.describeOperator(caller)
	if err = errors.Join(err, checkLength("note", note, decision.MaxNoteBytes)); err != nil {
		return decision.View{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	startedAt := time.Now()
	call := feed.Call{Operation: feed.OperationCancel, Decision: id, Note: note, Caller: operator, IssuedAt: c.cancellations.issueTime(c.config.ReadClock())}
	round, others, err := c.runCancelRound(ctx, call, nil)
	if err != nil {
		return decision.View{}, err
	}
	// Nothing checks the centre's clock, and the margin of a retry allows only for a time within the range of the members' clocks.
	if earliest, latest := round.getMemberTimes(startedAt); earliest.After(call.IssuedAt) || latest.Sub(call.IssuedAt) > 2*c.config.Settings.MaxClockError {
		call.IssuedAt = decision.TruncateTime(latest.Add(time.Since(startedAt)))
		if round, others, err = c.runCancelRound(ctx, call, round); err != nil {
			return decision.View{}, err
		}
	}
	// A retry may have left out the members that confirmed.
	for isCancelled := map[decision.ID]bool{id: true, {}: true}; len(others) > 0; others = others[1:] {
		if isCancelled[others[0]] {
			continue
		}
		call.Decision, isCancelled[others[0]] = others[0], true
		_, further, err := c.runCancelRound(ctx, call, nil)
		if err != nil {
			return decision.View{}, newOtherAttemptError(call.Decision, err)
		}
		others = append(others, further...)
	}
	// A faulty disk may lack the confirmation, or the whole summary.
	summary, _ := c.db.FindSummary(id)
	return cmp.Or(summary, &database.Summary{ID: id}).BuildViewWithEntry(c.config.ReadClock(), round.confirmation.from, round.confirmation.Entry), nil
}

// getMemberTimes returns the range of the times that the members' clocks had reached at the monotonic time at, or zeros.
func (r *cancelRound) getMemberTimes(at time.Time) (earliest, latest time.Time) {
	var times []time.Time
	for _, sample := range r.samples {
		times = append(times, sample.getEarliestTime(at))
	}
	if len(times) == 0 {
		return earliest, latest
	}
	return slices.MinFunc(times, time.Time.Compare), slices.MaxFunc(times, time.Time.Compare)
}

func newOtherAttemptError(other decision.ID, cause error) error {
	code := decision.CodeTimeout
	if decision.GetErrorCode(cause) == decision.CodeTooLate {
		code = decision.CodeTooLate
	}
	return decision.NewError(code, "", "decision %s is an attempt of the same action, and may switch or have switched equipment: %v", other, cause)
}

// runCancelRound returns a round with a confirmation, and the other attempts of the action that may still switch. An element may be zero.
// earlier, unless nil, is a successful round of the same request and decision.
func (c *Centre) runCancelRound(ctx context.Context, call feed.Call, earlier *cancelRound) (r *cancelRound, others []decision.ID, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r = &cancelRound{centre: c, call: call, earlier: earlier, results: make(chan cancelResult), answers: map[fleet.StationID]error{}}
	r.openAfter = c.config.ReadClock().Add(-2 * c.config.Settings.MaxClockError)
	// Without a summary the round searches the fleet, so a faulty disk stops no cancellation.
	if summary, _ := c.db.FindSummary(call.Decision); summary != nil {
		if r.spec = summary.Spec; summary.BuildGroupView(c.config.ReadClock()).Group == protocol.GroupAllNoGo {
			r.openAfter = time.Time{}
		}
	}
	identity, needsWitness := decision.Cancellation{Origin: c.config.Self, At: call.IssuedAt}, false
	isLogged := c.cancellations.addCancellation(c.config.ReadClock(), call.Decision, identity)
	defer func() {
		if !needsWitness {
			c.cancellations.removeCancellation(call.Decision, identity)
		}
	}()
	if r.collectAnswers(ctx); r.confirmation == nil {
		return nil, nil, r.explainFailure()
	}
	for _, stored := range r.writes {
		<-stored //nolint:errcheck // The members' disks hold the cancellation, so it succeeds after an error too.
	}
	others = r.namedAttempts
	if r.spec == nil || r.spec.Test {
		return r, others, nil
	}
	r.cancelAtLeftOutMembers(ctx)
	survey := c.startSurvey(ctx, r.spec, decision.ListEarliestAttempts)
	survey.isCounted = r.hasSaved
	r.isLone = earlier != nil && earlier.isLone || r.isLone && r.spec.KeepsFirstGroup(survey.attempts) || isLogged && !r.openAfter.IsZero() && c.isCancelledAsWitness(r.openAfter, r.spec)
	survey.collectAnswers(preferenceTimeout, func() bool { return r.hasSameResponders(survey.pingRound) })
	survey.collectAnswers(pingTimeout, func() bool {
		return r.isLone && survey.hasAnswered(r.confirmation.from) || ctx.Err() != nil || survey.checkQuorum() == nil
	})
	others, r.samples = append(others, survey.namedAttempts...), survey.samples
	c.cancellations.addSamples(r.samples)
	needsWitness = survey.checkQuorum() != nil
	if err := survey.checkQuorum(); err != nil && !r.isLone {
		return nil, nil, decision.NewError(decision.CodeTimeout, "", "decision %s is NO-GO, but another attempt of its action may switch: %v", call.Decision, err)
	}
	reported, _ := c.findReportedSwitchingAttempt(r.spec) // The members' answers suffice if the disk is faulty.
	return r, append(others, reported), nil
}

// cancelAtLeftOutMembers cancels the first attempt at those of its members that the round has not asked. They count in
// the quorum, so they must stop a retry that reaches them later.
func (r *cancelRound) cancelAtLeftOutMembers(ctx context.Context) {
	var calls sync.WaitGroup
	var mutex sync.Mutex
	for _, first := range decision.ListEarliestAttempts(r.centre.listAttempts(r.spec)) {
		call := r.call
		call.Decision = first.ID
		for _, member := range listFleetMembers(r.centre.GetFleet(), first.Members) {
			if _, isAsked := r.answers[member]; !isAsked {
				calls.Go(func() {
					if r.cancelAtLeftOutMember(ctx, call, member) {
						mutex.Lock()
						defer mutex.Unlock()
						r.savedBy = append(r.savedBy, member)
					}
				})
			}
		}
	}
	calls.Wait()
}

// cancelAtLeftOutMember reports whether member has saved the cancellation.
func (r *cancelRound) cancelAtLeftOutMember(ctx context.Context, call feed.Call, member fleet.StationID) (isSaved bool) {
	reply, err := r.centre.callStation(ctx, preferenceTimeout, call, member)
	if decision.GetErrorCode(err) != decision.CodeTooLate || namesAttempt(err) {
		return reply != nil && reply.Entry != nil || namesAttempt(err)
	}
	// The first attempt had GO and failed, so only the retry can be cancelled.
	reply, _ = r.centre.callStation(ctx, unreachableTimeout, feed.Call{Operation: feed.OperationPing, EndedSpec: r.spec, IsCancellation: true, IssuedAt: call.IssuedAt}, member)
	return reply != nil && reply.IsAvailable
}

// hasSaved reports whether member stops a retry that reaches it after its answer to the survey.
func (r *cancelRound) hasSaved(member fleet.StationID) bool {
	return slices.Contains(r.savedBy, member)
}

// namesAttempt reports whether err refuses a cancellation only because of another attempt, which the centre then cancels too.
func namesAttempt(err error) bool {
	refusal, isRefusal := errors.AsType[*decision.Error](err)
	return isRefusal && !refusal.Attempt.IsZero()
}

// collectAnswers gives the initiator one repeatInterval, so that the cancellation is usually the NO of one member.
func (r *cancelRound) collectAnswers(ctx context.Context) {
	r.askMembers(ctx, r.call.Decision.Initiator())
	widening, searching, expiry := time.After(repeatInterval), time.After(preferenceTimeout), time.After(unreachableTimeout)
	searchCtx, stopSearch := context.WithCancel(ctx)
	defer stopSearch()
	specs := make(chan *decision.Spec, 1)
	for isWidened, isExpired := false, false; ; {
		select {
		case result := <-r.results:
			r.addResult(result)
			isWidened = true
		case r.spec = <-specs:
		case <-widening:
			isWidened = true
		case <-searching:
			if r.spec == nil {
				go r.centre.searchSpec(searchCtx, r.call.Decision, specs)
			}
		case <-expiry:
			isExpired = true
		case <-ctx.Done():
			return
		}
		if isWidened && r.spec != nil {
			stopSearch()
			r.askMembers(ctx, r.spec.Members...)
		}
		if r.isSettled(isExpired) {
			return
		}
	}
}

func (r *cancelRound) addResult(result cancelResult) {
	r.answers[result.member] = result.err
	if refusal, isRefusal := errors.AsType[*decision.Error](result.err); isRefusal {
		r.namedAttempts = append(r.namedAttempts, refusal.Attempt)
	}
	if result.err == nil || namesAttempt(result.err) {
		r.savedBy = append(r.savedBy, result.member)
	}
	if result.err != nil {
		return
	}
	entry := result.reply.Entry
	r.writes = append(r.writes, result.stored)
	r.confirmation, r.spec = cmp.Or(r.confirmation, &receivedReply{result.member, result.reply}), cmp.Or(r.spec, entry.Spec)
	r.isLone = r.isLone || result.reply.IsLoneCancellation && !r.openAfter.IsZero() && entry.Own.VotedAt.After(r.openAfter)
}

// isSettled reports whether the round can end. isExpired means that the silent members count as unreachable.
func (r *cancelRound) isSettled(isExpired bool) bool {
	hasSilentMember := slices.Contains(slices.Collect(maps.Values(r.answers)), errNoAnswer)
	switch {
	case r.confirmation != nil && r.earlier != nil && !slices.ContainsFunc(r.earlier.savedBy, func(member fleet.StationID) bool {
		_, isAsked := r.answers[member]
		return isAsked && !r.hasSaved(member)
	}):
		return true // The earlier round has waited for the other members, and succeeded without them.
	case r.confirmation != nil:
		// A member that is fetching the decision saves the cancellation at a later call.
		return isExpired || !hasSilentMember && r.countRefusals(decision.CodeUnavailable) == 0
	case r.spec == nil:
		// The initiator saves a decision before it proposes it. After any other answer, another member may still cancel.
		err := r.answers[r.call.Decision.Initiator()]
		return err == nil || decision.GetErrorCode(err) == decision.CodeNotFound
	case r.centre.config.ReadClock().After(r.spec.ID.CreatedAt().Add(r.spec.CommitAt)):
		return !hasSilentMember || isExpired && r.countRefusals(decision.CodeTooLate) > 0
	default:
		// A member that has restarted cannot cancel, but one that the proposal has not reached soon can.
		return !hasSilentMember && (isExpired || r.countRefusals(decision.CodeNotFound) == 0)
	}
}

// hasSameResponders reports whether pings lacks only the answers of members that were silent in the round too.
func (r *cancelRound) hasSameResponders(pings *pingRound) bool {
	return !slices.ContainsFunc(pings.members, func(member fleet.StationID) bool {
		return !errors.Is(r.answers[member], errNoAnswer) && !pings.hasAnswered(member)
	})
}

func (r *cancelRound) countRefusals(code decision.ErrorCode) (count int) {
	for _, err := range r.answers {
		if decision.GetErrorCode(err) == code {
			count++
		}
	}
	return count
}

// findRefusal returns the refusal of the member with the lowest ID that isSelected accepts, or nil.
func (r *cancelRound) findRefusal(isSelected func(*decision.Error) bool) *decision.Error {
	for _, member := range slices.Sorted(maps.Keys(r.answers)) {
		if refusal, isRefusal := errors.AsType[*decision.Error](r.answers[member]); isRefusal && isSelected(refusal) {
			return refusal
		}
	}
	return nil
}

func (r *cancelRound) findOtherAttemptRefusal() *decision.Error {
	return r.findRefusal(func(refusal *decision.Error) bool { return !refusal.Attempt.IsZero() })
}

func (r *cancelRound) explainFailure() error {
	if len(r.answers) == 0 {
		return newNotFoundError(r.call.Decision)
	}
	refusal := cmp.Or(
		r.findOtherAttemptRefusal(),
		r.findRefusal(func(refusal *decision.Error) bool { return refusal.Code == decision.CodeTooLate }),
		r.findRefusal(func(*decision.Error) bool { return true }),
	)
	if refusal == nil || !r.isSettled(true) {
		return decision.NewError(decision.CodeTimeout, "", "no member confirmed the cancellation within %v; it may have taken effect", writeTimeout)
	}
	return refusal
}

// askMembers starts to ask those of members that have not been asked.
func (r *cancelRound) askMembers(ctx context.Context, members ...fleet.StationID) {
	for _, member := range listFleetMembers(r.centre.GetFleet(), members) {
		if _, isAsked := r.answers[member]; !isAsked {
			r.answers[member] = errNoAnswer
			go r.repeatCall(ctx, member)
		}
	}
}

// repeatCall reports each answer of member until one is final. A member repeats its answer to a copy of a call, so each try is a new call.
func (r *cancelRound) repeatCall(ctx context.Context, member fleet.StationID) {
	for calls := rate.NewLimiter(rate.Every(repeatInterval), 1); calls.Wait(ctx) == nil; {
		reply, err := r.centre.exchangeCall(ctx, writeTimeout, r.call, []fleet.StationID{member}, isNeverFinal)
		result := cancelResult{member: member, reply: reply.Reply}
		if reply.Reply == nil || reply.Entry == nil {
			result.err = cmp.Or(err, errNoAnswer)
		} else {
			// A stalled disk must not use up the time that the other members have to answer.
			result.stored = make(chan error, 1)
			go func() { result.stored <- r.centre.saveReply(ctx, r.call.Operation, reply) }()
		}
		select {
		case r.results <- result:
		case <-ctx.Done():
		}
		if result.err == nil || decision.GetErrorCode(result.err) == decision.CodeTooLate {
			return
		}
	}
}

// searchSpec asks the whole fleet, from the initiator outwards, for a decision that no station has reported, and sends its spec to found.
func (c *Centre) searchSpec(ctx context.Context, id decision.ID, found chan<- *decision.Spec) {
	stations, calls := c.GetFleet(), rate.NewLimiter(searchedStationsPerSecond, 1)
	initiator := stations.FindByID(id.Initiator())
	if initiator == nil {
		return
	}
	for _, station := range placement.ListNearestMembers(stations, initiator, len(stations.Stations())) {
		if calls.Wait(ctx) != nil {
			return
		}
		go func() {
			// Most stations are no members, and refuse.
			reply, _ := c.callStation(ctx, pingTimeout, feed.Call{Operation: feed.OperationGet, Decision: id}, station)
			if reply != nil && reply.Entry != nil && reply.Entry.Spec != nil {
				select {
				case found <- reply.Entry.Spec:
				default:
				}
			}
		}()
	}
}

// listFleetMembers returns those of members that stations still allows to be members.
func listFleetMembers(stations *fleet.Fleet, members []fleet.StationID) []fleet.StationID {
	return slices.DeleteFunc(slices.Clone(members), func(member fleet.StationID) bool {
		return stations.FindByID(member) == nil || !stations.FindByID(member).CanBeMember()
	})
}
