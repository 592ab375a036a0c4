package display

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// FormatDecision returns one field per line.
func FormatDecision(d client.Decision) string {
	return listFields(d).format() + formatMemberStates(&d)
}

func listFields(d client.Decision) table {
	var fields table
	fields.addField("decision", d.ID)
	fields.addField("outcome", formatOutcome(d.Outcome))
	fields.addField("reason", string(d.Reason))
	fields.addField("held up by", formatNames(d.HeldUpBy))
	fields.addField("note", d.Note)
	fields.addField("cancelled by", d.CancelledBy)
	fields.addField("cancellation", d.CancellationID)
	fields.addField("confirmed by", formatNames(d.ConfirmedBy))
	fields.addField("missing votes", formatNames(d.MissingVotes))
	fields.addField("unreachable", formatNames(d.Unreachable))
	fields.addField("group", string(d.Group))
	fields.addField("execution", string(d.Execution))
	fields.addField("missed by", formatNames(d.MissedBy))
	fields.addField("time unverified", formatNames(d.TimeUnverifiedBy))
	fields.addField("confirmation", annotatePosition(string(d.Confirmation), &d, ""))
	fields.addField("failed at", formatNames(d.FailedBy))
	fields.addField("cause", formatFailureCauses(&d))
	fields.addField("no result from", formatNames(d.Unreported))
	fields.addField("conflicting result", formatNames(d.ConflictingResultBy))
	fields.addField("acknowledged by", d.AcknowledgedBy)
	fields.addResolution(d.Resolution)
	fields.addField("action", d.Action)
	if d.Test {
		fields.addField("test", "yes, never executes")
	}
	fields.addField("initiator", d.Initiator)
	fields.addField("opened by", d.OpenedBy)
	fields.addField("members", formatNames(d.Members))
	fields.addField("own vote", formatWithTime(string(d.Vote), d.VotedAt))
	fields.addField("own result", formatWithTime(string(d.Result), d.ResultAt))
	if d.Rounds > 0 {
		fields.addField("split bound", fmt.Sprintf("%s (%d rounds)", formatBound(d.Rounds), d.Rounds))
		fields.addField("predicted GO", FormatPercent(d.PredictedGo))
	}
	if d.RetryOf != "" {
		fields.addField("retry of", d.RetryOf)
		fields.addField("bound of all attempts", strconv.FormatFloat(d.TotalSplitBound, 'g', 6, 64))
	}
	fields.addField("created at", formatTime(d.CreatedAt))
	fields.addField("vote by", formatTime(d.VoteBy))
	fields.addField("commit at", formatTime(d.CommitAt))
	fields.addField("execution mode", string(d.ExecutionMode))
	if d.MaxSkew > 0 {
		fields.addField("max skew", time.Duration(d.MaxSkew).String())
	}
	fields.addField("execute at", formatExecuteAt(d))
	fields.addField("execute not after", formatTime(d.ExecuteNotAfter))
	return fields
}

func formatExecuteAt(d client.Decision) string {
	isSkewLost := d.MaxSkew > 0 && d.Reason == client.ReasonRecovered
	if d.ExecutionMode == client.ExecutionEarliest && d.Outcome != client.OutcomeGo || isSkewLost {
		return formatTime(d.ExecuteAt) + " or earlier"
	}
	return formatTime(d.ExecuteAt)
}

// FormatOpening returns one line about the answer to an opening request.
func FormatOpening(d client.Decision) string {
	if d.Repeated {
		line := fmt.Sprintf("nothing new: this idempotency key belongs to decision %s, created at %s", d.ID, formatTime(d.CreatedAt))
		// A member that has missed the proposal knows only the ID at first.
		if !d.ExecuteAt.IsZero() {
			line += " with execution at " + formatExecuteAt(d)
		}
		return Escape(line) + "\n"
	}
	cancelTime := "no time"
	if commitAt := d.CommitAt.Sub(d.CreatedAt); commitAt > decision.MinCommitAt {
		cancelTime = commitAt.String()
	}
	line := fmt.Sprintf("opened %s; members have %v to vote and %s to cancel, and the deadline is in %v",
		d.ID, d.VoteBy.Sub(d.CreatedAt), cancelTime, d.ExecuteAt.Sub(d.CreatedAt))
	if d.ExecutionMode == client.ExecutionEarliest {
		line += "; the group may switch earlier"
	}
	if d.RetryOf != "" {
		line += fmt.Sprintf("; the split bounds of all attempts sum to %.6g", d.TotalSplitBound)
	}
	if len(d.Unreachable) > 0 {
		line += "; unreachable: " + formatNames(d.Unreachable)
	}
	return Escape(line) + "\n"
}

