import { sendRequest } from "./api.js";
import { askConfirmation } from "./dialog.js";
import { describe, describeButton, getElement, render, showMessage } from "./dom.js";
import { describeAdvice, describeAlarmBadge, describeFacts } from "./elements.js";
import { formatCount, formatFailureCauses, formatNames, formatTime, getAlarmText, listEntered } from "./format.js";
import { findExplainingTower, isPartlySwitched, rankAlarms } from "./incidents.js";
import { zoomToStations } from "./map.js";
import { describeResolveButton } from "./resolve.js";
import { changeDecision, fetchAlarmsOf, showDecision, showStation } from "./selection.js";
import { hasScope, renderers, renderPage, state } from "./state.js";

// The list shows the first few alarms of each type, so that one type cannot hide another.
const [shortListLength, longListLength] = [3, 200];
let isExpanded = false;
const openedTowers = new Set();

const countAllAlarms = () => Object.values(state.alarms.counts).reduce((sum, count) => sum + count, 0);

const countTowerStationAlarms = () => state.fleet.stations.filter((station) => station.tower_silent && station.alarms?.includes("silent")).length;

// countUnlistedTowerAlarms returns the number of silent stations that only their tower's alarm shows.
const countUnlistedTowerAlarms = (listed) => Math.max(countTowerStationAlarms() - listed.filter((alarm) => alarm.type === "silent" && alarm.tower).length, 0);

// countAlarms counts a silent tower with its stations as one.
export const countAlarms = () => Math.max(countAllAlarms() - countTowerStationAlarms(), 0);

export const fetchAlarms = () => sendRequest(`v1/alarms?limit=${longListLength}`, undefined, "counts");

// listUnknown returns the members with no known position that an alarm of type does not name itself.
function listUnknown(type, decision) {
  const entered = [...listEntered(decision, "switched"), ...listEntered(decision, "failed")];
  return type === "unconfirmed" ? [] : (decision.unreported ?? []).filter((name) => !entered.includes(name));
}

// showAcknowledgement says what the centre has stored, since it also accepts the number of a closed alarm.
async function showAcknowledgement({ id, action }, number) {
  const stored = (await fetchAlarmsOf(id)).find((alarm) => alarm.number === number);
  if (stored?.acknowledged_by === state.token.name) showMessage(`Acknowledged “${action}” at ${formatTime(stored.acknowledged_at)}.`);
  else showMessage(`Nothing was recorded: ${stored?.acknowledged_by ? `${stored.acknowledged_by} had already acknowledged the alarm` : "the alarm had already ended"}.`, true);
}

function acknowledgeAlarm({ type, stations, decision, number }) {
  askConfirmation({
    title: "Acknowledge this alarm?",
    describeBody: () => [
      describeFacts([
        ["Action", decision.action],
        ["Alarm", [describeAlarmBadge(type), formatNames(stations, Infinity)]],
        ["Position unknown", formatNames(listUnknown(type, decision), Infinity)],
      ]),
      describe("p", { class: "hint" }, "This closes the alarm at this centre only, under your token’s name. The incident stays listed, and the controllers keep their interlocks, until the decision is resolved."),
    ],
    confirmLabel: "Acknowledge",
    async action() {
      await changeDecision(decision.id, "acknowledge", { alarms: [number] });
      state.alarms = await fetchAlarms().catch(() => state.alarms);
      renderPage();
      await showAcknowledgement(decision, number);
      return () => getElement("alarm-heading").focus();
    },
  });
}

const formatSubject = ({ id, action, execute_at }) =>
  (execute_at ? `: “${action}”, due at ${formatTime(execute_at)}` : `: decision ${id} cannot be read here. Ask the other centre or a member`);

function describeAlarm(alarm) {
  const { type, stations, decision, station, acknowledged_by } = alarm;
  const since = type === "silent" ? station.last_contact : alarm.raised_at;
  const detail = decision ? formatSubject(decision) : `${alarm.detail ? `: ${alarm.detail}` : ""}${since ? `, since ${formatTime(since)}` : ""}`;
  const unknownNames = decision && formatNames(listUnknown(type, decision), Infinity);
  return describe("li", { key: `${type} ${decision?.id ?? stations[0]} ${alarm.number}`, [acknowledged_by ? "data-acknowledged" : "data-alarm"]: type },
    describeButton([
      describeAlarmBadge(type),
      decision && isPartlySwitched(decision) && describe("span", { class: "badge bad" }, "Partly switched"),
      describe("strong", null, formatNames(stations)),
      describe("span", { class: "hint line" }, getAlarmText(type).cause + detail),
      type === "failed" && describe("span", { class: "hint line" }, formatFailureCauses(decision)),
      unknownNames && describe("span", { class: "advice error line" }, `Position unknown at ${unknownNames}`),
      acknowledged_by ? describe("span", { class: "hint line" }, `Acknowledged ${formatTime(alarm.acknowledged_at)} by ${acknowledged_by}`) : describeAdvice(type),
    ], () => (decision ? showDecision(decision) : showStation(station.name)), { class: "entry" }),
    decision?.execute_at && describe("span", { class: "buttons" },
      describeResolveButton(decision),
      hasScope("operate") && !acknowledged_by && describeButton("Acknowledge", () => acknowledgeAlarm(alarm), { class: "acknowledge" })));
}

