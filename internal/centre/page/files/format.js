import { getNow } from "./state.js";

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

export const formatCount = (count, noun) => `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;

export const formatWords = (value) => value.replaceAll("_", " ");

export const formatRisk = (bound) => `at most ${+(100 * bound).toPrecision(3)}%`;

export function formatNames(names, limit = 4) {
  return names.slice(0, limit).join(", ") + (names.length > limit ? ` and ${names.length - limit} more` : "");
}

// getResult returns the overall result of a decision: a label, and a tone for its colour.
export function getResult(decision) {
  const createResult = (label, tone) => ({ label, tone });
  if (decision.group === "split") return createResult("Split", "bad");
  if (decision.confirmation === "failed") return createResult("Failed", "bad");
  if (decision.confirmation === "completed") return createResult("Switched", "good");
  if (decision.confirmation === "unconfirmed") return createResult("Unconfirmed", "bad");
  if (decision.execution === "missed") return createResult("Missed", "bad");
  if (decision.group === "uncertain") return createResult("Uncertain", "warning");
  if (decision.outcome === "no_go") return createResult(decision.reason === "cancelled" ? "Cancelled" : "NO-GO", "neutral");
  const isPastDeadline = !(Date.parse(decision.execute_at) > getNow());
  if (decision.outcome === "go" && decision.confirmation !== "pending") return createResult("GO", "good");
  if (decision.outcome === "go") return createResult(isPastDeadline ? "GO, awaiting results" : "GO, scheduled", "active");
  if (decision.outcome === "expired") return createResult("Expired", "neutral");
  return isPastDeadline ? createResult("No report yet", "warning") : createResult("Pending", "active");
}

const causeByReason = {
  vetoed: "NO vote at",
  no_local_vote: "No vote at",
  votes_missing: "No vote arrived from",
  below_threshold: "Too slow, waiting for",
  no_controller: "No controller at",
  clock_offset: "Wrong clock at",
  draining: "Shutting down at",
};

// formatCause says why a decision did not end well, or returns the empty string.
export function formatCause(decision) {
  const note = decision.note ? `: “${decision.note}”` : "";
  if (decision.failed_by) return `Did not switch at ${formatNames(decision.failed_by)}`;
  if (decision.unreported) return `No result from ${formatNames(decision.unreported)}`;
  if (decision.missed_by) return `No controller took the command at ${formatNames(decision.missed_by)}`;
  if (decision.missing_votes) return `Waiting for the vote of ${formatNames(decision.missing_votes)}`;
  if (decision.outcome !== "no_go") return "";
  if (decision.reason === "cancelled") return `Cancelled${decision.cancelled_by ? ` by ${decision.cancelled_by}` : ""}${note}`;
  const reason = formatWords(decision.reason ?? "");
  return (decision.held_up_by ? `${causeByReason[decision.reason] ?? `${reason} at`} ${formatNames(decision.held_up_by)}` : `Reason: ${reason}`) + note;
}

// listBlockers returns the stations that caused a NO-GO. A cancellation is no station's fault.
export function listBlockers(decision) {
  return decision.outcome === "no_go" && !["cancelled", "refused"].includes(decision.reason) ? decision.held_up_by ?? [] : [];
}

export const alarmTexts = {
  split: ["Split", "Some members have GO and others do not"],
  failed: ["Failed", "The equipment did not switch"],
  missed: ["Missed", "No controller took the command"],
  unconfirmed: ["Unconfirmed", "No report of switching"],
  unsaved: ["Unsaved", "The outcome is not on disk"],
  uncertain: ["Uncertain", "The members have not yet compared outcomes"],
  silent: ["Silent", "No contact"],
  not_ready: ["Not ready", "It refuses decisions"],
  no_controller: ["No controller", "Its decisions end in NO-GO"],
  fleet_mismatch: ["Fleet file", "Its fleet file differs from the centre’s"],
};

export const getAlarmTone = (type) => (["uncertain", "not_ready", "no_controller", "fleet_mismatch"].includes(type) ? "warning" : "bad");
