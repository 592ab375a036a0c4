import { sendRequest } from "./api.js";
import { askConfirmation } from "./dialog.js";
import { describe, describeButton, getElement, render, showMessage } from "./dom.js";
import { describeAdvice, describeAlarmBadge, describeFacts } from "./elements.js";
import { formatFailureCauses, formatNames, formatTime, getAlarmText, listEntered } from "./format.js";
import { describeResolveButton } from "./resolve.js";
import { changeDecision, fetchAlarmsOf, showDecision, showStation } from "./selection.js";
import { hasScope, renderers, renderPage, state } from "./state.js";

// The list shows the first few alarms of each type, so that one type cannot hide another.
const [shortListLength, longListLength] = [3, 200];
let isExpanded = false;

export const countAlarms = () => Object.values(state.alarms.counts).reduce((sum, count) => sum + count, 0);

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
      describe("p", { class: "hint" }, "This closes the alarm at this centre only, under your token’s name. The controllers keep their interlocks until the decision is resolved."),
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
  const { type, stations, decision, station } = alarm;
  const since = type === "silent" ? station.last_contact : alarm.raised_at;
  const detail = decision ? formatSubject(decision) : `${alarm.detail ? `: ${alarm.detail}` : ""}${since ? `, since ${formatTime(since)}` : ""}`;
  const unknownNames = decision && formatNames(listUnknown(type, decision), Infinity);
  return describe("li", { key: `${type} ${decision?.id ?? stations[0]} ${alarm.number}`, "data-alarm": type },
    describeButton([
      describeAlarmBadge(type),
      describe("strong", null, formatNames(stations)),
      describe("span", { class: "hint line" }, getAlarmText(type).cause + detail),
      type === "failed" && describe("span", { class: "hint line" }, formatFailureCauses(decision)),
      unknownNames && describe("span", { class: "advice error line" }, `Position unknown at ${unknownNames}`),
      describeAdvice(type),
    ], () => (decision ? showDecision(decision) : showStation(station.name)), { class: "entry" }),
    decision?.execute_at && describe("span", { class: "buttons" },
      describeResolveButton(decision),
      hasScope("operate") && describeButton("Acknowledge", () => acknowledgeAlarm(alarm), { class: "acknowledge" })));
}

function renderAlarms() {
  const byType = Map.groupBy(state.alarms.alarms, (alarm) => alarm.type);
  const shown = [...byType.values()].flatMap((alarms) => alarms.slice(0, isExpanded ? longListLength : shortListLength));
  const counts = [...byType.keys()].map((type) => `${state.alarms.counts[type].toLocaleString("en")} ${getAlarmText(type).label.toLowerCase()}`);
  const toggleLength = () => {
    isExpanded = !isExpanded;
    renderAlarms();
  };
  render(getElement("alarms"),
    describe("ul", { class: "entries" }, shown.map(describeAlarm)),
    describe("p", { class: "hint row" },
      shown.length ? `${shown.length < countAlarms() ? `Showing ${shown.length} of ${countAlarms().toLocaleString("en")}: ` : ""}${counts.join(", ")}.` : "None.",
      (isExpanded || shown.length < countAlarms()) && describeButton(isExpanded ? "Show fewer" : "Show more", toggleLength)));
}

export const installAlarms = () => renderers.push(renderAlarms);
