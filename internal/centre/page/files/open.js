import { sendRequest } from "./api.js";
import { showDecision } from "./detail.js";
import { askConfirmation, describe, describeButton, getElement, handleSubmit, render, showMessage } from "./dom.js";
import { formatNames, formatRisk } from "./format.js";
import { canOperate, renderers, renderPage, state } from "./state.js";
import { describeFacts, findStation } from "./station.js";

// keysByRequest holds the idempotency key of each request that may have opened a decision unnoticed.
const keysByRequest = new Map();
let isPlanning = false;

function addMembers() {
  const text = getElement("member").value;
  const names = findStation(text) ? [text] : text.split(/[,;\n]/).filter((name) => name.trim());
  const unknown = names.filter((name) => !findStation(name) || findStation(name).relay_only);
  if (unknown.length) return showMessage(`No station that can be a member is named ${formatNames(unknown.map((name) => `“${name.trim()}”`))}.`, true);
  for (const name of names) state.group.add(findStation(name).name);
  getElement("member").value = "";
  showMessage("");
  renderPage();
}

function renderGroup() {
  getElement("open-section").hidden = !canOperate();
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
    deadline: readNumber("deadline", formatSeconds), vote_time: readNumber("vote-time", formatSeconds),
  };
}

async function openDecision(request) {
  const encoded = JSON.stringify(request);
  const isRepetition = keysByRequest.has(encoded);
  if (!isRepetition) keysByRequest.set(encoded, crypto.getRandomValues(new Uint32Array(4)).join("-"));
  let opened;
  try {
    opened = await sendRequest("v1/decisions", { ...request, idempotency_key: keysByRequest.get(encoded) });
  } catch (error) {
    if (!error.isRefusal) error.message += " The decision may be open. Confirming again is safe: it cannot open a second one.";
    else if (!isRepetition) keysByRequest.delete(encoded);
    throw error;
  }
  keysByRequest.delete(encoded);
  state.followed.set(opened.id, opened);
  getElement("action").value = "";
  showMessage(opened.repeated ? `“${opened.action}” was already open.` : `Opened “${opened.action}”.`);
  return () => showDecision(opened);
}

async function reviewRequest() {
  if (state.group.size < 2) return showMessage("Add at least 2 stations to the group.", true);
  if (isPlanning || getElement("confirmation").open) return;
  const planRequest = readPlanRequest();
  const request = { ...planRequest, action: getElement("action").value, test: getElement("test").checked };
  isPlanning = true;
  showMessage("Asking the group for its plan…");
  try {
    const { chosen } = await sendRequest("v1/plan", planRequest);
    showMessage("");
    askConfirmation({
      title: request.test ? "Open this test?" : "Open this switching action?",
      body: describeFacts([
        ["Action", request.action],
        ["Stations", formatNames(request.members, Infinity)],
        [request.test ? "Ends in" : "Executes in", chosen.deadline],
        chosen.commit_at.endsWith("ms")
          ? ["Cannot be cancelled", "A longer time to execution or a higher risk would allow it"]
          : ["Can be cancelled for", chosen.commit_at.replace(/\.\d+s$/, "s")],
        ["Split risk", `${formatRisk(chosen.split_bound)} (${chosen.rounds} rounds)`],
        ["Chance of GO", `${Math.min(Math.floor(chosen.predicted_go * 1000 + 1e-6) / 10, 99.9)}% if every controller votes YES`],
      ]),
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
  handleSubmit("member-form", addMembers);
  handleSubmit("open-form", reviewRequest);
}
