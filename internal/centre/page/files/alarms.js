import { sendRequest } from "./api.js";
import { showDecision } from "./detail.js";
import { askConfirmation, describe, describeButton, getElement, render, showMessage } from "./dom.js";
import { alarmTexts, formatNames, formatTime, getAlarmTone } from "./format.js";
import { hasScope, renderers, renderPage, state } from "./state.js";
import { showStation } from "./station.js";

// The list shows the first few alarms of each type, so that one type cannot hide another.
const [shortListLength, longListLength] = [3, 200];
let isExpanded = false;

export const countAlarms = () => Object.values(state.alarms.counts).reduce((sum, count) => sum + count, 0);

export const fetchAlarms = () => sendRequest(`v1/alarms?limit=${longListLength}`);

function acknowledgeAlarm(decision) {
  askConfirmation({
    title: "Close this decision’s alarms?",
    body: describe("p", null, `Do this once the equipment of “${decision.action}” has been checked. The record keeps your token’s name.`),
    confirmLabel: "Acknowledge",
    async action() {
      await sendRequest(`v1/decisions/${decision.id}/acknowledge`, {});
      state.alarms = await fetchAlarms().catch(() => state.alarms);
      renderPage();
      showMessage(`Acknowledged “${decision.action}”.`);
      return () => getElement("alarm-heading").focus();
    },
  });
}

function describeAlarm({ type, stations, decision, station }) {
  const [label, meaning] = alarmTexts[type] ?? [type, ""];
  const silence = type === "silent" && (station.last_contact ? ` since ${formatTime(station.last_contact)}` : " so far");
  const detail = decision ? `${meaning}: “${decision.action}”, due at ${formatTime(decision.execute_at)}` : meaning + (silence || "") + (type === "not_ready" ? `: ${station.not_ready_reason}` : "");
  return describe("li", { key: `${type} ${decision?.id ?? stations[0]}`, "data-alarm": type },
    describeButton([
      describe("span", { class: `badge ${getAlarmTone(type)}` }, label),
      describe("strong", null, formatNames(stations)),
      describe("span", { class: "hint line" }, detail),
    ], () => (decision ? showDecision(decision) : showStation(station.name)), { class: "entry" }),
    decision && hasScope("operate") && describeButton("Acknowledge", () => acknowledgeAlarm(decision), { class: "acknowledge" }));
}

function renderAlarms() {
  const byType = Map.groupBy(state.alarms.alarms, (alarm) => alarm.type);
  const shown = [...byType.values()].flatMap((alarms) => alarms.slice(0, isExpanded ? longListLength : shortListLength));
  const counts = [...byType.keys()].map((type) => `${state.alarms.counts[type].toLocaleString("en")} ${(alarmTexts[type]?.[0] ?? type).toLowerCase()}`);
  const toggleLength = () => {
    isExpanded = !isExpanded;
    renderAlarms();
  };
  render(getElement("alarms"),
    describe("ul", { class: "entries" }, shown.map(describeAlarm)),
    describe("p", { class: "hint row" },
      shown.length ? `${shown.length < countAlarms() ? `Showing ${shown.length} of ` : ""}${counts.join(", ")}.` : "None.",
      (isExpanded || shown.length < countAlarms()) && describeButton(isExpanded ? "Show fewer" : "Show more", toggleLength)));
}

export const installAlarms = () => renderers.push(renderAlarms);