// describeTowerAlarm takes the listed alarms that the tower explains.
function describeTowerAlarm({ type, tower, stations, raised_at }, explained) {
  const isOpened = openedTowers.has(tower);
  const doubtCount = new Set(explained.filter((alarm) => alarm.decision).map((alarm) => alarm.decision.id)).size;
  const toggleTower = () => {
    if (!openedTowers.delete(tower)) openedTowers.add(tower);
    renderAlarms();
  };
  const showTower = () => {
    zoomToStations(stations);
    getElement("map").scrollIntoView({ block: "nearest" });
  };
  return [
    describe("li", { key: `${type} ${tower}`, "data-alarm": type },
      describeButton([
        describeAlarmBadge(type),
        describe("strong", null, tower),
        describe("span", { class: "hint line" }, `${getAlarmText(type).cause}: ${formatCount(stations.length, "station")}, since ${formatTime(raised_at)}`),
        doubtCount > 0 && describe("span", { class: "advice error line" }, `${formatCount(doubtCount, "decision")} in doubt at these stations`),
        describeAdvice(type),
      ], showTower, { class: "entry" }),
      explained.length > 0 && describeButton(isOpened ? "Hide its alarms" : "Its alarms", toggleTower, { class: "tower-toggle", "aria-expanded": String(isOpened) })),
    isOpened && describe("li", { key: `alarms of ${tower}`, class: "nested" }, describe("ul", { class: "entries" }, explained.map(describeAlarm))),
  ];
}

function toggleLength() {
  isExpanded = !isExpanded;
  renderAlarms();
}

// shortenList keeps the first few alarms of each type, and in a storm every silent tower and every incident of the first ranks.
function shortenList(alarms) {
  const counts = {};
  return alarms.filter(({ type, decision }) => (counts[type] = (counts[type] ?? 0) + 1) <= shortListLength
    || isExpanded || type === "tower_silent" || type === "split" || (type === "failed" && isPartlySwitched(decision)));
}

function describeAcknowledged() {
  const { acknowledged = [], more_acknowledged } = state.alarms;
  return acknowledged.length > 0 && describe("div", { key: "acknowledged", id: "acknowledged" },
    describe("h3", null, "Acknowledged, not resolved"),
    describe("ul", { class: "entries" }, rankAlarms(acknowledged).map(describeAlarm)),
    more_acknowledged && describe("p", { class: "hint" }, "Older ones are in the alarm history."));
}

function renderAlarms() {
  const ranked = rankAlarms(state.alarms.alarms);
  const towers = new Set(ranked.filter(({ type }) => type === "tower_silent").map(({ tower }) => tower));
  const byTower = Map.groupBy(ranked, (alarm) => [findExplainingTower(alarm)].find((tower) => towers.has(tower)));
  const ownAlarms = byTower.get(undefined) ?? [];
  const shown = shortenList(ownAlarms);
  const shownCount = shown.length + ranked.length - ownAlarms.length + countUnlistedTowerAlarms(ranked);
  const counts = Object.keys(Object.groupBy(ranked, ({ type }) => type)).map((type) => `${state.alarms.counts[type].toLocaleString("en")} ${getAlarmText(type).label.toLowerCase()}`);
  render(getElement("alarms"),
    describe("ul", { class: "entries" }, shown.map((alarm) => (alarm.type === "tower_silent" ? describeTowerAlarm(alarm, byTower.get(alarm.tower) ?? []) : describeAlarm(alarm)))),
    describe("p", { class: "hint row" },
      shown.length ? `${shownCount < countAllAlarms() ? `Showing ${shownCount.toLocaleString("en")} of ${countAllAlarms().toLocaleString("en")}: ` : ""}${counts.join(", ")}.` : "None.",
      (isExpanded || shown.length < ownAlarms.length) && describeButton(isExpanded ? "Show fewer" : "Show more", toggleLength)),
    describeAcknowledged());
}

export const installAlarms = () => renderers.push(renderAlarms);
