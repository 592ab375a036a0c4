import { askConfirmation } from "./dialog.js";
import { describe, describeButton, getElement, render, showMessage } from "./dom.js";
import { describeAdvice, describeAlarmBadge, describeAlarmTimes, describeBadges, describeFacts, describeNoteField } from "./elements.js";
import { formatCause, formatDuration, formatNames, formatRisk, formatTime, formatTimeWithCountdown, formatWords, getPosition, listBlockers, listEntered, listMissingVotes, listResolutions } from "./format.js";
import { isSilent } from "./incidents.js";
import { needsActionState } from "./requests.js";
import { describeResolveButton } from "./resolve.js";
import { describeCancellations, prepareRetry } from "./retry.js";
import { changeDecision, fetchDecision, showDecision, showStation } from "./selection.js";
import { canOperate, getDataTime, getNow, hooks, isStale, renderers, renderPage, state } from "./state.js";

function closeDetail() {
  const entry = document.querySelector(`[data-decision="${state.selectedDecision.id}"] button`);
  state.selectedDecision = null;
  renderPage();
  (entry ?? getElement("list-heading")).focus({ preventScroll: true });
}

// formatCancelLimit returns the empty string if it is too late to cancel.
function formatCancelLimit(decision) {
  if (decision.outcome !== "pending") return "";
  if (Date.parse(decision.commit_at) > getNow()) return formatTimeWithCountdown(decision.commit_at);
  if (isStale(decision.requestedAtMs)) return "";
  return decision.missing_votes || decision.unreachable ? "the last member’s answer" : "";
}

function describeCancelLimit(decision) {
  if (decision.group === "all_no_go") return "This attempt has ended. Cancelling still stops its repeats and automatic retries";
  return formatCancelLimit(decision) || describe("span", { class: "error" }, `The time to cancel ${decision.outcome === "pending" ? "may be" : "is"} over`);
}

function cancelDecision(decision) {
  askConfirmation({
    title: "Cancel this decision?",
    describeBody: () => [
      describeFacts([
        ["Action", decision.action],
        ["Stations", formatNames(decision.members, Infinity)],
        ["Cancel by", describeCancelLimit(state.selectedDecision)],
      ]),
      describeNoteField("Reason, which every member sees", false),
    ],
    confirmLabel: "Cancel the decision",
    async action() {
      await changeDecision(decision.id, "cancel", { note: getElement("note").value.trim() || undefined }).catch((error) => {
        error.message += error.confirmedBy
          ? ` Only ${formatNames(error.confirmedBy, Infinity)} confirmed; until the others do, a retry that leaves out all of these can switch.`
          : " The action may still switch, or have switched.";
        throw error;
      });
      showMessage(`“${decision.action}” will not execute.`);
      return () => getElement("detail").focus();
    },
  });
}

function formatVote(decision, member) {
  if (member.vote) return member.vote;
  if (listMissingVotes(decision).includes(member.station)) return "not received yet";
  return member.outcome === "no_go" ? "did not vote" : "not reported";
}

// isProvenNotSwitched also reads the decision, which is newer than the state of its action.
const isProvenNotSwitched = (decision) =>
  state.actionStates.get(decision.id)?.may_switch === false && !decision.conflicting_result_by && !listEntered(decision, "switched").length;

// describeActionState covers all attempts, where a NO-GO covers one.
function describeActionState(decision) {
  const actionState = state.actionStates.get(decision.id);
  if (!actionState) return "Asking whether another attempt may switch…";
  if (isProvenNotSwitched(decision)) return `Nothing has switched by this order or its retries, as of ${formatTime(getDataTime(actionState))}`;
  if (actionState.may_switch === undefined) return describe("span", { class: "error" }, "No answer: another attempt may switch or have switched");
  const { attempt = decision.id } = actionState;
  if (attempt === decision.id && decision.reason === "refused") return describe("span", { class: "error" }, "This attempt was refused, but a repeat of this request can still switch");
  const showAttempt = () => fetchDecision(attempt).then(showDecision, (error) => showMessage(error.message, true));
  return describe("span", { class: "error" }, attempt === decision.id ? "This attempt may have switched"
    : [describeButton("Another attempt", showAttempt, { id: "other-attempt", class: "link" }), " may switch or have switched"]);
}

