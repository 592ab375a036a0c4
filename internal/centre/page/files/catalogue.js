// The actions and devices that the controllers have reported.
import { sendRequest } from "./api.js";
import { describe, describeButton, getElement, render, revealElement } from "./dom.js";
import { formatNames, normalizeAction } from "./format.js";
import { canOperate, renderers, renderPage, state } from "./state.js";

const maxSuggestionCount = 6;
// Every controller accepts a test with this text.
const commissioningAction = "commissioning";
let suggestions = { actions: [] };
let equipment = null;

const isSameGroup = (a, b) => JSON.stringify([...a].sort()) === JSON.stringify([...b].sort());

const fetchAction = (action) => sendRequest(`v1/catalogue?action=${encodeURIComponent(action)}`, undefined, "actions").catch(() => ({ actions: [] }));

const fetchEquipment = (name) => sendRequest(`v1/equipment?station=${encodeURIComponent(name)}`, undefined, "station").catch(() => null);

const fillGroup = (action, members) => Object.assign(state, { group: new Set(members), groupAction: normalizeAction(action) });

// hasOperatorGroup includes names that are still in their field, if no group has been filled in that they extend.
const hasOperatorGroup = () => Boolean(state.retriedDecision || (state.group.size > 0 ? state.groupAction === null : getElement("member").value.trim()));

// completeGroup gives the form the action's group, if the controllers give it exactly one. It keeps a group that was typed, or filled in for this action.
export async function completeGroup() {
  const action = getElement("action").value;
  const isOwnGroup = () => hasOperatorGroup() || (state.group.size > 0 && state.groupAction === normalizeAction(action));
  if (isOwnGroup()) return;
  const { actions: entries, incomplete } = action.trim() ? await fetchAction(action) : { actions: [] };
  if (action !== getElement("action").value || isOwnGroup()) return;
  const groups = entries.filter((entry) => !entry.any_group);
  fillGroup(action, !incomplete && groups.length === 1 && entries.every(({ members }) => members.every((name) => groups[0].members.includes(name))) ? groups[0].members : []);
  renderPage();
}

// fetchWarnings returns what the catalogue has against opening action with members. It never fails, since the controllers decide.
export async function fetchWarnings({ action, members }) {
  const entries = (await fetchAction(action)).actions.filter((entry) => entry.members.some((name) => members.includes(name)));
  return [...new Set(entries.filter((entry) => !entry.any_group).flatMap((entry) =>
    (isSameGroup(entry.members, members) ? entry.warnings ?? [] : [`a controller gives the action the group ${formatNames(entry.members, Infinity)}`])))];
}

// fetchLackingMember returns a member whose controller has reported other actions only, or undefined. One that has reported none may accept any.
export async function fetchLackingMember({ action, members, test }) {
  if (test && normalizeAction(action) === commissioningAction) return undefined;
  const { actions: entries } = await fetchAction(action);
  const name = members.find((member) => !entries.some((entry) => entry.members.includes(member)));
  const reported = name && await fetchEquipment(name);
  return reported?.actions?.length && !reported.actions.some((part) => normalizeAction(part.action) === normalizeAction(action)) ? name : undefined;
}

async function refreshSuggestions() {
  const text = getElement("action").value;
  const query = `v1/catalogue?limit=${maxSuggestionCount}&search=${encodeURIComponent(text)}`;
  const answer = text.trim() ? await sendRequest(query, undefined, "actions").catch(() => null) : null;
  if (text !== getElement("action").value) return;
  suggestions = answer ?? { actions: [] };
  renderPage();
}

function chooseAction(action, members) {
  getElement("action").value = action;
  if (members.length > 0 || !hasOperatorGroup()) fillGroup(action, members);
  renderPage();
  revealElement("action");
  refreshSuggestions();
}

function renderSuggestions() {
  const shown = state.retriedDecision || !getElement("action").value ? { actions: [] } : suggestions;
  render(getElement("suggestions"), shown.actions.map(({ action, members, any_group, warnings }) => describe("li", { key: `${action} ${members}` }, describeButton([
    describe("strong", null, action),
    describe("span", { class: "hint line" }, `${any_group ? "Any group of " : ""}${formatNames(members)}`),
    warnings && describe("span", { class: "advice error line" }, warnings.join("; ")),
  ], () => chooseAction(action, any_group ? [] : members), { class: "entry" }))),
  shown.incomplete && describe("li", { key: "incomplete", class: "advice error" }, shown.incomplete),
  shown.truncated && describe("li", { key: "more", class: "hint" }, "More actions match."));
}

// refreshEquipment fetches that of the selected station.
export async function refreshEquipment() {
  const name = state.selectedStation;
  const answer = name && await fetchEquipment(name);
  if (name === state.selectedStation) equipment = answer;
}

function describeDevice({ name, position, not_ready, fault }, isStale) {
  const problem = fault ? `unreadable: ${fault}` : not_ready;
  return describe("tr", { key: name, "data-device": name },
    describe("td", null, name), describe("td", null, position ? `${isStale ? "was " : ""}${position}` : "unknown"), describe("td", { class: "error" }, problem));
}

function describePart({ action, members, description, last_failure }) {
  return describe("li", { key: action },
    describe("span", { class: "entry" }, describe("strong", null, action), describe("span", { class: "hint line" }, description),
      last_failure && describe("span", { class: "hint line" }, `Last failure: ${last_failure.cause}`)),
    canOperate() && !state.retriedDecision && describeButton("Use", () => chooseAction(action, members ?? []), { "aria-label": `Put “${action}” in the form` }));
}

export function describeEquipment(stationName) {
  return equipment?.station === stationName && describe("div", { key: "equipment", id: "equipment" },
    equipment.devices && describe("table", null,
      describe("thead", null, describe("tr", null, ["Device", "Position", "Problem"].map((text) => describe("th", null, text)))),
      describe("tbody", null, equipment.devices.map((device) => describeDevice(device, equipment.stale)))),
    describe("ul", { class: "entries" }, (equipment.actions ?? []).map(describePart)));
}

export function installCatalogue() {
  renderers.push(renderSuggestions);
  getElement("action").oninput = () => Promise.all([refreshSuggestions(), completeGroup()]);
}
