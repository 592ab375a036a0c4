import { sendRequest } from "./api.js";
import { completeGroup, fetchLackingMember, fetchWarnings } from "./catalogue.js";
import { describeConsent, hasConsent } from "./consent.js";
import { askConfirmation } from "./dialog.js";
import { describe, describeButton, getElement, handleSubmit, render, showMessage } from "./dom.js";
import { describeBadges, describeFacts } from "./elements.js";
import { formatDuration, formatNames, formatRisk, formatTime, formatTimeWithCountdown, parseSeconds } from "./format.js";
import { describeRelatedOrders, newRelatedOrders, requireRelatedConsent } from "./related.js";
import { deleteRequest, hasEnded } from "./requests.js";
import { describeCancellations, fetchCancellations, renderRetry } from "./retry.js";
import { askRepetition, createRequest, findUnanswered, listAlreadyOpened, newRepetition, sendOpening } from "./send.js";
import { canOperate, findOutage, findStation, getNow, hasScope, renderers, renderPage, state } from "./state.js";
import { buildBody, findNearestTime, formatSeconds, getCancelSeconds, planTerms } from "./terms.js";

let isPlanning = false;

// addMembers moves the typed names into the group, and returns whether all of them are known.
function addMembers() {
  const text = getElement("member").value;
  const names = findStation(text) ? [text] : text.split(/[,;\n]/).filter((name) => name.trim());
  const unknown = names.filter((name) => !findStation(name) || findStation(name).relay_only);
  if (unknown.length) {
    showMessage(`No station that can be a member is named ${formatNames(unknown.map((name) => `“${name.trim()}”`))}.`, true);
    return false;
  }
  for (const name of names) state.group.add(findStation(name).name);
  if (names.length) state.groupAction = null;
  getElement("member").value = "";
  showMessage("");
  renderPage();
  return true;
}

function renderGroup() {
  getElement("open-section").hidden = !canOperate();
  getElement("observer-note").hidden = canOperate();
  getElement("observer-note").textContent = hasScope("operate") ? "The fleet file lets this centre only observe, so it cannot open, cancel or resolve decisions."
    : `The token “${state.token.name}” lacks the scope “operate”, so it cannot open, cancel, acknowledge or resolve. Sign in with one that has it.`;
  const isEarliest = getElement("execution").value === "earliest";
  getElement("clock-time-field").hidden = getElement("clock-time").disabled = isEarliest;
  getElement("deadline").disabled = !isEarliest && Boolean(getElement("clock-time").value);
  getElement("deadline-label").textContent = isEarliest ? "At the latest in, s" : "Execute in, s";
  getElement("max-skew-field").hidden = getElement("max-skew").disabled = !isEarliest;
  const removeMember = (name) => {
    state.group.delete(name);
    state.groupAction = null;
    renderPage();
    getElement("member").focus();
  };
  render(getElement("group"), [...state.group].map((name) => describe("li", { key: name },
    describeButton(`${name} ×`, () => removeMember(name), { "aria-label": `Remove ${name} from the group` }))));
}

// readPlanRequest leaves an empty field to the planner.
function readPlanRequest() {
  const readNumber = (id, convert) => (getElement(id).value ? convert(getElement(id).valueAsNumber) : undefined);
  return {
    members: [...state.group].sort(), max_risk: readNumber("risk", (percent) => percent / 100),
    ...(getElement("clock-time").disabled || !getElement("clock-time").value
      ? { deadline: readNumber("deadline", formatSeconds) } : { execute_at: findNearestTime(getElement("clock-time").value) }),
    vote_time: readNumber("vote-time", formatSeconds), cancel_time: readNumber("cancel-time", formatSeconds),
    execution: getElement("execution").value, priority: getElement("priority").value,
    max_skew: getElement("max-skew").disabled ? undefined : readNumber("max-skew", (seconds) => (seconds > 0 ? formatSeconds(seconds) : undefined)),
  };
}

