import { filterByStation } from "./decisions.js";
import { describe, describeButton, getElement, handleSubmit, render, revealElement, showMessage } from "./dom.js";
import { alarmTexts, formatTime, getAlarmTone } from "./format.js";
import { installMap, zoomToStations } from "./map.js";
import { canOperate, hooks, renderers, renderPage, state } from "./state.js";

// findStation accepts another letter case if that is unambiguous.
export function findStation(text) {
  const name = text.trim().normalize();
  const matches = state.fleet.stations.filter((station) => station.name.toLowerCase() === name.toLowerCase());
  return state.stationsByName.get(name) ?? (matches.length === 1 ? matches[0] : undefined);
}

export function showStation(name) {
  state.selectedStation = name;
  zoomToStations([name]);
  renderPage();
  revealElement("station");
}

export const describeFacts = (facts) => describe("dl", null, facts.map(([name, value]) =>
  value && [describe("dt", { key: name }, name), describe("dd", { key: name }, value)]));

function toggleMember(name) {
  if (!state.group.delete(name)) state.group.add(name);
  renderPage();
}

function renderStation() {
  const station = state.stationsByName.get(state.selectedStation);
  if (!station) return render(getElement("station"), describe("p", { class: "hint" }, "Tap a station for its details. Zoom in for more names."));
  const isCurrent = station.last_contact && !station.alarms?.includes("silent");
  render(getElement("station"), describe("article", null,
    describe("h3", null, station.name, (station.alarms ?? []).map((type) => describe("span", { class: `badge ${getAlarmTone(type)}` }, alarmTexts[type]?.[0] ?? type))),
    describeFacts([
      ["Tower", station.tower],
      ["Last contact", station.last_contact ? formatTime(station.last_contact) : "never"],
      ["State", isCurrent && (station.ready ? "ready" : `not ready: ${station.not_ready_reason}`)],
      ["Controller", isCurrent && (station.relay_only ? "none; it is a wired relay" : station.controller ? "connected" : "not connected")],
      ["Version", station.version],
      ["Fleet file revision", station.fleet_revision],
    ]),
    describe("p", { class: "row" },
      canOperate() && !station.relay_only && describeButton(state.group.has(station.name) ? "Remove from group" : "Add to group", () => toggleMember(station.name), { id: "toggle-member" }),
      !station.relay_only && describeButton("Its decisions", () => filterByStation(station.name), { id: "station-decisions" }),
      hooks.describeStationActions(station))));
}

export function installStations() {
  installMap((name) => {
    state.selectedStation = name;
    renderPage();
  });
  let listedRevision;
  renderers.push(renderStation, () => {
    if (listedRevision === state.fleet.fleet_revision) return;
    listedRevision = state.fleet.fleet_revision;
    render(getElement("station-names"), state.fleet.stations.map(({ name }) => describe("option", { value: name })));
  });
  handleSubmit("find-form", () => {
    const station = findStation(getElement("find").value);
    if (station) showStation(station.name);
    else showMessage(`No station is named “${getElement("find").value}”.`, true);
  });
}
