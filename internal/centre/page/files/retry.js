// The retry of a NO-GO, and the cancellations that it overrides.
import { sendRequest } from "./api.js";
import { describe, describeButton, getElement, render, revealElement } from "./dom.js";
import { formatTime, parseSeconds } from "./format.js";
import { getNow, renderPage, state } from "./state.js";

// fillTerms gives the form the risk and the times of decision. A fixed time stays while it is ahead, and so does the end of the time
// to cancel, which the plan then makes as late as it can.
function fillTerms(decision) {
  const getSecondsUntil = (time) => (Date.parse(time) - Date.parse(decision.created_at)) / 1000;
  const keepsClockTime = decision.execution_mode === "fixed" && Date.parse(decision.execute_at) > getNow();
  const voteSeconds = keepsClockTime ? (Date.parse(decision.vote_by) - getNow()) / 1000 : getSecondsUntil(decision.vote_by);
  const valuesById = {
    risk: 100 / decision.rounds,
    execution: decision.execution_mode,
    deadline: Math.ceil(getSecondsUntil(decision.execute_at)),
    "clock-time": keepsClockTime ? new Date(decision.execute_at).toTimeString().slice(0, 8) : "",
    "max-skew": parseSeconds(decision.max_skew ?? "0s"),
    // A plan puts vote_by as late as it can, whatever vote_time was requested, and the decision does not hold that. The form's stays if it fits.
    "vote-time": getElement("vote-time").valueAsNumber < voteSeconds ? getElement("vote-time").value : getElement("vote-time").defaultValue,
    "cancel-time": keepsClockTime ? 0 : Math.floor(getSecondsUntil(decision.commit_at)),
  };
  for (const [id, value] of Object.entries(valuesById)) getElement(id).value = value;
}

// prepareRetry fills the opening form, in which the operator can change the group and the terms.
export function prepareRetry(decision) {
  Object.assign(state, { retriedDecision: decision, group: new Set(decision.members), groupAction: null });
  getElement("action").value = decision.action;
  getElement("test").checked = false;
  fillTerms(decision);
  renderPage();
  revealElement("action");
}

function discardRetry() {
  state.retriedDecision = null;
  renderPage();
}

export function renderRetry() {
  const decision = state.retriedDecision;
  getElement("retry").hidden = !decision;
  getElement("action").readOnly = getElement("test").disabled = Boolean(decision);
  render(getElement("retry"), decision && [
    describe("span", null, `This retries “${decision.action}” of ${formatTime(decision.created_at)}.`),
    describeButton("Open a new action instead", discardRetry, { id: "discard-retry" }),
  ]);
}

// fetchCancellations returns those that a retry must name.
export const fetchCancellations = async (id) => (await sendRequest(`v1/decisions/${id}/action`, undefined, "may_switch")).cancellations ?? [];

// A node that has missed a cancellation knows only its ID.
const formatCancellation = ({ cancelled_by, cancelled_at, note }) => (cancelled_by || cancelled_at || note
  ? `${cancelled_by || "An unnamed caller"}${cancelled_at ? ` at ${formatTime(cancelled_at)}` : ""}: ${note ? `“${note}”` : "no reason given"}`
  : "A cancellation whose caller, time and reason are not known here");

export const describeCancellations = (cancellations) => cancellations.map((cancellation) =>
  describe("span", { key: cancellation.id, class: "line" }, formatCancellation(cancellation)));
