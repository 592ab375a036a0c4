import { sendRequest } from "./api.js";
import { askConfirmation } from "./dialog.js";
import { describe, describeButton, getElement, render, showMessage } from "./dom.js";
import { describeAdvice, describeAlarmBadge, describeFacts } from "./elements.js";
import { formatCount, formatFailureCauses, formatNames, formatTime, getAlarmText, listUnknownMembers } from "./format.js";
import { groupByTower, isExplainedByTowers, isPartlySwitched, rankAlarms } from "./incidents.js";
import { zoomToStations } from "./map.js";
import { describeResolveButton } from "./resolve.js";
import { changeDecision, fetchAlarmsOf, showDecision, showStation } from "./selection.js";
import { hasScope, renderers, renderPage, state } from "./state.js";

// The list shows the first few alarms of each type, so that one type cannot hide another.
const [shortListLength, longListLength] = [3, 200];
let isExpanded = false;
const openedTowers = new Set();

// countAlarmsByType counts a silent tower with its stations as one.
function countAlarmsByType() {
  const { counts, alarms } = state.alarms;
  // The list may be shorter than the count, and the fleet is from another request.
  const towerStationCount = Math.max(alarms.filter(({ type, tower }) => type === "silent" && tower).length,
    state.fleet.stations.filter((station) => station.tower_silent && station.alarms?.includes("silent")).length);
  return { ...counts, silent: Math.max((counts.silent ?? 0) - towerStationCount, 0) };
}

// countAlarms is the total of open alarms in the header, the title and the list.
export const countAlarms = () => Object.values(countAlarmsByType()).reduce((sum, count) => sum + count, 0);

export const fetchAlarms = () => sendRequest(`v1/alarms?limit=${longListLength}`, undefined, "counts");

// listUnknown returns the members with no known position that an alarm of type does not name itself.
const listUnknown = (type, decision) => (type === "unconfirmed" ? [] : listUnknownMembers(decision));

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
      describe("p", { class: "hint" }, "This closes the alarm at this centre only, under your token’s name. ", type === "conflicting_resolution"
        ? "No further resolution can end it, so the alarm then leaves this list, and only the alarm history has it."
        : decision.resolution ? "The incident stays listed until the decision is resolved again."
        : "The incident stays listed, and the controllers keep their interlocks, until the decision is resolved."),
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
      describeResolveButton(decision, [alarm]),
      hasScope("operate") && !acknowledged_by && describeButton("Acknowledge", () => acknowledgeAlarm(alarm), { class: "acknowledge" })));
}

// hasUnlistedIncidents reports whether the centre has left out alarms about decisions, of which the page then knows only the number.
function hasUnlistedIncidents() {
  const { alarms, acknowledged = [], unresolved_count } = state.alarms;
  return new Set([...alarms, ...acknowledged].flatMap(({ decision }) => (decision?.execute_at ? [decision.id] : []))).size < unresolved_count;
}

function formatDoubt(towerAlarms, isLowerBound) {
  const count = new Set(towerAlarms.filter((alarm) => alarm.decision).map((alarm) => alarm.decision.id)).size;
  if (count === 0) return isLowerBound && "Decisions that are not listed may be in doubt at these stations";
  return `${isLowerBound ? "At least " : ""}${formatCount(count, "decision")} in doubt at these stations`;
}

// describeTowerAlarm takes the tower's entry of groupByTower.
function describeTowerAlarm({ type, tower, stations, raised_at }, explained, isLowerBound) {
  const isOpened = openedTowers.has(tower);
  const doubtText = formatDoubt(explained, isLowerBound);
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
        doubtText && describe("span", { class: "advice error line" }, doubtText),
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

// formatTotal takes the numbers of rows, and of open alarms about decisions that only a tower lists.
function formatTotal(ranked, rowCount, nestedCount) {
  const [total, counts] = [countAlarms(), countAlarmsByType()];
  if (total === 0) return state.alarms.incomplete ? "" : "None.";
  const types = [...new Set(ranked.map(({ type }) => type))].filter((type) => counts[type] > 0);
  const shownText = rowCount < total ? `Showing ${rowCount.toLocaleString("en")} of ${total.toLocaleString("en")}: ` : "";
  const nestedText = nestedCount > 0 ? ` ${nestedCount.toLocaleString("en")} of these ${nestedCount === 1 ? "is" : "are"} under “Its alarms” of a tower.` : "";
  return `${shownText}${types.map((type) => `${counts[type].toLocaleString("en")} ${getAlarmText(type).label.toLowerCase()}`).join(", ")}.${nestedText}`;
}

function renderAlarms() {
  const { alarms, acknowledged = [], incomplete } = state.alarms;
  const ranked = rankAlarms(alarms);
  const towersByStation = new Map(alarms.filter(({ type }) => type === "tower_silent").flatMap(({ tower, stations }) => stations.map((name) => [name, tower])));
  const byTower = groupByTower(rankAlarms([...alarms, ...acknowledged]), towersByStation);
  const { true: nested = [], false: ownAlarms = [] } = Object.groupBy(ranked, (alarm) => isExplainedByTowers(alarm, towersByStation));
  const [shown, isLowerBound] = [shortenList(ownAlarms), hasUnlistedIncidents()];
  render(getElement("alarms"),
    incomplete && describe("p", { key: "incomplete", id: "alarms-incomplete", class: "error" }, `This list may be incomplete: ${incomplete}.`),
    describe("ul", { class: "entries" }, shown.map((alarm) => (alarm.type === "tower_silent" ? describeTowerAlarm(alarm, byTower.get(alarm.tower), isLowerBound) : describeAlarm(alarm)))),
    describe("p", { id: "alarm-total", class: "hint row" },
      formatTotal(ranked, shown.length, nested.filter((alarm) => alarm.decision).length),
      (isExpanded || shown.length < ownAlarms.length) && describeButton(isExpanded ? "Show fewer" : "Show more", toggleLength)),
    describeAcknowledged());
}

export const installAlarms = () => renderers.push(renderAlarms);
