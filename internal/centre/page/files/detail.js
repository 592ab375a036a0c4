import { sendRequest } from "./api.js";
import { describeBadges } from "./decisions.js";
import { askConfirmation, describe, describeButton, getElement, render, revealElement, showMessage } from "./dom.js";
import { formatCause, formatNames, formatRisk, formatTime, formatTimeWithCountdown, formatWords, listBlockers } from "./format.js";
import { zoomToStations } from "./map.js";
import { canOperate, getNow, hooks, renderers, renderPage, state } from "./state.js";
import { describeFacts, showStation } from "./station.js";

// changeCount discards an answer that a cancellation has overtaken.
let changeCount = 0;

function storeDecision(decision) {
  if (state.selectedDecision?.id === decision.id) state.selectedDecision = decision;
  const isInProgress = ["pending", "recovering"].includes(decision.outcome) || decision.confirmation === "pending";
  if (!isInProgress) state.followed.delete(decision.id);
  else if (state.followed.has(decision.id)) state.followed.set(decision.id, decision);
  renderPage();
}

// refreshDecisions fetches the selected decision, and those that this page follows.
export function refreshDecisions() {
  const ids = new Set([state.selectedDecision?.id, ...state.followed.keys()]);
  const requestedCount = changeCount;
  // The page's own polling reports a centre that does not answer.
  return Promise.allSettled([...ids].filter(Boolean).map(async (id) => {
    const decision = await sendRequest(`v1/decisions/${id}`);
    if (requestedCount === changeCount) storeDecision(decision);
  }));
}

export function showDecision(decision) {
  state.selectedDecision = decision;
  zoomToStations(decision.members ?? []);
  renderPage();
  revealElement("detail");
  refreshDecisions();
}

function closeDetail() {
  const entry = document.querySelector(`[data-decision="${state.selectedDecision.id}"] button`);
  state.selectedDecision = null;
  renderPage();
  (entry ?? getElement("list-heading")).focus({ preventScroll: true });
}

function cancelDecision(decision) {
  askConfirmation({
    title: "Cancel this decision?",
    body: [
      describeFacts([["Action", decision.action], ["Stations", formatNames(decision.members, Infinity)]]),
      describe("label", null, "Reason, which every member sees", describe("input", { id: "note", maxlength: 120, autocomplete: "off" })),
    ],
    confirmLabel: "Cancel the decision",
    async action() {
      const cancelled = await sendRequest(`v1/decisions/${decision.id}/cancel`, { note: getElement("note").value || undefined });
      changeCount++;
      storeDecision(cancelled);
      showMessage(`“${decision.action}” will not execute.`);
      return () => getElement("detail").focus();
    },
  });
}

function describeMember(decision, member) {
  const isPastDeadline = Date.parse(decision.execute_at) <= getNow();
  const isOverdue = decision.unreported?.includes(member.station);
  const result = member.result ?? (decision.failed_by?.includes(member.station) ? "failed" : decision.confirmation === "completed" ? "switched" : "");
  // A member reports when it has finished. Until then the others' knowledge stands in.
  const missingVote = decision.missing_votes?.includes(member.station);
  const vote = member.vote ?? (decision.outcome === "go" || (decision.missing_votes && !missingVote) ? "yes" : missingVote ? "missing" : "–");
  const ownOutcome = { go: "GO", no_go: "NO-GO", abstained: "abstained", unsaved: "unsaved", unknown: "unknown" }[member.outcome];
  const outcome = ownOutcome ?? { all_go: "GO", all_no_go: "NO-GO" }[decision.group] ?? (isPastDeadline ? "no report" : "pending");
  const describeCell = (text, time, isBad) => describe("td", { class: isBad ? "error" : undefined }, text, time && describe("span", { class: "hint line" }, formatTime(time)));
  const isSilent = state.stationsByName.get(member.station)?.alarms?.includes("silent");
  return describe("tr", { key: member.station, "data-member": member.station },
    describe("td", null, describeButton(member.station, () => showStation(member.station), { class: "link" }), isSilent && describe("span", { class: "error line" }, "silent")),
    describe("td", null, hooks.describeMemberActions(decision, member) ?? [vote, member.voted_at && describe("span", { class: "hint line" }, formatTime(member.voted_at))]),
    describeCell(outcome, null, listBlockers(decision).includes(member.station)),
    describeCell(result || (member.execution === "missed" ? "missed" : isOverdue ? "no report" : "–"), member.result_at, result === "failed" || isOverdue));
}

function renderDetail() {
  const decision = state.selectedDecision;
  if (!decision) return render(getElement("detail"));
  const isOpen = decision.outcome === "pending";
  const canCancel = isOpen && Date.parse(decision.commit_at) > getNow();
  render(getElement("detail"), describe("article", { key: decision.id },
    describe("h2", null, describeBadges(decision), decision.action ?? "Decision"),
    describe("p", { id: "cause" }, formatCause(decision)),
    describeFacts([
      ["Opened", `${formatTime(decision.created_at)}${decision.opened_by ? ` by ${decision.opened_by}` : ""}, at ${decision.initiator}`],
      ["Vote by", isOpen && formatTimeWithCountdown(decision.vote_by)],
      ["Cancel by", isOpen && formatTimeWithCountdown(decision.commit_at)],
      [decision.outcome === "no_go" || decision.test ? "Deadline" : "Execution", decision.execute_at && (decision.outcome === "no_go" ? formatTime : formatTimeWithCountdown)(decision.execute_at)],
      ["Split risk", decision.rounds && `${formatRisk(decision.split_bound)} (${decision.rounds} rounds)`],
      ["Retry of", decision.retry_of && `${decision.retry_of}; all attempts ${formatRisk(decision.total_split_bound)}`],
      ["Group", decision.group && formatWords(decision.group).replace("no go", "NO-GO").replace("go", "GO")],
      ["Acknowledged by", decision.acknowledged_by],
      ["ID", decision.id],
    ]),
    describe("p", { class: "row" },
      canCancel && canOperate() && describeButton("Cancel decision…", () => cancelDecision(decision), { key: "cancel", id: "cancel" }),
      hooks.describeDecisionActions(decision),
      describeButton("Close", closeDetail, { key: "close", id: "close-detail" })),
    decision.member_states && describe("table", null,
      describe("thead", null, describe("tr", null, ["Station", "Vote", "Outcome", "Equipment"].map((text) => describe("th", null, text)))),
      describe("tbody", null, decision.member_states.map((member) => describeMember(decision, member))))));
}

export const installDetail = () => renderers.push(renderDetail);
