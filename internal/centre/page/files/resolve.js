// The dialog in which an operator closes a decision's incident.
import { askConfirmation } from "./dialog.js";
import { describe, describeButton, getElement, showMessage } from "./dom.js";
import { describeAlarmBadge, describeFacts, describeNoteField } from "./elements.js";
import { formatNames, getPosition } from "./format.js";
import { changeDecision, fetchAlarmsOf, fetchDecision, showDecision } from "./selection.js";
import { canOperate } from "./state.js";

// describePositionField has the position in its key, so that a new report clears the operator's choice.
function describePositionField(decision, member) {
  const isConflicting = decision.conflicting_result_by?.includes(member.station);
  const position = isConflicting ? "" : getPosition(decision, member);
  return position !== "switched" && describe("label", { key: `${member.station} ${position} ${Boolean(isConflicting)}` }, `Equipment at ${member.station}`,
    describe("select", { "data-position": member.station, required: !position },
      describe("option", { value: "" }, position ? "Not switched, as reported" : `${isConflicting ? "Conflicting reports" : "No report"}: choose what was found`),
      describe("option", { value: "switched" }, "Switched"),
      !position && describe("option", { value: "failed" }, "Not switched")));
}

const listWithPosition = (decision, ...positions) => decision.member_states.filter((member) => positions.includes(getPosition(decision, member))).map(({ station }) => station);

async function fetchIncident(id) {
  // In this order the decision is no older than the alarms that the request will name.
  const alarms = await fetchAlarmsOf(id);
  return { alarms, decision: await fetchDecision(id) };
}

function askResolution({ decision, alarms }) {
  const listCurrent = () => alarms.filter((alarm) => !alarm.ended_at);
  // The centre refuses a request that does not know of a newer alarm or result. The dialog then shows them.
  async function showNewerReports(error) {
    if (error.code === "conflict" && error.field) {
      ({ decision, alarms } = await fetchIncident(decision.id));
      error.message += " The dialog now shows the new reports. Check them, and confirm again.";
    }
    throw error;
  }
  askConfirmation({
    title: "Resolve this incident?",
    describeBody: () => [
      describeFacts([
        ["Action", decision.action],
        ["Alarms", listCurrent().length > 0 && listCurrent().map(({ type, stations }) => describe("span", { class: "line" }, describeAlarmBadge(type), formatNames(stations)))],
        ["Reported as switched", formatNames(listWithPosition(decision, "switched").filter((name) => !decision.conflicting_result_by?.includes(name)), Infinity)],
      ]),
      decision.member_states.map((member) => describePositionField(decision, member)),
      describeNoteField("What was checked or done, which every member sees", true),
      describe("p", { class: "hint" }, "The controllers then release their interlocks. This is final. The record keeps your token’s name, and marks these positions as manual."),
    ],
    confirmLabel: "Resolve",
    async action() {
      const fields = [...document.querySelectorAll("[data-position]")].filter((field) => field.value);
      const resolved = await changeDecision(decision.id, "resolve", {
        note: getElement("note").value.trim(), alarms: alarms.map((alarm) => alarm.number),
        manual_results: fields.map((field) => ({ station: field.dataset.position, result: field.value })),
        unreported: listWithPosition(decision, "", "missed"),
      }).catch(showNewerReports);
      const { undelivered } = resolved.resolution;
      showMessage(`Resolved “${decision.action}”.${undelivered ? ` ${formatNames(undelivered)} will be told once there is contact.` : ""}`);
      return () => showDecision(resolved);
    },
  });
}

async function resolveDecision(id) {
  try {
    askResolution(await fetchIncident(id));
  } catch (error) {
    showMessage(error.message, true);
  }
}

export const describeResolveButton = (decision) =>
  canOperate() && !decision.resolution && describeButton("Resolve…", () => resolveDecision(decision.id), { key: "resolve", class: "resolve" });
