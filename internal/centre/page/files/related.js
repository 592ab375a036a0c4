// The other orders with a request's text. The stations take each for another action, so only the operator can keep both from switching.
import { sendRequest } from "./api.js";
import { describeConsent, hasConsent } from "./consent.js";
import { describe } from "./dom.js";
import { describeBadges } from "./elements.js";
import { formatNames, formatTime } from "./format.js";
import { isInProgress } from "./requests.js";
import { describeCancellations, fetchCancellations } from "./retry.js";

// Each page searches up to 10,000 decisions.
const [pageLength, maxPageCount] = [100, 5];

// unknownOrders stands for those that the centre could not list.
const unknownOrders = { id: "unknown" };

async function fetchList(action, filter, pageCount) {
  const list = { decisions: [], isIncomplete: false };
  for (let token = ""; pageCount > 0 && token !== undefined; pageCount--) {
    const page = await sendRequest(`v1/decisions?order=newest&limit=${pageLength}&action=${encodeURIComponent(action)}&${filter}&page_token=${token}`, undefined, "decisions");
    list.decisions.push(...page.decisions);
    list.isIncomplete ||= Boolean(page.incomplete);
    token = page.next_page_token;
  }
  return list;
}

// fetchOrders returns those in progress at any member, and the recent ones of two members, newest first. A retry may leave one member out.
// Only the members' lists set isIncomplete, since any two silent stations mark the others.
async function fetchOrders({ action, members }) {
  const [pendingLists, memberLists] = await Promise.all([
    Promise.all(["outcome=pending", "confirmation=pending"].map((filter) => fetchList(action, filter, maxPageCount))),
    Promise.all([members[0], members.at(-1)].map((name) => fetchList(action, `member=${encodeURIComponent(name)}`, 1))),
  ]);
  const orders = [...new Map([...pendingLists, ...memberLists].flatMap(({ decisions }) => decisions).map((order) => [order.id, order])).values()]
    .filter((order) => !order.test && order.members.some((name) => members.includes(name))).sort((a, b) => (a.id < b.id ? 1 : -1));
  return { orders, isIncomplete: memberLists.some((list) => list.isIncomplete) };
}

const maySwitch = (order) => order.group !== "all_no_go";

const isCancelled = (order) => order.reason === "cancelled" || Boolean(order.cancelled_by);

// newRelatedOrders returns a function that fetches the orders which the operator must see before form is sent. Those are the ones in
// progress, those that may have switched since the function's first call or the created_at of earlier, and the latest cancelled one that
// no order has switched after. earlier is the retried attempt or the repeated request, if there is one.
export function newRelatedOrders(form, earlier) {
  let endedIds, asked;
  const isSinceEarlier = (order) => Date.parse(order.execute_at) > Date.parse(earlier?.created_at);
  async function fetchRelated() {
    const { orders, isIncomplete } = await fetchOrders(form);
    const others = orders.filter((order) => !earlier || order.action_id !== earlier.action_id);
    endedIds ??= new Set(others.filter((order) => !isInProgress(order) && !isSinceEarlier(order)).map(({ id }) => id));
    const related = others.filter((order) => isInProgress(order) || (maySwitch(order) && !endedIds.has(order.id)));
    if (isIncomplete) related.push(unknownOrders);
    const unswitched = orders.slice(0, orders.some(maySwitch) ? orders.findIndex(maySwitch) : undefined);
    // The centre may lack a cancellation that followed a NO-GO, so the members of the latest order are asked.
    const latest = unswitched.find((order) => others.includes(order) && isCancelled(order)) ?? unswitched.find((order) => !["refused", "duplicate"].includes(order.reason));
    if (!others.includes(latest)) return related;
    // The members may be silent for seconds, so they are asked again only after a change.
    const version = `${latest.id} ${isCancelled(latest)}`;
    if (asked?.version !== version) asked = { version, cancellations: await fetchCancellations(latest.id).catch(() => undefined) };
    const { cancellations } = asked;
    return cancellations?.length === 0 && !isCancelled(latest) ? related : [...related, { ...latest, isEnded: true, cancellations }];
  }
  return () => (form.test ? Promise.resolve([]) : fetchRelated().catch(() => [unknownOrders]));
}

function formatState(order) {
  if (isInProgress(order)) return "is in progress";
  if (!order.isEnded) return "has switched or may have";
  return order.cancellations || isCancelled(order) ? "was cancelled" : "may have been cancelled, and its members do not answer";
}

const describeOrder = (order) => describe("p", { key: order.id },
  order === unknownOrders ? "The centre could not say whether there is one." : [
    describeBadges(order),
    `This order ${formatState(order)}: opened ${formatTime(order.created_at)}${order.opened_by ? ` by ${order.opened_by}` : ""} at ${order.initiator} · ${formatNames(order.members)}`,
    describeCancellations(order.cancellations ?? []),
  ]);

// listSubjects makes a tick for an order in progress lapse when that order is cancelled.
const listSubjects = (orders) => orders.map(({ id, isEnded }) => (isEnded ? `${id} cancelled` : id));

export const describeRelatedOrders = (orders) =>
  describeConsent("related", listSubjects(orders), "Another order has this text:", orders.map(describeOrder), "Open this one too, and let it switch");

export function requireRelatedConsent(orders) {
  if (!hasConsent("related", listSubjects(orders))) throw new Error("Nothing was sent: see the other order above.");
}
