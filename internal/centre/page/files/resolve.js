// The dialog in which an operator closes a decision's incident.
import { sendRequest } from "./api.js";
import { askConfirmation } from "./dialog.js";
import { describe, describeButton, getElement, showMessage } from "./dom.js";
import { describeAlarmBadge, describeFacts } from "./elements.js";
import { formatNames, getPosition } from "./format.js";
import { changeDecision, fetchAlarmsOf, showDecision } from "./selection.js";
import { canOperate } from "./state.js";

function describePositionField(decision, member) {
  const position = getPosition(decision, member);
  return position !== "switched" && describe("label", { key: member.station }, `Equipment at ${member.station}`,
    describe("select", { "data-position": member.station, required: !position },
      describe("option", { value: "" }, position ? "Not switched, as reported" : "No report: choose what was found"),
      describe("option", { value: "switched" }, "Switched"),
      !position && describe("option", { value: "failed" }, "Not switched")));
}

function askResolution(decision, alarms) {
  const current = alarms.filter((alarm) => !alarm.ended_at);
  askConfirmation({
    title: "Resolve this incident?",
    describeBody: () => [
      describeFacts([
        ["Action", decision.action],
        ["Alarms", current.length > 0 && current.map(({ type, stations }) => describe("span", { class: "line" }, describeAlarmBadge(type), formatNames(stations)))],
      ]),
      decision.member_states.map((member) => describePositionField(decision, member)),
      describe("label", null, "What was checked or done, which every member sees", describe("input", { id: "note", maxlength: 120, required: true, autocomplete: "off" })),
      describe("p", { class: "hint" }, "The controllers then release their interlocks. This is final. The record keeps your token’s name, and marks these positions as manual."),
    ],
    confirmLabel: "Resolve",
    async action() {
      const fields = [...document.querySelectorAll("[data-position]")].filter((field) => field.value);
      const resolved = await changeDecision(decision.id, "resolve", {
        note: getElement("note").value.trim(), alarms: alarms.map((alarm) => alarm.number),
        manual_results: fields.map((field) => ({ station: field.dataset.position, result: field.value })),
      });
      const { undelivered } = resolved.resolution;
      showMessage(`Resolved “${decision.action}”.${undelivered ? ` ${formatNames(undelivered)} will be told once there is contact.` : ""}`);
      return () => showDecision(resolved);
    },
  });
}

async function resolveDecision(id) {
  try {
    // In this order the decision is no older than the alarms that the request will name.
    const alarms = await fetchAlarmsOf(id);
    askResolution(await sendRequest(`v1/decisions/${id}`), alarms);
  } catch (error) {
    showMessage(error.message, true);
  }
}

export const describeResolveButton = (decision) =>
  canOperate() && !decision.resolution && describeButton("Resolve…", () => resolveDecision(decision.id), { key: "resolve", class: "resolve" });
