// The selected decision and station, which every part of the page can change.
import { sendRequest } from "./api.js";
import { revealElement } from "./dom.js";
import { zoomToStations } from "./map.js";
import { deleteEndedRequests, listSavedRequests, needsActionState } from "./requests.js";
import { renderPage, state } from "./state.js";

// changeCount discards an answer that an operator's change has overtaken.
let changeCount = 0;

// The centre asks every member for the state of an action, so it is fetched less often than a decision.
const [provenActionIntervalMs, unprovenActionIntervalMs] = [15000, 4000];
const fetchingActionIds = new Set();

async function refreshActionState(decision) {
  const { id } = decision;
  const [last, requestedAtMs] = [state.actionStates.get(id), Date.now()];
  const intervalMs = last?.may_switch === false ? provenActionIntervalMs : unprovenActionIntervalMs;
  if (!needsActionState(decision) || fetchingActionIds.has(id) || (last && Math.abs(requestedAtMs - last.requestedAtMs) < intervalMs)) return;
  fetchingActionIds.add(id);
  const answer = await sendRequest(`v1/decisions/${id}/action`).catch(() => ({}));
  fetchingActionIds.delete(id);
  state.actionStates.set(id, { ...answer, requestedAtMs });
  deleteEndedRequests();
  renderPage();
}

function storeDecision(decision) {
  const chooseNewer = (held) => (held?.id === decision.id ? decision : held);
  state.selectedDecision = chooseNewer(state.selectedDecision);
  for (const [key, held] of state.followed) state.followed.set(key, chooseNewer(held));
  for (const page of [state.pending, state.history]) page.decisions = page.decisions.map(chooseNewer);
  deleteEndedRequests();
  renderPage();
  refreshActionState(decision);
}

// changeDecision posts to one of a decision's operations, such as cancel, and shows the result.
export async function changeDecision(id, operation, body) {
  const changed = await sendRequest(`v1/decisions/${id}/${operation}`, body, "outcome");
  changeCount++;
  storeDecision(changed);
  return changed;
}

export const fetchDecision = (id) => sendRequest(`v1/decisions/${id}`, undefined, "outcome");

export const fetchDecisionByKey = (key) => sendRequest(`v1/decision-by-key?idempotency_key=${key}`, undefined, "outcome");

export const fetchAlarmsOf = async (id) => (await sendRequest(`v1/decisions/${id}/alarms`, undefined, "alarms")).alarms;

// lookUpRequest finds the decision of a request whose answer was lost, or one that may switch despite a NO-GO with the same key.
async function lookUpRequest({ key }) {
  if (state.followed.has(key) && !needsActionState(state.followed.get(key))) return;
  const decision = await fetchDecisionByKey(key);
  if (state.followed.get(key)?.id === decision.id) return;
  state.followed.set(key, decision);
  storeDecision(decision);
}

// refreshDecisions fetches the selected decision, and those of the saved requests.
export function refreshDecisions() {
  const selectedId = state.selectedDecision?.id;
  const requestedCount = changeCount;
  const ids = new Set([state.selectedDecision, ...state.followed.values()].filter(Boolean).map(({ id }) => id));
  for (const id of state.actionStates.keys()) if (!ids.has(id)) state.actionStates.delete(id);
  async function refreshDecision(id) {
    const [decision, alarms] = await Promise.all([fetchDecision(id), id === selectedId && fetchAlarmsOf(id)]);
    if (requestedCount !== changeCount) return;
    if (alarms && id === state.selectedDecision?.id) state.selectedAlarms = alarms;
    storeDecision(decision);
  }
  // After a failure the page shows the age of what it holds.
  return Promise.allSettled([...[...ids].map(refreshDecision), ...listSavedRequests().map(lookUpRequest)]);
}

export function showDecision(decision) {
  Object.assign(state, { selectedDecision: decision, selectedAlarms: [] });
  deleteEndedRequests();
  zoomToStations(decision.members ?? []);
  renderPage();
  revealElement("detail");
  refreshDecisions();
}

export function selectStation(name) {
  state.selectedStation = name;
  renderPage();
  revealElement("station");
}

export function showStation(name) {
  zoomToStations([name]);
  selectStation(name);
}