// FormatList returns one decision per row.
func FormatList(decisions []client.Decision) string {
	rows := table{{"ID", "CREATED", "OUTCOME", "REASON", "GROUP", "EXECUTION", "CONFIRMATION", "BOUND", "MEMBERS", "ACTION"}}
	for _, d := range decisions {
		rows.addRow(d.ID, formatTime(d.CreatedAt), formatOutcome(d.Outcome), string(d.Reason), string(d.Group),
			string(d.Execution), annotatePosition(string(d.Confirmation), &d, ""), formatBound(d.Rounds), strconv.Itoa(len(d.Members)), formatAction(d))
	}
	return rows.format()
}

// FormatEvent returns one line.
func FormatEvent(event client.Event, receivedAt time.Time) string {
	d := event.Decision
	var detail string
	switch event.Type {
	case client.EventProposed:
		detail = fmt.Sprintf("by %s, vote by %s", d.Initiator, formatTime(d.VoteBy))
	case client.EventExecute, client.EventExecuteExpired:
		detail = "not after " + formatTime(d.ExecuteNotAfter)
	case client.EventMissed, client.EventTimeUnverified:
		detail = "by " + event.Member
	case client.EventCompleted:
		detail = annotatePosition(fmt.Sprintf("all %d members switched", len(d.Members)), &d, "")
	case client.EventFailed:
		detail = "at " + formatNames(d.FailedBy) + formatUnknownPositions(&d)
	case client.EventUnconfirmed:
		detail = "no result from " + formatNames(d.Unreported)
	case client.EventResolved:
		detail = fmt.Sprintf("by %s (%s)", d.Resolution.ResolvedBy, d.Resolution.Note)
	default:
		detail = fmt.Sprintf("%s %s, group %s", formatOutcome(d.Outcome), d.Reason, d.Group)
		if len(d.HeldUpBy) > 0 {
			detail += ", held up by " + formatNames(d.HeldUpBy)
		}
		if d.Note != "" {
			detail += " (" + d.Note + ")"
		}
	}
	return Escape(fmt.Sprintf("%s  %-11s  %s  %s: %s", formatTime(receivedAt), event.Type, d.ID, detail, formatAction(d))) + "\n"
}

func formatAction(d client.Decision) string {
	if d.Test {
		return "[test] " + d.Action
	}
	return d.Action
}

// FormatPlans returns one plan per row, in order of deadline, with the chosen one marked.
func FormatPlans(plans client.PlanTable) string {
	all := slices.Clone(plans.Alternatives)
	isChosen := func(plan client.Plan) bool { return reflect.DeepEqual(plan, plans.Chosen) }
	if plans.Chosen.Rounds > 0 && !slices.ContainsFunc(all, isChosen) {
		all = append(all, plans.Chosen)
	}
	slices.SortStableFunc(all, func(a, b client.Plan) int { return cmp.Compare(a.Deadline, b.Deadline) })
	rows := table{{"DEADLINE", "VOTE BY", "COMMIT AT", "ROUNDS", "BOUND", "PREDICTED GO", "MEAN WAIT", "EXPOSURE", "EXPECTED BYTES", "TOPOLOGY", "CHOSEN"}}
	for _, plan := range all {
		mark := ""
		if isChosen(plan) {
			mark = "yes"
		}
		rows.addRow(formatDuration(plan.Deadline), formatDuration(plan.VoteBy), formatDuration(plan.CommitAt), strconv.Itoa(plan.Rounds), formatBound(plan.Rounds),
			FormatPercent(plan.PredictedGo), formatDuration(plan.ExpectedWait), formatDuration(plan.ExpectedExposure), strconv.Itoa(plan.ExpectedBytes), plan.Topology, mark)
	}
	if len(all) == 0 || len(all[0].Unreachable) == 0 {
		return rows.format()
	}
	return rows.format() + Escape("unreachable, and assumed to return in time: "+formatNames(all[0].Unreachable)) + "\n"
}

// FormatInspection returns the decision, its threshold and one member per row.
func FormatInspection(inspection client.Inspection) string {
	fields := listFields(inspection.Decision)
	if inspection.Threshold == 0 {
		fields.addField("threshold", "not known at this station")
	} else {
		fields.addField("threshold", strconv.Itoa(inspection.Threshold))
	}
	rows := table{{"MEMBER", "VOTE", "LEVEL", "OUTCOME", "GROUP", "EXECUTION", "RESULT"}}
	for _, member := range inspection.Members {
		if member.Answered {
			rows.addRow(member.Station, formatWithTime(string(member.Vote), member.VotedAt), strconv.Itoa(member.Level), formatOutcome(member.Outcome),
				string(member.Group), string(member.Execution), annotatePosition(formatWithTime(string(member.Result), member.ResultAt), &inspection.Decision, member.Station))
		} else {
			rows.addRow(member.Station, "", "", "no answer", "", "", "")
		}
	}
	return fields.format() + "\n" + rows.format()
}

