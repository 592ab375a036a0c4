package check

import (
	"fmt"
	"strings"
)

// Rule names one test of a history. docs/reference/reports.md lists them.
type Rule string

// Rules.
const (
	RuleUnreadablePart Rule = "unreadable_part"
	RuleMissingPart    Rule = "missing_part"
	RuleDuplicatePart  Rule = "duplicate_part"
	RuleMismatchedPart Rule = "mismatched_part"
	RuleTruncatedPart  Rule = "truncated_part"
	RuleStationCrashed Rule = "station_crashed"

	RuleGoWithoutConsent Rule = "go_without_consent"
	RuleGoAfterCancel    Rule = "go_after_cancel"
	RuleUnrequested      Rule = "unrequested"

	RuleNotGoWithoutLoss Rule = "not_go_without_loss"

	RuleLateResult  Rule = "late_result"
	RuleEarlyResult Rule = "early_result"
	RuleWrongBound  Rule = "wrong_bound"
	RuleSplitRate   Rule = "split_rate"

	RuleOutcomeFlipped  Rule = "outcome_flipped"
	RuleOutcomeLost     Rule = "outcome_lost"
	RuleOutcomeNotSaved Rule = "outcome_not_saved"
	RuleNotAbstained    Rule = "not_abstained"
	RuleFalseGroupClaim Rule = "false_group_claim"
	RuleExecuteEarly    Rule = "execute_early"
	RuleExecuteLate     Rule = "execute_late"
	RuleExecuteInvalid  Rule = "execute_invalid"
	RuleExecuteRepeated Rule = "execute_repeated"
	RuleUncleanDrain    Rule = "unclean_drain"
	RuleCentreDiffers   Rule = "centre_differs"

	RuleExecuteMissing       Rule = "execute_missing"
	RuleExecuteSkew          Rule = "execute_skew"
	RuleSilentExecutionSplit Rule = "silent_execution_split"
	RuleFalseCompletion      Rule = "false_completion"
	RuleFalseAlarm           Rule = "false_alarm"
	RuleActionRepeated       Rule = "action_repeated"

	RuleSlowBusy   Rule = "slow_busy"
	RuleRefusedRan Rule = "refused_ran"
	RuleBelowMinGo Rule = "below_min_go"
)

var promiseByRule = map[Rule]int{
	RuleGoWithoutConsent: 1, RuleGoAfterCancel: 1, RuleUnrequested: 1,
	RuleNotGoWithoutLoss: 2,
	RuleLateResult:       3, RuleEarlyResult: 3, RuleWrongBound: 3, RuleSplitRate: 3,
	RuleOutcomeFlipped: 4, RuleOutcomeLost: 4, RuleOutcomeNotSaved: 4, RuleNotAbstained: 4, RuleFalseGroupClaim: 4,
	RuleExecuteEarly: 4, RuleExecuteLate: 4, RuleExecuteInvalid: 4, RuleExecuteRepeated: 4, RuleUncleanDrain: 4,
	RuleExecuteMissing: 4, RuleExecuteSkew: 4, RuleSilentExecutionSplit: 4, RuleFalseCompletion: 4, RuleCentreDiffers: 4,
	RuleFalseAlarm: 4, RuleActionRepeated: 4,
	RuleSlowBusy: 5, RuleRefusedRan: 5, RuleBelowMinGo: 5,
}

// GetPromise returns the promise that the rule tests, or 0 if it tests the history itself.
func (r Rule) GetPromise() int { return promiseByRule[r] }

// Violation is one broken promise, or a defect that keeps the history from showing that none was.
type Violation struct {
	// Promise is 1 to 5, or 0 for a defect of the history.
	Promise  int    `json:"promise"`
	Rule     Rule   `json:"rule"`
	Request  int    `json:"request,omitempty"`
	Decision string `json:"decision,omitempty"`
	Station  string `json:"station,omitempty"`
	// SubmittedS and GroupSize describe the request, if GroupSize is not 0.
	SubmittedS float64 `json:"submitted_s,omitempty"`
	GroupSize  int     `json:"group_size,omitempty"`
	Message    string  `json:"message"`
}

func (v *Violation) setRequest(r *request) {
	v.Request, v.SubmittedS, v.GroupSize = r.number, r.submittedAt.Seconds(), len(r.open.Members)
}

func newViolation(rule Rule, message string) Violation {
	return Violation{Promise: rule.GetPromise(), Rule: rule, Message: message}
}

func (v Violation) String() string {
	subjects := []string{"history"}
	if v.Promise > 0 {
		subjects[0] = fmt.Sprintf("promise %d", v.Promise)
	}
	if v.Decision != "" {
		subjects = append(subjects, "decision "+v.Decision)
	}
	if v.Request > 0 {
		subjects = append(subjects, fmt.Sprintf("request %d at %.3fs for %d members", v.Request, v.SubmittedS, v.GroupSize))
	}
	if v.Station != "" {
		subjects = append(subjects, "station "+v.Station)
	}
	return fmt.Sprintf("%s: %s (%s)", strings.Join(subjects, ", "), v.Message, v.Rule)
}