// findObstacle says why a member would hold up the decision as things are now, or returns the empty string.
function findObstacle(name, { body: request, plan, lackingMember }) {
  const station = state.stationsByName.get(name);
  const outage = station ? findOutage(station) : "not in the fleet";
  if (outage) return `${name} is ${outage}`;
  if (plan.unreachable?.includes(name)) return `${name} is unreachable`;
  if (station.draining) return `${name} is shutting down`;
  if (!station.ready) return `${name} is not ready`;
  if (name === lackingMember) return `${name} has no such action`;
  return station.controller || request.test ? "" : `${name} has no controller`;
}

function describeExecution({ body, plan }) {
  if (!body.execute_at) return `as soon as possible, at the latest in ${formatDuration(plan.deadline)}`;
  if (Date.parse(body.execute_at) > getNow()) return `at ${formatTimeWithCountdown(body.execute_at)}`;
  return describe("span", { class: "error" }, `${formatTime(body.execute_at)} has passed. Go back and review again`);
}

function describeCancelFact(terms) {
  const seconds = getCancelSeconds(terms);
  if (seconds < 1) return ["Cannot be cancelled", "Set a time to cancel if you need one"];
  const isClockTime = terms.cancelUntilMs && seconds > parseSeconds(terms.body.cancel_time ?? "0s");
  return isClockTime ? ["Can be cancelled until", formatTimeWithCountdown(new Date(terms.cancelUntilMs).toISOString())] : ["Can be cancelled for", formatDuration(formatSeconds(seconds))];
}

function describePlan(terms) {
  const { body: request, plan } = terms;
  const obstacles = request.members.map((name) => findObstacle(name, terms)).filter(Boolean);
  // The action may not need the device.
  const faults = request.members.map((name) => state.stationsByName.get(name)).filter((station) => station?.device_fault).map(({ name, device_fault }) => `${name} cannot read ${device_fault}`);
  const [verb, isEarliest] = [request.test ? "Ends" : "Executes", request.execution === "earliest"];
  return describeFacts([
    ["Action", request.action],
    ["Retry of", request.retry_of],
    ["Stations", formatNames(request.members, Infinity)],
    [verb, describeExecution(terms)],
    ["Skew", request.max_skew && `members may switch up to ${formatDuration(request.max_skew)} apart, if every controller allows that`],
    ["Expected wait", isEarliest && formatDuration(plan.expected_wait)],
    describeCancelFact(terms),
    ["Priority", request.priority === "urgent" && "urgent"],
    ["Split risk", `${formatRisk(plan.split_bound)} (${plan.rounds} rounds)`],
    ["Exposure", !request.test && `about ${formatDuration(plan.expected_exposure)}, in which the others switch even if a station fails`],
    ["Warnings", terms.warnings.length + faults.length > 0 && [...terms.warnings, ...faults].map((text) => describe("span", { class: "error line" }, text))],
    ["Chance of GO", obstacles.length
      ? describe("span", { class: "error" }, `NO-GO unless this changes in time: ${formatNames(obstacles, Infinity)}`)
      : `${Math.min(Math.floor(plan.predicted_go * 1000 + 1e-6) / 10, 99.9)}% if every controller votes YES`],
  ]);
}

const describeAlreadyOpened = (keys) => describeConsent("open-again", keys, "An earlier request has already opened this action:",
  keys.map((key) => state.followed.get(key)).map((decision) =>
    describe("p", null, describeBadges(decision), `${formatTime(decision.created_at)} · ${formatNames(decision.members ?? [])}`)),
  "Open a second decision, which can switch it again");

const listIds = (cancellations) => cancellations.map(({ id }) => id);

const describeOverride = (cancellations) => describeConsent("override", listIds(cancellations), "This action has been cancelled:",
  describe("p", null, describeCancellations(cancellations)), "Override this, and let the action switch");

