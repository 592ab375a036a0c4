// Elements that several parts of the page share.
import { describe, describeButton } from "./dom.js";
import { formatNames, formatTime, getAlarmText, getAlarmTone, getResult } from "./format.js";
import { listSilentMembers } from "./incidents.js";

export const describeFacts = (facts) => describe("dl", null, facts.map(([name, value]) =>
  value && [describe("dt", { key: name }, name), describe("dd", { key: name }, value)]));

export const describeBadges = (decision) => [
  describe("span", { class: `badge result ${getResult(decision).tone}` }, getResult(decision).label),
  listSilentMembers(decision).length > 0 && describe("span", { class: "badge warning silent-members" }, `Silent: ${formatNames(listSilentMembers(decision), 2)}`),
  decision.resolution && describe("span", { class: "badge" }, "Resolved"),
  decision.test && describe("span", { class: "badge test" }, "Test"),
];

const maxNoteBytes = 120;

function truncateNote({ target }) {
  const { read } = new TextEncoder().encodeInto(target.value, new Uint8Array(maxNoteBytes));
  if (read < target.value.length) target.value = target.value.slice(0, read);
}

// describeNoteField stops at the API's limit, which is in bytes.
export const describeNoteField = (label, isRequired) =>
  describe("label", null, label, describe("input", { id: "note", maxlength: maxNoteBytes, required: isRequired, autocomplete: "off", oninput: truncateNote }));

export const describeAlarmBadge = (type) => describe("span", { class: `badge ${getAlarmTone(type)}` }, getAlarmText(type).label);

export const describeAlarmTimes = (alarm) => describe("span", { class: "hint line" }, [
  `Raised ${formatTime(alarm.raised_at)}`,
  alarm.acknowledged_at && `acknowledged ${formatTime(alarm.acknowledged_at)} by ${alarm.acknowledged_by}`,
  alarm.ended_at ? `ended ${formatTime(alarm.ended_at)}` : "not ended",
].filter(Boolean).join(" · "));

export const describeAdvice = (type) => describe("span", { class: "advice line" }, getAlarmText(type).advice);

// describePager returns the last line of a paged list. tokens holds the page tokens that led to page.
export function describePager(tokens, page, isEmpty, reload) {
  const describePageButton = (label, change) => describeButton(label, () => {
    change();
    reload();
  }, { key: label });
  return describe("p", { class: "hint row" },
    isEmpty && (page.next_page_token ? "None among those searched so far." : "None."),
    page.incomplete && describe("span", { key: "incomplete", class: "advice" }, `Some may be missing, because ${page.incomplete}.`),
    tokens.length > 0 && describePageButton("Previous page", () => tokens.pop()),
    page.next_page_token && describePageButton("Next page", () => tokens.at(-1) === page.next_page_token || tokens.push(page.next_page_token)));
}
