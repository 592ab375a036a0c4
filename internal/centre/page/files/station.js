import { describeEquipment } from "./catalogue.js";
import { filterByStation } from "./decisions.js";
import { describe, describeButton, getElement, handleSubmit, render, revealElement, showMessage } from "./dom.js";
import { describeAlarmBadge, describeFacts } from "./elements.js";
import { formatTime } from "./format.js";
import { installMap } from "./map.js";
import { selectStation, showStation } from "./selection.js";
import { canOperate, findOutage, findStation, hooks, renderers, renderPage, state } from "./state.js";

function toggleMember(name) {
  if (!state.group.delete(name)) state.group.add(name);
  state.groupAction = null;
  renderPage();
}

function renderStation() {
  const station = state.stationsByName.get(state.selectedStation);
  if (!station) return render(getElement("station"), describe("p", { class: "hint" }, "Tap a station for its details. Zoom in for more names."));
  const outage = findOutage(station);
  render(getElement("station"), describe("article", null,
    describe("h3", null, station.name, (station.alarms ?? []).map(describeAlarmBadge)),
    describeFacts([
      ["Tower", station.tower],
      ["Last contact", station.last_contact ? formatTime(station.last_contact) : "never"],
      ["State", outage || (station.ready ? "ready" : `not ready: ${station.not_ready_reason}`)],
      ["Controller", !outage && (station.relay_only ? "none; it is a wired relay" : station.controller ? "connected" : "not connected")],
      ["Version", station.version],
      ["Fleet file revision", station.fleet_revision],
    ]),
    describe("p", { class: "row" },
      canOperate() && !station.relay_only && describeButton(state.group.has(station.name) ? "Remove from group" : "Add to group", () => toggleMember(station.name), { id: "toggle-member" }),
      !station.relay_only && describeButton("Its decisions", () => filterByStation(station.name), { id: "station-decisions" }),
      hooks.describeStationActions(station)),
    describeEquipment(station.name)));
}

export function installStations() {
  installMap(selectStation);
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
