// The alarm history.
import alarmTypes from "./alarm_types.js";
import { sendRequest } from "./api.js";
import { describe, describeButton, getElement, handleSubmit, render } from "./dom.js";
import { describeAlarmBadge, describeAlarmTimes, describePager } from "./elements.js";
import { formatNames, listResolutions } from "./format.js";
import { showDecision, showStation } from "./selection.js";
import { findStation, renderers, state } from "./state.js";

const pageLength = 8;
let tokens = [];
let page = { alarms: [] };

function buildPath() {
  const query = new URLSearchParams(getElement("history-kind").value);
  const name = getElement("history-station").value.trim();
  query.set("limit", pageLength);
  if (name) query.set("member", findStation(name)?.name ?? name);
  if (tokens.length) query.set("page_token", tokens.at(-1));
  return `v1/alarms/history?${query}`;
}

let path = `v1/alarms/history?limit=${pageLength}`;

export async function refreshHistory() {
  const requestedPath = path;
  const fetched = await sendRequest(path, undefined, "alarms").catch((error) => {
    if (!["invalid", "internal"].includes(error.code)) throw error;
    return { alarms: [], errorText: error.message };
  });
  if (requestedPath === path) page = fetched;
}

function reloadHistory() {
  path = buildPath();
  // The page's own polling reports a centre that does not answer.
  refreshHistory().then(renderHistory, () => {});
}

function describeEntry(alarm) {
  const { type, stations, decision, tower } = alarm;
  const resolution = listResolutions(decision ?? {}).map(({ resolved_by, note }) => `, resolved by ${resolved_by}: “${note}”`).join("");
  return describe("li", { key: `${alarm.raised_at} ${type} ${decision?.id ?? tower ?? stations[0]} ${alarm.number}`, "data-past-alarm": type }, describeButton([
    describeAlarmBadge(type),
    describe("strong", null, tower ?? formatNames(stations)),
    describe("span", { class: "hint line" }, decision ? `“${decision.action}”${resolution}` : alarm.detail),
    describeAlarmTimes(alarm),
  ], () => (decision ? showDecision(decision) : showStation(stations[0] ?? state.fleet.stations.find((station) => station.tower === tower)?.name)), { class: "entry" }));
}

function renderHistory() {
  render(getElement("alarm-history"),
    describe("ul", { class: "entries" }, page.alarms.map(describeEntry)),
    page.errorText ? describe("p", { key: "error", class: "error", role: "alert" }, page.errorText) : describePager(tokens, page, !page.alarms.length, reloadHistory));
}

export function installHistory() {
  renderers.push(renderHistory);
  getElement("history-kind").append(...alarmTypes.map(({ code, label }) => new Option(label, `type=${code}`)));
  const applyFilter = () => {
    tokens = [];
    reloadHistory();
  };
  getElement("history-form").onchange = applyFilter;
  handleSubmit("history-form", applyFilter);
}
