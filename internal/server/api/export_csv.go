package api

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

const csvTimeLayout = "2006-01-02T15:04:05.000Z07:00"

// csvHeader only grows at its end, because spreadsheets refer to columns by position.
var csvHeader = []string{
	"id", "created_at", "initiator", "members", "action", "test", "vote", "outcome", "reason", "held_up_by", "group",
	"execution", "missed_by", "rounds", "split_bound", "predicted_go", "vote_by", "execute_at", "execute_not_after",
	"commit_at", "retry_of", "total_split_bound", "opened_by", "cancelled_by", "note",
	"voted_at", "result", "result_at", "confirmation", "failed_by", "unreported",
	"members_voted_at", "members_result_at", "acknowledged_by",
	"resolved_by", "resolved_at", "resolution_note", "manual_switched", "manual_failed",
	"action_id", "conflicting_result_by", "time_unverified_by", "max_skew",
}

func formatRow(d *client.Decision) []string {
	resolution := cmp.Or(d.Resolution, &client.Resolution{})
	return []string{
		d.ID, formatTimeCell(d.CreatedAt), escapeFormula(d.Initiator), formatNamesCell(d.Members), escapeFormula(d.Action),
		strconv.FormatBool(d.Test), string(d.Vote), string(d.Outcome), string(d.Reason), formatNamesCell(d.HeldUpBy), string(d.Group),
		string(d.Execution), formatNamesCell(d.MissedBy), strconv.Itoa(d.Rounds), formatFloatCell(d.SplitBound), formatFloatCell(d.PredictedGo),
		formatTimeCell(d.VoteBy), formatTimeCell(d.ExecuteAt), formatTimeCell(d.ExecuteNotAfter),
		formatTimeCell(d.CommitAt), d.RetryOf, formatFloatCell(d.TotalSplitBound), escapeFormula(d.OpenedBy), escapeFormula(d.CancelledBy), escapeFormula(d.Note),
		formatTimeCell(d.VotedAt), string(d.Result), formatTimeCell(d.ResultAt), string(d.Confirmation), formatNamesCell(d.FailedBy), formatNamesCell(d.Unreported),
		formatMemberTimesCell(d.MemberStates, func(state *client.MemberState) time.Time { return state.VotedAt }),
		formatMemberTimesCell(d.MemberStates, func(state *client.MemberState) time.Time { return state.ResultAt }), escapeFormula(d.AcknowledgedBy),
		escapeFormula(resolution.ResolvedBy), formatTimeCell(resolution.ResolvedAt), escapeFormula(resolution.Note),
		formatManualCell(resolution, client.ResultSwitched), formatManualCell(resolution, client.ResultFailed),
		d.ActionID, formatNamesCell(d.ConflictingResultBy), formatNamesCell(d.TimeUnverifiedBy), time.Duration(d.MaxSkew).String(),
	}
}

func formatNamesCell(names []string) string { return escapeFormula(fleet.JoinNames(names, ' ')) }

// formatManualCell returns the members for which any resolution enters result.
func formatManualCell(resolution *client.Resolution, result client.Result) string {
	var names []string
	for _, single := range append([]client.Resolution{*resolution}, resolution.Others...) {
		for _, manual := range single.ManualResults {
			if manual.Result == result && !slices.Contains(names, manual.Station) {
				names = append(names, manual.Station)
			}
		}
	}
	return formatNamesCell(names)
}

// formatMemberTimesCell returns one time for each member, in the order of the members cell, or the word none.
func formatMemberTimesCell(states []client.MemberState, getTime func(*client.MemberState) time.Time) string {
	times := make([]string, len(states))
	for index := range states {
		times[index] = cmp.Or(formatTimeCell(getTime(&states[index])), "none")
	}
	return strings.Join(times, " ")
}

func formatFloatCell(value float64) string { return strconv.FormatFloat(value, 'g', -1, 64) }

func formatTimeCell(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return t.UTC().Format(csvTimeLayout)
}

// escapeFormula puts an apostrophe before each character that a spreadsheet could take for the start of
// a formula: at the start of the cell, and after a separator that another locale splits cells on.
func escapeFormula(text string) string {
	var escaped strings.Builder
	escaped.Grow(len(text))
	atCellStart := true
	for _, r := range text {
		if atCellStart && strings.ContainsRune("=+-@＝＋－＠", r) {
			escaped.WriteByte('\'')
		}
		isSeparator := r == ';' || r == '\t' || r == '\r' || r == '\n'
		atCellStart = isSeparator || atCellStart && (r == '"' || unicode.IsSpace(r) || !unicode.IsPrint(r))
		escaped.WriteRune(r)
	}
	return escaped.String()
}
