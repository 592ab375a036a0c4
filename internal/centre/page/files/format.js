import alarmTypes from "./alarm_types.js";
import { getDataTime, getNow } from "./state.js";

const timeFormat = new Intl.DateTimeFormat(undefined, { hour: "2-digit", minute: "2-digit", second: "2-digit", hourCycle: "h23" });
const dateFormat = new Intl.DateTimeFormat(undefined, { dateStyle: "medium" });

// formatTime uses this computer's time zone, and omits today's date.
export function formatTime(text) {
  const time = new Date(text);
  return `${dateFormat.format(time) === dateFormat.format(getNow()) ? "" : `${dateFormat.format(time)} `}${timeFormat.format(time)}`;
}

export function formatTimeWithCountdown(text) {
  const seconds = Math.ceil((Date.parse(text) - getNow()) / 1000);
  return formatTime(text) + (seconds > 0 ? ` (in ${seconds} s)` : "");
}

const secondsByUnit = { h: 3600, m: 60, s: 1, ms: 1e-3, µs: 1e-6, ns: 1e-9 };

// parseSeconds reads a duration of the API, such as 1m2.5s.
export const parseSeconds = (text) => [...text.matchAll(/([\d.]+)([^\d.]+)/g)].reduce((sum, [, count, unit]) => sum + count * secondsByUnit[unit], 0);

export const formatDuration = (text) => `${+parseSeconds(text).toFixed(1)} s`;

