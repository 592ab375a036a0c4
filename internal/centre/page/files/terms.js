// Fixes a request's risk and times at the review, so that the decision has those that the operator confirmed.
import { sendRequest } from "./api.js";
import { formatTime, parseSeconds } from "./format.js";
import { getNow } from "./state.js";

// A plan with the lowest risk or the shortest deadline has no spare time, so it may not fit at the confirmation.
// spareShare of its deadline allows for changed links, and with a fixed time reviewSeconds allow for reading.
const [spareShare, reviewSeconds, maxSpareShare] = [0.1, 15, 0.5];
const maxDeadlineSeconds = 3600;
// openingDelayMs is how long a request may take to reach its initiator, without leaving the levels less time than planned.
const openingDelayMs = 2000;

export const formatSeconds = (seconds) => `${Math.round(seconds * 1000)}ms`;

const truncateToSecond = (timeMs) => Math.floor(timeMs / 1000) * 1000;

const fetchPlan = async ({ action, test, retry_of, ...terms }) => (await sendRequest("v1/plan", terms, "chosen")).chosen;

// completeForm gives a value to an empty risk or deadline.
async function completeForm(form) {
  if (form.max_risk && form.deadline) return form;
  const plan = await fetchPlan(form);
  const seconds = parseSeconds(plan.deadline);
  const spareSeconds = spareShare * seconds + (form.execution === "fixed" ? reviewSeconds : 0);
  if (form.deadline) return { ...form, max_risk: 1 / Math.ceil(plan.rounds * (1 - Math.min(spareSeconds / seconds, maxSpareShare))) };
  return { ...form, max_risk: plan.split_bound, deadline: formatSeconds(Math.min(Math.ceil(seconds + spareSeconds), maxDeadlineSeconds)) };
}

// findNearestTime returns the occurrence of a clock time, such as 14:30:05 in this computer's zone, that is nearest to now.
export function findNearestTime(text) {
  const [hours, minutes, seconds = 0] = text.split(":").map(Number);
  const candidates = [-1, 0, 1].map((dayOffset) => {
    const time = new Date(getNow());
    time.setDate(time.getDate() + dayOffset);
    return time.setHours(hours, minutes, seconds, 0);
  });
  return new Date(candidates.sort((a, b) => Math.abs(a - getNow()) - Math.abs(b - getNow()))[0]).toISOString();
}

// replaceClockTime returns form with the time that is left until its execute_at, if it has one, as the deadline.
function replaceClockTime({ execute_at, ...form }) {
  if (!execute_at) return form;
  const seconds = (Date.parse(execute_at) - getNow()) / 1000;
  if (seconds < 1 || seconds > maxDeadlineSeconds) throw new Error(`${formatTime(execute_at)} ${seconds < 1 ? "has passed" : "is over an hour ahead"}.`);
  return { ...form, deadline: formatSeconds(seconds) };
}

// planTerms returns { body, plan }, and for a fixed execution also cancelUntilMs.
export async function planTerms(form) {
  const body = await completeForm(replaceClockTime(form));
  const plan = await fetchPlan(body);
  if (form.execution !== "fixed") return { body, plan };
  // The time is shown in whole seconds, and is never sooner than requested, up to the limit of a deadline.
  const executeAtMs = form.execute_at ? Date.parse(form.execute_at) : truncateToSecond(getNow() + 1000 * Math.min(parseSeconds(plan.deadline) + 1, maxDeadlineSeconds));
  const cancelUntilMs = truncateToSecond(executeAtMs - 1000 * (parseSeconds(plan.deadline) - parseSeconds(plan.commit_at)) - openingDelayMs);
  return { body: { ...body, deadline: undefined, execute_at: new Date(executeAtMs).toISOString() }, plan, cancelUntilMs };
}

// getCancelSeconds returns the least time to cancel of a decision that is opened now.
export function getCancelSeconds({ body, plan, cancelUntilMs }) {
  return cancelUntilMs ? Math.max(parseSeconds(body.cancel_time ?? "0s"), (cancelUntilMs - getNow()) / 1000) : parseSeconds(plan.commit_at);
}

export const buildBody = (terms) => (terms.cancelUntilMs ? { ...terms.body, cancel_time: formatSeconds(getCancelSeconds(terms)) } : terms.body);
