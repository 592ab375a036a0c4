// The dialog in which an operator closes a decision's incident.
import { askConfirmation } from "./dialog.js";
import { describe, describeButton, getElement, showMessage } from "./dom.js";
import { describeAlarmBadge, describeFacts, describeNoteField } from "./elements.js";
import { formatNames, getPosition, listEntered, listResolutions } from "./format.js";
import { changeDecision, fetchAlarmsOf, fetchDecision, showDecision } from "./selection.js";
import { canOperate } from "./state.js";

// findEntered returns the position that the earlier resolutions agree on for station, or undefined.
function findEntered(decision, station) {
  const results = ["switched", "failed"].filter((result) => listEntered(decision, result).includes(station));
  return results.length === 1 ? results[0] : undefined;
}

// describePositionField has the position in its key, so that a new report clears the operator's choice. A member that an alarm
// names after a resolution has to be entered again. Any other keeps what was entered.
function describePositionField(decision, member, alarms) {
  const isConflicting = decision.conflicting_result_by?.includes(member.station);
  const reported = isConflicting ? "" : getPosition(decision, member);
  const isReopened = Boolean(decision.resolution) && alarms.some(({ stations }) => stations.includes(member.station));
  const entered = !isReopened && findEntered(decision, member.station);
  const keptText = entered ? `${entered === "switched" ? "Switched" : "Not switched"}, as entered before` : reported && !isReopened && "Not switched, as reported";
  const reportText = isConflicting ? "Conflicting reports" : reported ? "Now reported as not switched" : "No report";
  return reported !== "switched" && describe("label", { key: `${member.station} ${reported} ${keptText} ${reportText}` }, `Equipment at ${member.station}`,
    describe("select", { "data-position": member.station, required: !keptText },
      describe("option", { value: "" }, keptText || `${reportText}: choose what was found`),
      entered !== "switched" && describe("option", { value: "switched" }, "Switched"),
      (!keptText || entered === "switched") && describe("option", { value: "failed" }, "Not switched")));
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
    title: `Resolve this incident${decision.resolution ? " again" : ""}?`,
    describeBody: () => [
      describeFacts([
        ["Action", decision.action],
        ["Resolved before", decision.resolution && listResolutions(decision).map(({ resolved_by, note }) => describe("span", { class: "line" }, `${resolved_by}: “${note}”`))],
        ["Alarms", listCurrent().length > 0 && listCurrent().map(({ type, stations }) => describe("span", { class: "line" }, describeAlarmBadge(type), formatNames(stations)))],
        ["Reported as switched", formatNames(listWithPosition(decision, "switched").filter((name) => !decision.conflicting_result_by?.includes(name)), Infinity)],
      ]),
      decision.member_states.map((member) => describePositionField(decision, member, listCurrent())),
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

// needsResolution is false for a conflicting_resolution, which a further resolution cannot end.
const needsResolution = ({ type, ended_at }) => !ended_at && type !== "conflicting_resolution";

// describeResolveButton takes alarms of decision. Any that follows a resolution allows another.
export const describeResolveButton = (decision, alarms) =>
  canOperate() && alarms.some(needsResolution) && describeButton("Resolve…", () => resolveDecision(decision.id), { key: "resolve", class: "resolve" });