export const formatCount = (count, noun) => `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;

export const formatWords = (value) => value.replaceAll("_", " ");

export const formatRisk = (bound) => `at most ${+(100 * bound).toPrecision(3)}%`;

export function formatNames(names, limit = 4) {
  return names.slice(0, limit).join(", ") + (names.length > limit ? ` and ${names.length - limit} more` : "");
}

export const listResolutions = ({ resolution }) => (resolution ? [resolution, ...(resolution.others ?? [])] : []);

// listEntered returns the members for which any resolution enters result.
export const listEntered = (decision, result) => [...new Set(listResolutions(decision).flatMap((resolution) => resolution.manual_results ?? [])
  .filter((entered) => entered.result === result).map(({ station }) => station))];

// listUnknownMembers returns those with neither a reported nor an entered position.
export function listUnknownMembers(decision) {
  const entered = [...listEntered(decision, "switched"), ...listEntered(decision, "failed")];
  return (decision.unreported ?? []).filter((name) => !entered.includes(name));
}

// getResult returns the overall result of a decision when it was fetched: a label, and a tone for its colour.
export function getResult(decision) {
  const createResult = (label, tone) => ({ label, tone });
  if (decision.group === "split") return createResult("Split", "bad");
  if (decision.confirmation === "failed") return createResult("Failed", "bad");
  if (decision.conflicting_result_by) return createResult("Conflicting result", "bad");
  if (decision.confirmation === "completed" && listEntered(decision, "failed").length) return createResult("Found not switched", "bad");
  if (decision.outcome === "no_go" && listEntered(decision, "switched").length) return createResult("NO-GO, found switched", "bad");
  if (decision.confirmation === "completed" && decision.missed_by) return createResult("Missed its time", "bad");
  if (decision.time_unverified_by) return createResult("Time unverified", "bad");
  if (decision.confirmation === "completed") return createResult("Switched", "good");
  if (decision.confirmation === "unconfirmed") return createResult("Unconfirmed", "bad");
  if (decision.execution === "missed") return createResult("Missed", "bad");
  if (decision.group === "uncertain") return createResult("Uncertain", "warning");
  if (decision.outcome === "unknown") return createResult("Unknown", "warning");
  if (decision.reason === "duplicate") return createResult("Duplicate", "warning");
  if (decision.outcome === "no_go") return createResult(decision.reason === "cancelled" ? "Cancelled" : "NO-GO", "neutral");
  const isPastDeadline = !(Date.parse(decision.execute_at) > getDataTime(decision));
  if (decision.outcome === "go" && decision.confirmation !== "pending") return createResult("GO", "good");
  if (decision.outcome === "go") return createResult(isPastDeadline ? "GO, awaiting results" : "GO, scheduled", "active");
  if (decision.outcome === "expired") return createResult("Expired", "neutral");
  return isPastDeadline ? createResult("No report yet", "warning") : createResult("Pending", "active");
}

const causeByReason = {
  vetoed: "NO vote at",
  no_local_vote: "No vote at",
  votes_missing: "No vote arrived from",
  below_threshold: "No answer in time from",
  unreachable: "No contact with",
  restarted: "Restart during the decision at",
  no_controller: "No controller at",
  clock_offset: "Wrong clock at",
  draining: "Shutdown in progress at",
};

export const formatFailureCauses = (decision) => formatNames((decision.failure_causes ?? []).map(({ station, cause }) => `${station}: ${cause}`), 2);

// formatCause says why a decision did not end well, or returns the empty string.
export function formatCause(decision) {
  const causes = [
    ["Did not switch at", decision.failed_by],
    ["No result from", decision.unreported],
    ["Conflicting result at", decision.conflicting_result_by],
    ["No controller took the command in time at", decision.missed_by],
    ["The time of switching is unverified at", decision.time_unverified_by],
    ["Found not switched at", listEntered(decision, "failed")],
    ["Found switched at", listEntered(decision, "switched")],
  ].map(([text, names]) => names?.length && `${text} ${formatNames(names)}`);
  const lateCancellation = decision.outcome === "no_go" && decision.reason !== "cancelled" && decision.cancelled_by && `Cancelled by ${decision.cancelled_by}`;
  return [...causes, formatFailureCauses(decision), formatOutcomeCause(decision), lateCancellation].filter(Boolean).join(" · ");
}

// A relay reports some of the votes only after up to 4 s, and the report takes time to arrive.
const firstVoteReportMs = 5000;

// listMissingVotes names nobody before a vote that was cast at once can have been reported, and no member that has reported its own.
export function listMissingVotes(decision) {
  if (getDataTime(decision) < Date.parse(decision.created_at) + firstVoteReportMs) return [];
  return (decision.missing_votes ?? []).filter((name) => !decision.member_states?.some(({ station, vote }) => station === name && vote));
}

function formatOutcomeCause(decision) {
  const note = decision.note ? `: “${decision.note}”` : "";
  if (listMissingVotes(decision).length) return `Waiting for the vote of ${formatNames(listMissingVotes(decision))}`;
  if (decision.unreachable) return `Waiting for contact with ${formatNames(decision.unreachable)}`;
  if (decision.missing_votes) return "Collecting the votes";
  if (decision.outcome !== "no_go") return "";
  if (decision.reason === "duplicate") return `Another attempt of this action may switch or have switched${note}`;
  if (decision.reason === "cancelled") {
    return `Cancelled${decision.held_up_by ? ` at ${formatNames(decision.held_up_by)}` : ""}${decision.cancelled_by ? ` by ${decision.cancelled_by}` : ""}${note}`;
  }
  const reason = formatWords(decision.reason ?? "");
  return (decision.held_up_by ? `${causeByReason[decision.reason] ?? `${reason} at`} ${formatNames(decision.held_up_by)}` : `Reason: ${reason}`) + note;
}

// listBlockers returns the stations that caused a NO-GO. A cancellation is no station's fault.
export function listBlockers(decision) {
  return decision.outcome === "no_go" && !["cancelled", "refused"].includes(decision.reason) ? decision.held_up_by ?? [] : [];
}

// getPosition returns what stations have reported of a member's equipment: switched, failed, missed, not switched, or the empty string.
export function getPosition(decision, { station, result, outcome, vote }) {
  if (result) return result;
  if (decision.confirmation === "completed") return "switched";
  if (decision.missed_by?.includes(station) && (!decision.confirmation || decision.failed_by?.includes(station))) return "missed";
  // A rolled-back disk shows these outcomes too, so they prove no position.
  if (!decision.test && decision.group === "uncertain" && (outcome === "abstained" || (outcome === "no_go" && !vote))) return "";
  if (decision.test || decision.group === "all_no_go" || ["no_go", "abstained"].includes(outcome)) return "not switched";
  if (decision.failed_by?.includes(station)) return "failed";
  return ["failed", "unconfirmed"].includes(decision.confirmation) && !decision.unreported?.includes(station) ? "switched" : "";
}

export const getAlarmText = (type) => alarmTypes.find(({ code }) => code === type) ?? { label: type, cause: "", advice: "" };

export const getAlarmTone = (type) => (getAlarmText(type).severity === "warning" ? "warning" : "bad");

// normalizeAction makes the texts equal that the centre and gonogo-controller take for one action. They lower each character by itself,
// whereas toLowerCase has a final form of Σ, and two characters for İ.
export const normalizeAction = (text) =>
  [...text].map((character) => [...character.toLowerCase()][0]).join("").split(/\p{White_Space}+/u).filter(Boolean).join(" ").normalize();