// FormatStatus returns the station's state and one peer per row.
func FormatStatus(status client.Status) string {
	counters := status.Counters
	var fields table
	fields.addField("station", status.Station)
	fields.addField("version", status.Version)
	fields.addField("fleet revision", status.FleetRevision)
	fields.addField("started at", formatTime(status.StartedAt))
	fields.addField("ready", formatBool(status.Ready))
	fields.addField("not ready because", status.NotReadyReason)
	if status.DiskFault != status.NotReadyReason {
		fields.addField("disk fault", status.DiskFault)
	}
	fields.addField("open alarms", formatAlarms(status.OpenAlarms))
	fields.addField("cloned stations", formatNames(status.ClonedStations))
	fields.addField("draining", formatBool(status.Draining))
	fields.addField("relay", formatBool(status.Relay))
	fields.addField("clock offset", formatDuration(status.ClockOffset))
	fields.addField("busy share", FormatPercent(status.BusyShare))
	fields.addField("listeners", fmt.Sprintf("%d controllers, %d observers", status.Controllers, status.Observers))
	fields.addField("decisions", fmt.Sprintf("%d live, %d relayed, %d unresolved", status.LiveDecisions, status.RelayedDecisions, status.UnresolvedDecisions))
	fields.addField("requests", fmt.Sprintf("%d opened, %d busy, %d infeasible", counters.Opened, counters.Busy, counters.Infeasible))
	fields.addField("datagrams", fmt.Sprintf("%d sent, %d received, %d invalid", counters.DatagramsSent, counters.DatagramsReceived, counters.DatagramsInvalid))
	for _, link := range status.Links {
		fields.addField(link.Link+" link", fmt.Sprintf("%s, %s MB sent, %s MB received", link.State, formatMegabytes(link.BytesSent), formatMegabytes(link.BytesReceived)))
	}
	if len(status.Peers) == 0 {
		return fields.format()
	}
	rows := table{{"PEER", "REACHABLE", "ROUND TRIP", "LOSS", "CLOCK OFFSET"}}
	for _, peer := range status.Peers {
		reachable := formatBool(peer.Reachable)
		if peer.Reachable && peer.UsesBackup {
			reachable += ", by backup"
		}
		rows.addRow(peer.Station, reachable, formatDuration(peer.RoundTrip), FormatPercent(peer.Loss), formatDuration(peer.ClockOffset))
	}
	return fields.format() + "\n" + rows.format()
}

func formatAlarms(alarms client.AlarmCounts) string {
	if alarms == (client.AlarmCounts{}) {
		return "none"
	}
	text := fmt.Sprintf("%d failed, %d unconfirmed, %d missed, %d split, %d unsaved, %d uncertain, %d time unverified",
		alarms.Failed, alarms.Unconfirmed, alarms.Missed, alarms.Split, alarms.Unsaved, alarms.Uncertain, alarms.TimeUnverified)
	if alarms.Conflicting > 0 {
		text += fmt.Sprintf(", %d conflicting", alarms.Conflicting)
	}
	return text
}

// FormatError returns err's message, with what the caller can do about a refusal.
func FormatError(err error) string {
	message, advice := err.Error(), ""
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		if refusal.RetryAfter > 0 {
			message += "; retry after " + formatDuration(refusal.RetryAfter)
		}
		if plan := refusal.Nearest; plan != nil {
			message += fmt.Sprintf("; nearest possible: --deadline %s --rounds %d (predicted GO %s)", plan.Deadline, plan.Rounds, FormatPercent(plan.PredictedGo))
		}
		if len(refusal.ConfirmedBy) > 0 {
			message += "; confirmed only by " + formatNames(refusal.ConfirmedBy)
		}
		if refusal.RefusalID != "" && refusal.Code == client.CodeConflict {
			advice = Escape(fmt.Sprintf("  --after-refusal %s overrides it, which may have followed the start of this command", refusal.RefusalID)) + "\n"
		}
		for _, cancellation := range refusal.Cancellations {
			advice += Escape(fmt.Sprintf("  --after-cancellation %s overrides the one by %s: %q", cancellation.ID, cmp.Or(cancellation.CancelledBy, "an unnamed caller"), cancellation.Note)) + "\n"
		}
	}
	return strings.TrimSuffix(Escape(message)+"\n"+advice, "\n")
}