function askOpening(form, terms, cancellations, related, fetchRelated) {
  // unanswered and earlierKeys last for this dialog, even if another tab shows their decisions and deletes the requests.
  let unanswered, sentKey;
  const [earlierKeys, retriedActionId] = [new Set(), state.retriedDecision?.action_id];
  function listEarlierKeys() {
    for (const key of listAlreadyOpened(form)) earlierKeys.add(key);
    // At most one attempt of the retried action switches.
    return [...earlierKeys].filter((key) => key !== sentKey && state.followed.has(key) && !(retriedActionId && state.followed.get(key).action_id === retriedActionId));
  }
  // The tick for an earlier request covers its decision.
  const listRelated = () => related.filter(({ id }) => ![...listEarlierKeys(), sentKey].some((key) => state.followed.get(key)?.id === id));
  async function openDecision() {
    if (unanswered) return unanswered.send();
    if (findUnanswered(form)) throw new Error("An earlier request for this action may have opened a decision. Repeat that request unchanged to find out, or dismiss it.");
    related = await fetchRelated();
    const earlier = listEarlierKeys();
    requireRelatedConsent(listRelated());
    if (!hasConsent("open-again", earlier)) throw new Error("Nothing was sent: see the earlier request above.");
    if (!hasConsent("override", listIds(cancellations))) throw new Error("Nothing was sent: see the cancellation above.");
    const request = createRequest({ ...buildBody(terms), after_cancellations: cancellations.length ? listIds(cancellations) : undefined }, form, sentKey);
    sentKey = request.key;
    const ended = earlier.filter((key) => hasEnded(state.followed.get(key)));
    const afterClose = await sendOpening(request, false).catch((error) => {
      if (error.isRefusal === false) unanswered = newRepetition(request);
      if (error.cancellations?.length) {
        cancellations = [...cancellations, ...error.cancellations.filter(({ id }) => !listIds(cancellations).includes(id))];
        sentKey = undefined;
      }
      throw error;
    });
    for (const key of ended) deleteRequest(key);
    return afterClose;
  }
  askConfirmation({
    title: form.test ? "Open this test?" : `${form.retry_of ? "Retry" : "Open"} this switching action?`,
    describeBody: () => [describePlan(terms), unanswered ? unanswered.describeWarnings()
      : [describeAlreadyOpened(listEarlierKeys()), !findUnanswered(form) && describeRelatedOrders(listRelated()), describeOverride(cancellations)]],
    confirmLabel: form.test ? "Open the test" : "Open the decision",
    action: openDecision,
  });
}

async function reviewRequest() {
  const action = getElement("action").value.trim();
  if (!addMembers()) return;
  if (!action) return showMessage("Enter the action.", true);
  await completeGroup();
  if (action !== getElement("action").value.trim()) return;
  if (state.group.size < 2) return showMessage("Add at least 2 stations to the group.", true);
  if (isPlanning || getElement("confirmation").open) return;
  const form = { ...readPlanRequest(), action, test: getElement("test").checked, retry_of: state.retriedDecision?.id };
  const unanswered = findUnanswered(form);
  if (unanswered && JSON.stringify(unanswered.form) === JSON.stringify(form)) return askRepetition(unanswered);
  isPlanning = true;
  showMessage("Asking the group for its plan…");
  try {
    const fetchRelated = newRelatedOrders(form, state.retriedDecision);
    const [terms, cancellations, related, warnings, lackingMember] = await Promise.all([
      planTerms(form), form.retry_of ? fetchCancellations(form.retry_of) : [], fetchRelated(), fetchWarnings(form), fetchLackingMember(form),
    ]);
    showMessage("");
    askOpening(form, { ...terms, warnings, lackingMember }, cancellations, related, fetchRelated);
  } catch (error) {
    showMessage(error.message, true);
  } finally {
    isPlanning = false;
  }
}

export function installOpening() {
  renderers.push(renderGroup, renderRetry);
  getElement("execution").onchange = getElement("clock-time").oninput = renderGroup;
  handleSubmit("member-form", addMembers);
  handleSubmit("open-form", reviewRequest);
}
