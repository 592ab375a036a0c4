package report

import (
	"html/template"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/check"
)

var promiseTexts = [...]string{
	"If any member votes NO or never votes, no member executes.",
	"If every member votes YES and nothing of the decision is lost, every member decides GO.",
	"Every decision ends by its deadline and states its bound. Splits stay within that bound, under any loss.",
	"An outcome is reported only once it is on disk, and never changes. Members with GO execute in their window, or the others get an alarm.",
	"A request that the fleet cannot carry is refused at once.",
}

// promiseRow is the verdict on one promise.
type promiseRow struct {
	Number        int
	Text, Verdict string
}

func (r *Report) listPromiseRows() (rows []promiseRow) {
	violationCounts := map[int]int{}
	for rule, count := range r.ViolationsByRule {
		violationCounts[rule.GetPromise()] += count
	}
	for index, text := range promiseTexts {
		row := promiseRow{Number: index + 1, Text: text, Verdict: formatPlural(violationCounts[index+1], "violation")}
		if row.Number == check.RuleBelowMinGo.GetPromise() && violationCounts[row.Number] == 0 && r.Prediction.IsTooHigh() {
			row.Verdict = "not confirmed"
		}
		if row.Number == check.RuleNotGoWithoutLoss.GetPromise() && r.LossFreeDecisions == 0 {
			row.Verdict = "not tested"
		}
		rows = append(rows, row)
	}
	return rows
}

var outcomeTexts = map[decision.Status]string{
	decision.StatusGo:        "The member saved GO.",
	decision.StatusNoGo:      "The member saved NO-GO.",
	decision.StatusAbstained: "The member crashed before it had decided, and never executes.",
	decision.StatusUnsaved:   "The member's disk could not save an outcome.",
	check.StatusNotReached:   "The member never learned of the decision.",
	check.StatusUndetermined: "The history does not show what the member saved.",
}

var reasonTexts = map[decision.Reason]string{
	decision.ReasonThresholdReached: "Enough levels completed in time, which gives GO.",
	decision.ReasonVetoed:           "A member voted NO.",
	decision.ReasonNoLocalVote:      "The member's own controller did not vote in time.",
	decision.ReasonVotesMissing:     "Another member's YES did not arrive.",
	decision.ReasonUnreachable:      "All voted YES, but a member was unreachable when the levels had to start.",
	decision.ReasonBelowThreshold:   "All voted YES, but too few levels completed in time.",
	decision.ReasonRestarted:        "The member restarted before it had decided.",
	decision.ReasonClockOffset:      "The member's clock differed too much from the others'.",
	decision.ReasonUnsupported:      "The request uses a feature that the member's release lacks.",
	decision.ReasonRiskCeiling:      "The bound was above the highest that the member accepts.",
	decision.ReasonDraining:         "The member was shutting down.",
	decision.ReasonOverloaded:       "The member had no capacity. Only earlier releases give this reason.",
	decision.ReasonCancelled:        "A member cancelled before the levels started.",
	decision.ReasonRefused:          "The opening call was refused after the member had seen the proposal.",
	decision.ReasonNoController:     "The member had no responsive controller, so it could not have switched.",
	decision.ReasonCloned:           "Two running processes held one member's key.",
	decision.ReasonKeyRevoked:       "A member was removed or re-keyed while the decision ran.",
	decision.ReasonDuplicate:        "Another attempt at the same action may have switched.",
	decision.ReasonRecovered:        "The member lost its disk, and the others proved its outcome.",
	decision.ReasonDiskLost:         "The member lost its disk, and nobody could prove its outcome.",
}

var explanationFunctions = template.FuncMap{
	"explainOutcome": func(status decision.Status) string { return outcomeTexts[status] },
	"explainReason":  func(reason decision.Reason) string { return reasonTexts[reason] },
}
