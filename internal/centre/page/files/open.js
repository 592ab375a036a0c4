import { sendRequest } from "./api.js";
import { askConfirmation } from "./dialog.js";
import { describe, describeButton, getElement, handleSubmit, render, showMessage } from "./dom.js";
import { describeFacts } from "./elements.js";
import { formatDuration, formatNames, formatRisk, parseSeconds } from "./format.js";
import { showDecision } from "./selection.js";
import { canOperate, findOutage, findStation, renderers, renderPage, state } from "./state.js";

// keysByAction holds the idempotency key of each action that may have opened a decision unnoticed. A
// request with another group or time gets the same key, or the action could switch twice.
const keysByAction = new Map();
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
  getElement("member").value = "";
  showMessage("");
  renderPage();
  return true;
}

function renderGroup() {
  getElement("open-section").hidden = !canOperate();
  getElement("deadline-label").textContent = getElement("execution").value === "earliest" ? "At the latest in, s" : "Execute in, s";
  const removeMember = (name) => {
    state.group.delete(name);
    renderPage();
    getElement("member").focus();
  };
  render(getElement("group"), [...state.group].map((name) => describe("li", { key: name },
    describeButton(`${name} ×`, () => removeMember(name), { "aria-label": `Remove ${name} from the group` }))));
}

// readPlanRequest leaves an empty field to the planner.
function readPlanRequest() {
  const readNumber = (id, convert) => (getElement(id).value ? convert(getElement(id).valueAsNumber) : undefined);
  const formatSeconds = (seconds) => `${Math.round(seconds * 1000)}ms`;
  return {
    members: [...state.group].sort(), max_risk: readNumber("risk", (percent) => percent / 100),
    deadline: readNumber("deadline", formatSeconds), vote_time: readNumber("vote-time", formatSeconds), cancel_time: readNumber("cancel-time", formatSeconds),
    execution: getElement("execution").value, priority: getElement("priority").value,
  };
}

async function openDecision(request) {
  const encoded = JSON.stringify([request.action, request.test]);
  const isRepetition = keysByAction.has(encoded);
  if (!isRepetition) keysByAction.set(encoded, crypto.getRandomValues(new Uint32Array(4)).join("-"));
  let opened;
  try {
    opened = await sendRequest("v1/decisions", { ...request, idempotency_key: keysByAction.get(encoded) });
  } catch (error) {
    if (!error.isRefusal) error.message += " The decision may be open. Confirming again is safe: it cannot open a second one.";
    else if (!isRepetition) keysByAction.delete(encoded);
    else if (error.code === "conflict") error.message = "An earlier request for this action may have opened a decision. Repeat that request unchanged to find out.";
    throw error;
  }
  keysByAction.delete(encoded);
  state.followed.set(opened.id, opened);
  state.group.clear();
  getElement("action").value = "";
  getElement("priority").value = "normal";
  showMessage(opened.repeated ? `“${opened.action}” was already open.` : `Opened “${opened.action}”.`);
  return () => showDecision(opened);
}

// findObstacle says why a member would hold up the decision as things are now, or returns the empty string.
function findObstacle(name, request, plan) {
  const station = state.stationsByName.get(name);
  const outage = station ? findOutage(station) : "not in the fleet";
  if (outage) return `${name} is ${outage}`;
  if (plan.unreachable?.includes(name)) return `${name} is unreachable`;
  if (station.draining) return `${name} is shutting down`;
  if (!station.ready) return `${name} is not ready`;
  return station.controller || request.test ? "" : `${name} has no controller`;
}

function describePlan(request, plan) {
  const obstacles = request.members.map((name) => findObstacle(name, request, plan)).filter(Boolean);
  const [verb, isEarliest] = [request.test ? "Ends" : "Executes", request.execution === "earliest"];
  return describeFacts([
    ["Action", request.action],
    ["Stations", formatNames(request.members, Infinity)],
    [verb, `${isEarliest ? "as soon as possible, at the latest " : ""}in ${formatDuration(plan.deadline)}`],
    ["Expected wait", isEarliest && formatDuration(plan.expected_wait)],
    parseSeconds(plan.commit_at) < 1 ? ["Cannot be cancelled", "Set a time to cancel if you need one"] : ["Can be cancelled for", formatDuration(plan.commit_at)],
    ["Priority", request.priority === "urgent" && "urgent"],
    ["Split risk", `${formatRisk(plan.split_bound)} (${plan.rounds} rounds)`],
    ["Exposure", !request.test && `about ${formatDuration(plan.expected_exposure)}, in which the others switch even if a station fails`],
    ["Chance of GO", obstacles.length
      ? describe("span", { class: "error" }, `NO-GO unless this changes in time: ${formatNames(obstacles, Infinity)}`)
      : `${Math.min(Math.floor(plan.predicted_go * 1000 + 1e-6) / 10, 99.9)}% if every controller votes YES`],
  ]);
}

async function reviewRequest() {
  const action = getElement("action").value.trim();
  if (!addMembers()) return;
  if (!action) return showMessage("Enter the action.", true);
  if (state.group.size < 2) return showMessage("Add at least 2 stations to the group.", true);
  if (isPlanning || getElement("confirmation").open) return;
  const planRequest = readPlanRequest();
  const request = { ...planRequest, action, test: getElement("test").checked };
  isPlanning = true;
  showMessage("Asking the group for its plan…");
  try {
    const { chosen } = await sendRequest("v1/plan", planRequest);
    showMessage("");
    askConfirmation({
      title: request.test ? "Open this test?" : "Open this switching action?",
      describeBody: () => describePlan(request, chosen),
      confirmLabel: request.test ? "Open the test" : "Open the decision",
      action: () => openDecision(request),
    });
  } catch (error) {
    showMessage(error.message, true);
  } finally {
    isPlanning = false;
  }
}

export function installOpening() {
  renderers.push(renderGroup);
  getElement("execution").onchange = renderGroup;
  handleSubmit("member-form", addMembers);
  handleSubmit("open-form", reviewRequest);
}