function describeMember(decision, member) {
  const isPastDeadline = Date.parse(decision.execute_at) <= getDataTime(decision);
  const isOverdue = decision.unreported?.includes(member.station);
  const position = getPosition(decision, member);
  const isConflicting = decision.conflicting_result_by?.includes(member.station);
  const entered = ["switched", "failed"].filter((result) => listEntered(decision, result).includes(member.station));
  const isContradicted = isConflicting || (position && entered.some((result) => (result === "switched") !== (position === "switched")));
  const lacksProof = position === "not switched" && needsActionState(decision) && !isProvenNotSwitched(decision);
  const timingText = decision.time_unverified_by?.includes(member.station) ? "time unverified" : position === "switched" && decision.missed_by?.includes(member.station) && "outside the window";
  const vote = formatVote(decision, member);
  const ownOutcome = { go: "GO", no_go: "NO-GO", abstained: "abstained", unsaved: "unsaved", unknown: "unknown" }[member.outcome];
  const outcome = ownOutcome ?? { all_go: "GO", all_no_go: "NO-GO" }[decision.group] ?? (isPastDeadline ? "no report" : "pending");
  const describeCell = (text, isBad, ...hints) => describe("td", { class: isBad ? "error" : undefined }, text, hints.map((hint) => hint && describe("span", { class: "hint line" }, hint)));
  return describe("tr", { key: member.station, "data-member": member.station },
    describe("td", null, describeButton(member.station, () => showStation(member.station), { class: "link" }), isSilent(state.stationsByName.get(member.station)) && describe("span", { class: "error line" }, "silent")),
    describe("td", null, hooks.describeMemberActions(decision, member) ?? [vote, member.voted_at && describe("span", { class: "hint line" }, formatTime(member.voted_at))]),
    describeCell(outcome, listBlockers(decision).includes(member.station)),
    describeCell(isConflicting ? "conflicting" : lacksProof ? "not by this attempt" : position || (isOverdue ? "no report" : "–"),
      isContradicted || timingText || (position ? ["failed", "missed"].includes(position) : isOverdue),
      isConflicting && position && `saved: ${position}`, member.result_at && formatTime(member.result_at), timingText,
      ...entered.map((result) => `manual: ${result === "switched" ? "switched" : "not switched"}`)));
}

function describeExecutionTime(decision) {
  if (!decision.execute_at || decision.outcome === "no_go") return ["Deadline", decision.execute_at && formatTime(decision.execute_at)];
  const isBound = decision.execution_mode === "earliest" && decision.outcome !== "go";
  return [decision.test ? "End" : "Execution", (isBound ? "as soon as possible, at the latest " : "") + formatTimeWithCountdown(decision.execute_at)];
}

function describeAlarms() {
  return state.selectedAlarms.length > 0 && describe("div", { key: "alarms", id: "decision-alarms" },
    describe("h3", null, "Alarms"),
    describe("ul", { class: "entries" }, state.selectedAlarms.map((alarm) => describe("li", { key: alarm.number }, describe("span", { class: "entry" },
      describeAlarmBadge(alarm.type), formatNames(alarm.stations), describeAlarmTimes(alarm), !alarm.ended_at && describeAdvice(alarm.type))))));
}

function renderDetail() {
  const decision = state.selectedDecision;
  if (!decision) return render(getElement("detail"));
  const isOpen = decision.outcome === "pending";
  const { resolution } = decision;
  const cancellations = state.actionStates.get(decision.id)?.cancellations;
  render(getElement("detail"), describe("article", { key: decision.id },
    describe("h2", null, describeBadges(decision), decision.action ?? "Decision"),
    isStale(decision.requestedAtMs) && describe("p", { id: "detail-age", class: "error" }, `Not current: this is from ${formatTime(getDataTime(decision))}.`),
    describe("p", { id: "cause" }, formatCause(decision)),
    describeFacts([
      ["All attempts", needsActionState(decision) && describeActionState(decision)],
      ["Cancelled by", cancellations && describeCancellations(cancellations)],
      ["Opened", `${formatTime(decision.created_at)}${decision.opened_by ? ` by ${decision.opened_by}` : ""}, at ${decision.initiator}`],
      ["No contact with", decision.unreachable && describe("span", { class: "error" }, formatNames(decision.unreachable, Infinity))],
      ["Vote by", isOpen && formatTimeWithCountdown(decision.vote_by)],
      ["Cancel by", formatCancelLimit(decision)],
      describeExecutionTime(decision),
      ["Skew", decision.max_skew && decision.outcome !== "no_go" && `a member may switch up to ${formatDuration(decision.max_skew)} earlier`],
      ["Split risk", decision.rounds && `${formatRisk(decision.split_bound)} (${decision.rounds} rounds)`],
      ["Retry of", decision.retry_of && `${decision.retry_of}; all attempts ${formatRisk(decision.total_split_bound)}`],
      ["Group", decision.group && formatWords(decision.group).replace("no go", "NO-GO").replace("go", "GO")],
      ["Acknowledged by", decision.acknowledged_by],
      ["Resolved", resolution && listResolutions(decision).map(({ resolved_at, resolved_by, note }) =>
        describe("span", { class: "line" }, `${formatTime(resolved_at)} by ${resolved_by}: “${note}”`))],
      ["Not yet told", resolution?.undelivered && formatNames(resolution.undelivered)],
      ["ID", decision.id],
    ]),
    describe("p", { class: "row" },
      formatCancelLimit(decision) && canOperate() && describeButton("Cancel decision…", () => cancelDecision(decision), { key: "cancel", id: "cancel" }),
      needsActionState(decision) && isProvenNotSwitched(decision) && canOperate() && describeButton("Retry…", () => prepareRetry(decision), { key: "retry", id: "prepare-retry" }),
      describeResolveButton(decision, state.selectedAlarms),
      hooks.describeDecisionActions(decision),
      describeButton("Close", closeDetail, { key: "close", id: "close-detail" })),
    decision.member_states && describe("table", null,
      describe("thead", null, describe("tr", null, ["Station", "Vote", "Outcome", "Equipment"].map((text) => describe("th", null, text)))),
      describe("tbody", null, decision.member_states.map((member) => describeMember(decision, member)))),
    describeAlarms()));
}

export const installDetail = () => renderers.push(renderDetail);
