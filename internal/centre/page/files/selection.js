// The selected decision and station, which every part of the page can change.
import { sendRequest } from "./api.js";
import { revealElement } from "./dom.js";
import { zoomToStations } from "./map.js";
import { renderPage, state } from "./state.js";

// changeCount discards an answer that an operator's change has overtaken.
let changeCount = 0;

function storeDecision(decision) {
  if (state.selectedDecision?.id === decision.id) state.selectedDecision = decision;
  const isInProgress = decision.confirmation ? decision.confirmation === "pending" : ["pending", "recovering"].includes(decision.outcome);
  if (!isInProgress) state.followed.delete(decision.id);
  else if (state.followed.has(decision.id)) state.followed.set(decision.id, decision);
  renderPage();
}

// changeDecision posts to one of a decision's operations, such as cancel, and shows the result.
export async function changeDecision(id, operation, body) {
  const changed = await sendRequest(`v1/decisions/${id}/${operation}`, body);
  changeCount++;
  storeDecision(changed);
  return changed;
}

export const fetchAlarmsOf = async (id) => (await sendRequest(`v1/decisions/${id}/alarms`)).alarms;

// refreshDecisions fetches the selected decision, and those that this page follows.
export function refreshDecisions() {
  const selectedId = state.selectedDecision?.id;
  const requestedCount = changeCount;
  // The page's own polling reports a centre that does not answer.
  return Promise.allSettled([...new Set([selectedId, ...state.followed.keys()])].filter(Boolean).map(async (id) => {
    const [decision, alarms] = await Promise.all([sendRequest(`v1/decisions/${id}`), id === selectedId && fetchAlarmsOf(id)]);
    if (requestedCount !== changeCount) return;
    if (alarms && id === state.selectedDecision?.id) state.selectedAlarms = alarms;
    storeDecision(decision);
  }));
}

export function showDecision(decision) {
  Object.assign(state, { selectedDecision: decision, selectedAlarms: [] });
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
