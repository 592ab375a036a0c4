import { sendRequest } from "./api.js";
import { describe, describeButton, getElement, handleSubmit, render, revealElement } from "./dom.js";
import { describeBadges, describePager } from "./elements.js";
import { formatCause, formatCount, formatTime } from "./format.js";
import { isInProgress } from "./requests.js";
import { showDecision } from "./selection.js";
import { findStation, getDataTime, getNow, isStale, renderers, renderPage, state } from "./state.js";

const pageLength = 15;
// Each list pages by itself. tokens holds the page tokens that led to the page shown.
const lists = {
  // With the oldest first, no newer decision can push a waiting one off the list.
  pending: { title: "In progress, oldest first", query: "outcome=pending", tokens: [] },
  history: { title: "Newest first", query: "order=newest", tokens: [] },
};
let filterQuery = "";
let filterError = "";
let listedAtMs = 0;
// generation discards the answers to requests that were made before the last change of filter or page.
let generation = 0;

export async function refreshLists(isForced) {
  if (getElement("pause").checked && !isForced) return;
  const [requestedGeneration, requestedAtMs] = [generation, getNow()];
  const resultQuery = getElement("filter-result").value;
  const fetchPage = (list, extraQuery) => sendRequest(`v1/decisions?${[`limit=${pageLength}`, list.query, filterQuery, extraQuery,
    list.tokens.length && `page_token=${list.tokens.at(-1)}`].filter(Boolean).join("&")}`, undefined, "decisions");
  let pages = [{ decisions: [] }, { decisions: [] }];
  let errorText = "";
  try {
    pages = await Promise.all([resultQuery ? pages[0] : fetchPage(lists.pending), fetchPage(lists.history, resultQuery)]);
  } catch (error) {
    if (!["invalid", "internal"].includes(error.code)) throw error;
    errorText = error.message;
  }
  if (requestedGeneration === generation) [state.pending, state.history, filterError, listedAtMs] = [...pages, errorText, requestedAtMs];
}

function reloadLists() {
  generation++;
  // The page's own polling reports a centre that does not answer.
  refreshLists(true).then(renderPage, () => {});
}

function applyFilter() {
  const query = new URLSearchParams();
  const member = getElement("filter-station").value.trim();
  if (member) query.set("member", findStation(member)?.name ?? member);
  for (const name of ["since", "until"]) {
    const time = new Date(getElement(`filter-${name}`).value);
    if (!Number.isNaN(time.getTime())) query.set(name, time.toISOString());
  }
  filterQuery = query.toString();
  for (const list of Object.values(lists)) list.tokens = [];
  reloadLists();
}

export function filterByStation(name) {
  getElement("filter-station").value = name;
  applyFilter();
  revealElement("list-heading");
}

function describeEntry(decision) {
  const size = decision.members && formatCount(decision.members.length, "station");
  const age = isStale(decision.requestedAtMs) && `as of ${formatTime(getDataTime(decision))}`;
  return describe("li", { key: decision.id, "data-decision": decision.id }, describeButton([
    describeBadges(decision),
    describe("strong", null, decision.action ?? `Opened at ${decision.initiator}`),
    describe("span", { class: "hint line" }, [formatTime(decision.created_at), size, formatCause(decision), age].filter(Boolean).join(" · ")),
  ], () => showDecision(decision), { class: "entry", "aria-current": String(decision.id === state.selectedDecision?.id) }));
}

const listFollowed = () => [...state.followed.values()].filter(isInProgress);

function describeList(name) {
  const [list, page] = [lists[name], state[name]];
  const isListedAbove = ({ id }) => listFollowed().some((other) => other.id === id) || (name === "history" && state.pending.decisions.some((other) => other.id === id));
  const decisions = page.decisions.filter((decision) => !isListedAbove(decision));
  if (name === "pending" && !decisions.length && !list.tokens.length) return null;
  return describe("div", { key: name, id: `${name}-list` },
    describe("h3", null, list.title),
    describe("ul", { class: "entries" }, decisions.map(describeEntry)),
    describePager(list.tokens, page, !decisions.length, reloadLists));
}

function renderLists() {
  render(getElement("decisions"),
    filterError && describe("p", { key: "error", class: "error", role: "alert" }, filterError),
    getElement("pause").checked && describe("p", { key: "paused", id: "paused", class: "error" }, `Paused: these lists are from ${formatTime(listedAtMs)}.`),
    listFollowed().length > 0 && describe("div", { key: "followed", id: "followed-list" },
      describe("h3", null, "In progress, opened from this browser"), describe("ul", { class: "entries" }, listFollowed().reverse().map(describeEntry))),
    describeList("pending"), describeList("history"));
}

export function installLists() {
  renderers.push(renderLists);
  getElement("filter-form").onchange = ({ target }) => (target.id !== "pause" ? applyFilter() : target.checked ? renderLists() : reloadLists());
  handleSubmit("filter-form", applyFilter);
}
