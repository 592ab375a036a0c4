// The retry of a NO-GO, and the cancellations that it overrides.
import { sendRequest } from "./api.js";
import { describe, describeButton, getElement, render, revealElement } from "./dom.js";
import { formatTime, parseSeconds } from "./format.js";
import { renderPage, state } from "./state.js";

// prepareRetry fills the opening form, in which the operator can change the group and the times.
export function prepareRetry(decision) {
  Object.assign(state, { retriedDecision: decision, group: new Set(decision.members) });
  getElement("action").value = decision.action;
  getElement("test").checked = false;
  getElement("max-skew").value = parseSeconds(decision.max_skew ?? "0s");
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

export const describeCancellations = (cancellations) => cancellations.map(({ id, cancelled_by, cancelled_at, note }) =>
  describe("span", { key: id, class: "line" }, `${cancelled_by || "An unnamed caller"}${cancelled_at ? ` at ${formatTime(cancelled_at)}` : ""}: ${note ? `“${note}”` : "no reason given"}`));
