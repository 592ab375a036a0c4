// Sends opening requests so that a lost answer cannot make an action switch twice, and lists the earlier ones.
import { sendRequest } from "./api.js";
import { askConfirmation } from "./dialog.js";
import { describe, describeButton, getElement, render, showMessage } from "./dom.js";
import { describeBadges, describeFacts } from "./elements.js";
import { formatNames, formatTime, formatTimeWithCountdown, normalizeAction } from "./format.js";
import { describeRelatedOrders, newRelatedOrders, requireRelatedConsent } from "./related.js";
import { deleteRequest, hasEnded, isInProgress, isOnlyRefused, isShown, listSavedRequests, saveRequest } from "./requests.js";
import { fetchDecisionByKey, showDecision } from "./selection.js";
import { canOperate, getNow, renderers, renderPage, state } from "./state.js";

const listSameAction = ({ action, test }) => listSavedRequests().filter(({ body }) => normalizeAction(body.action) === normalizeAction(action) && body.test === test);

// createRequest takes over the key of a refused request for the same action, unless key is given. It names the refusal of that key
// which this browser has shown.
export function createRequest(body, form, key) {
  key ??= listSameAction(form).findLast(isOnlyRefused)?.key ?? crypto.getRandomValues(new Uint32Array(4)).join("-");
  const refusalId = listSavedRequests().find((saved) => saved.key === key)?.refusalId;
  return { key, body: { ...body, after_refusal: refusalId }, refusalId, form, sentAt: getNow(), sentBy: state.token.name };
}

// findUnanswered ignores the group, which an operator may have changed because the first request seemed to fail.
export const findUnanswered = (form) => listSameAction(form).find(({ key, isRefused }) => !isRefused && !state.followed.has(key));

// listAlreadyOpened returns the keys of the earlier requests whose decisions have the action of form at some of its members.
export const listAlreadyOpened = (form) => listSameAction(form)
  .filter(({ key, body }) => !form.test && state.followed.has(key) && body.members.some((name) => form.members.includes(name))).map(({ key }) => key);

// isExpired reports whether the refusal also holds for a delayed copy of the request.
const isExpired = ({ body }, error) => Boolean(body.execute_at) && (error.code === "infeasible" || (error.code === "invalid" && error.field === "execute_at"));

// sendOpening returns the dialog's afterClose. Its error has isRefusal only if every response was a refusal.
export async function sendOpening(request, isRepetition) {
  const isKeyReused = listSavedRequests().some(({ key }) => key === request.key);
  saveRequest(request);
  let opened;
  try {
    opened = await sendRequest("v1/decisions", { ...request.body, idempotency_key: request.key }, "outcome");
  } catch (error) {
    if (!error.isRefusal) {
      error.message += " The decision may be open. Confirming again is safe: it cannot open a second one.";
    } else if (isExpired(request, error)) {
      deleteRequest(request.key);
      error.message += " Nothing was opened. Go back and review again for a new time.";
    } else if (error.cancellations.length && !isRepetition) {
      // Only one retry of an attempt can switch, so the request that names these cancellations needs no earlier key.
      deleteRequest(request.key);
    } else if (isRepetition || (isKeyReused && error.code === "conflict" && error.field === "idempotency_key")) {
      error.message += " The earlier request may still have opened the decision.";
      error.isRefusal = false;
    } else {
      // A browser resends a request whose connection has closed, so the refusal may be that of a second copy.
      saveRequest({ ...request, isRefused: true, refusalId: error.refusalId ?? request.refusalId });
    }
    renderPage();
    throw error;
  }
  state.followed.set(request.key, opened);
  if (getElement("action").value.trim() === request.body.action) {
    state.group.clear();
    state.retriedDecision = null;
    getElement("action").value = "";
    getElement("test").checked = false;
    getElement("priority").value = "normal";
  }
  showMessage(opened.repeated ? `Nothing new was opened: “${request.body.action}” was opened at ${formatTime(opened.created_at)}.` : `Opened “${request.body.action}”.`);
  return () => showDecision(opened);
}

const listRequestFacts = ({ body, sentAt, sentBy }) => [
  [body.test ? "Test" : "Action", body.action], ["Retry of", body.retry_of], ["Stations", formatNames(body.members, Infinity)], ["Sent", `${formatTime(sentAt)} by ${sentBy}`],
];

// newRepetition repeats an unanswered request. Unless that is known to have opened a decision, the repeat is an opening, and other orders need a tick first.
export function newRepetition(request) {
  const fetchRelated = newRelatedOrders(request.body, { created_at: new Date(request.sentAt).toISOString() });
  let related = [];
  async function send() {
    const isOpened = await fetchDecisionByKey(request.key).then(({ reason }) => reason !== "refused", () => false);
    related = isOpened ? [] : await fetchRelated();
    requireRelatedConsent(related);
    return sendOpening(request, true);
  }
  return { send, describeWarnings: () => describeRelatedOrders(related) };
}

export function askRepetition(request) {
  const repetition = newRepetition(request);
  askConfirmation({
    title: "Repeat the unanswered request?",
    describeBody: () => [
      describeFacts([...listRequestFacts(request), ["Executes", request.body.execute_at ? formatTimeWithCountdown(request.body.execute_at) : "as soon as possible"]]),
      describe("p", { class: "hint" }, "If it has opened a decision, this shows that one. Otherwise it opens the decision now, as first reviewed."),
      repetition.describeWarnings(),
    ],
    confirmLabel: "Repeat the request",
    action: repetition.send,
  });
}

function dismissRequest({ key }) {
  deleteRequest(key);
  renderPage();
}

function askDismissal(request) {
  askConfirmation({
    title: "Dismiss this request?",
    describeBody: () => [
      describeFacts(listRequestFacts(request)),
      describe("p", { class: "error" }, "This cancels nothing. The action may switch or have switched, and a new request would then switch it again."),
    ],
    confirmLabel: "Dismiss",
    action: () => dismissRequest(request),
  });
}

function describeRequest(request) {
  const { key, body, sentAt, sentBy } = request;
  const decision = state.followed.get(key);
  const lines = [describe("strong", null, body.action), describe("span", { class: "hint line" }, `Sent ${formatTime(sentAt)} by ${sentBy} · ${formatNames(body.members)}`)];
  return describe("li", { key, "data-request": decision ? "opened" : "unanswered" },
    decision
      ? describeButton([describeBadges(decision), lines, describe("span", { class: "advice line" }, "This request has opened a decision.")], () => showDecision(decision), { class: "entry" })
      : describe("span", { class: "entry" }, describe("span", { class: "badge warning" }, "No answer"), body.test && describe("span", { class: "badge test" }, "Test"),
        lines, describe("span", { class: "advice line" }, "It may have opened a decision. Repeating it cannot open a second one.")),
    canOperate() && describe("span", { class: "buttons" },
      !decision && describeButton("Repeat…", () => askRepetition(request), { class: "repeat" }),
      describeButton("Dismiss", () => (decision && hasEnded(decision) ? dismissRequest : askDismissal)(request), { class: "dismiss" })));
}

// needsAttention leaves out a decision that the operator has seen, unless it has ended and another attempt may switch.
function needsAttention(request) {
  if (isOnlyRefused(request)) return false;
  const { key } = request;
  const decision = state.followed.get(key);
  return !isShown(key) || (!isInProgress(decision) && state.actionStates.has(decision.id));
}

function renderRequests() {
  const requests = listSavedRequests().filter(needsAttention);
  getElement("request-section").hidden = !requests.length;
  render(getElement("requests"), requests.map(describeRequest));
}

export const installRequests = () => renderers.push(renderRequests);
