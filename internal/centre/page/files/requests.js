// The opening requests whose end the page has not shown yet. All tabs of a browser share them, and they
// survive a reload, a closed tab and a sign-out, because their decisions do.
import { getElement } from "./dom.js";
import { getNow, state } from "./state.js";

const itemPrefix = "gonogo-request-";
const maxSavedRequests = 100;
// Refused requests are not listed, so nobody dismisses them.
const maxRefusedRequests = 20;
const refusedLifetimeMs = 24 * 3600 * 1000;
// minDisplayMs covers an answer that arrives just as the operator reloads.
const minDisplayMs = 2000;
// selectionsByKey holds { id, selectedAtMs } for each request whose decision has been selected since the page was loaded.
const selectionsByKey = new Map();
// A reload waits for the centre, so the old page can still get its answer.
let isUnloading = false;
addEventListener("beforeunload", () => { isUnloading = true; });

// listSavedRequests returns objects of { key, body, form, sentAt, sentBy, isRefused }, oldest first.
export const listSavedRequests = () => Object.entries(localStorage).filter(([name]) => name.startsWith(itemPrefix))
  .map(([, text]) => JSON.parse(text)).sort((a, b) => a.sentAt - b.sentAt);

export function saveRequest(request) {
  if (listSavedRequests().filter(({ key }) => key !== request.key).length >= maxSavedRequests) {
    throw new Error(`Nothing was sent: this browser holds ${maxSavedRequests} earlier requests. Dismiss some, or wait for their decisions to end.`);
  }
  localStorage.setItem(itemPrefix + request.key, JSON.stringify(request));
}

export function deleteRequest(key) {
  localStorage.removeItem(itemPrefix + key);
  state.followed.delete(key);
  selectionsByKey.delete(key);
}

// isOnlyRefused reports whether request was refused, and no decision is known to have its key.
export const isOnlyRefused = ({ key, isRefused }) => Boolean(isRefused) && !state.followed.has(key);

export const isInProgress = (decision) => (decision.confirmation ? decision.confirmation === "pending" : ["pending", "recovering"].includes(decision.outcome));

// hasEnded requires proof for a NO-GO, since another decision with the same key may switch.
export const hasEnded = (decision) => !isInProgress(decision) && (!needsActionState(decision) || state.actionStates.get(decision.id)?.may_switch === false);

export const needsActionState = (decision) => ["no_go", "unknown"].includes(decision.outcome) && !decision.test;

// isShown reports whether the decision of key has been the selected one since the page was loaded.
export const isShown = (key) => state.followed.has(key) && selectionsByKey.get(key)?.id === state.followed.get(key).id;

// deleteEndedRequests keeps a request until the operator has seen its decision. An open dialog may be showing any of them.
export function deleteEndedRequests() {
  if (getElement("confirmation").open) return;
  for (const [index, { key, sentAt }] of listSavedRequests().filter(isOnlyRefused).reverse().entries()) {
    if (index >= maxRefusedRequests || getNow() - sentAt > refusedLifetimeMs) deleteRequest(key);
  }
  const isVisible = !document.hidden && !isUnloading;
  for (const [key, decision] of state.followed) {
    if (isVisible && decision.id === state.selectedDecision?.id && !isShown(key)) selectionsByKey.set(key, { id: decision.id, selectedAtMs: performance.now() });
    const isSeen = isVisible && isShown(key) && performance.now() - selectionsByKey.get(key).selectedAtMs >= minDisplayMs;
    if (!localStorage.getItem(itemPrefix + key) || (isSeen && hasEnded(decision))) deleteRequest(key);
  }
}
