// The testbed's part of the centre's page: faults, and the votes of the stations' controllers.
import { getToken, sendRequest } from "./api.js";
import { describe, describeButton, getElement, render, showMessage } from "./dom.js";
import { formatWords } from "./format.js";
import { refreshDecisions } from "./selection.js";
import { getNow, hooks, renderPage, startPolling, state } from "./state.js";

const refreshIntervalMs = 1000;
// Someone who votes by hand needs longer than a program does.
const [manualVoteSeconds, manualDeadlineSeconds] = [45, 90];

let testbed = null;
// cutFrom is the first station of a cut, while the second is being chosen.
let cutFrom = null;
const runningActions = new Set();
// castVotes holds the votes from this page in the selected decision, by station. The centre hears of them only after seconds.
let castVotes = { id: null, byStation: new Map() };

async function refreshTestbed() {
  const isFirst = !testbed;
  // The page itself reports a server that does not answer.
  testbed = getToken() ? await sendRequest("testbed/state", {}).catch(() => testbed) : null;
  if (!testbed) return;
  if (isFirst && !testbed.auto_vote) [getElement("vote-time").value, getElement("deadline").value] = [manualVoteSeconds, manualDeadlineSeconds];
  renderFaults();
  renderPage();
}

function recordVotes({ id, stations, vote }) {
  if (castVotes.id !== id) castVotes = { id, byStation: new Map() };
  for (const station of stations) castVotes.byStation.set(station, vote);
}

const findCastVote = ({ id }, station) => (castVotes.id === id ? castVotes.byStation.get(station) : undefined);

// runAction ignores a repetition while the action runs, as from a double click.
async function runAction(name, request) {
  const key = JSON.stringify([name, request]);
  if (runningActions.has(key)) return;
  runningActions.add(key);
  try {
    showMessage(await sendRequest(`testbed/${name}`, request));
    if (name === "vote") recordVotes(request);
  } catch (error) {
    showMessage(error.message, true);
  }
  await Promise.all([refreshTestbed(), refreshDecisions()]);
  runningActions.delete(key);
}

const findFaults = (kind, target) => testbed.network.faults.filter((fault) => fault.kind === kind && fault.targets?.includes(target));

// describeAction ignores the second click of a double click, which would undo the first.
const describeAction = (label, name, request, key) => describeButton(label, (event) => event.detail > 1 || runAction(name, request), { key, "data-action": key });

function describeFaultToggle(kind, target, startLabel, endLabel) {
  const ids = findFaults(kind, target).map((fault) => fault.id);
  return ids.length ? describeAction(endLabel, "heal", { ids }, `${kind} ${target}`) : describeAction(startLabel, "add-fault", { kind, targets: [target] }, `${kind} ${target}`);
}

function describeProcessToggle(station, label) {
  const isDown = testbed.down.includes(station);
  return describeAction(`${isDown ? "Restart" : "Kill"} ${label}`, isDown ? "restart" : "kill", { station }, `process ${station}`);
}

function describeStationActions({ name, tower }) {
  const chooseCutEnd = () => {
    if (cutFrom && cutFrom !== name) runAction("add-fault", { kind: "link_cut", targets: [cutFrom, name] });
    else if (!cutFrom) showMessage(`Now select the station to cut from ${name}.`);
    cutFrom = cutFrom ? null : name;
    renderPage();
  };
  return testbed && [
    describeProcessToggle(name, "process"),
    describeFaultToggle("station_outage", name, "Isolate", "Reconnect"),
    describeButton(!cutFrom ? "Cut from…" : cutFrom === name ? "Do not cut" : `Cut from ${cutFrom}`, chooseCutEnd, { key: "cut", id: "cut" }),
    tower && describeFaultToggle("tower_outage", tower, `Darken tower ${tower}`, `Restore tower ${tower}`),
  ];
}

const hasRestartedDuring = (decision, station) => Date.parse(testbed?.restarted_at[station]) > Date.parse(decision.created_at);

// listVoters returns the members that are not known to have voted, and still may.
function listVoters(decision) {
  const isVoting = testbed && !testbed.auto_vote && decision.outcome === "pending" && Date.parse(decision.vote_by) > getNow();
  return isVoting ? (decision.missing_votes ?? []).filter((station) => !findCastVote(decision, station) && !hasRestartedDuring(decision, station)) : [];
}

function describeDecisionActions(decision) {
  const stations = listVoters(decision);
  return stations.length > 0 && describeAction("Vote YES at all remaining", "vote", { id: decision.id, stations, vote: "yes" }, "vote all");
}

function describeMemberActions(decision, { station }) {
  if (!decision.missing_votes?.includes(station)) return null;
  if (!listVoters(decision).includes(station)) return findCastVote(decision, station) ?? (hasRestartedDuring(decision, station) ? "restarted, cannot vote" : null);
  return ["yes", "no"].map((vote) => describeAction(vote.toUpperCase(), "vote", { id: decision.id, stations: [station], vote }, `vote ${vote}`));
}

function getMapFaults() {
  const faults = testbed?.network.faults ?? [];
  const listTargets = (...kinds) => faults.filter((fault) => kinds.includes(fault.kind)).flatMap((fault) => fault.targets);
  const darkTowers = listTargets("tower_outage");
  return {
    cuts: faults.filter((fault) => fault.kind === "link_cut").map((fault) => fault.targets),
    isolated: new Set([...listTargets("station_outage", "partition"), ...state.fleet.stations.filter(({ tower }) => darkTowers.includes(tower)).map(({ name }) => name)]),
    down: new Set(testbed?.down),
  };
}

function renderFaults() {
  const { faults, sent, drops } = testbed.network;
  const setLoss = (event) => {
    event.preventDefault();
    runAction("add-fault", { kind: "loss", loss: getElement("loss").valueAsNumber / 100 });
  };
  const dropCounts = Object.entries(drops).map(([cause, count]) => `${formatWords(cause)} ${count.toLocaleString("en")}`);
  render(getElement("extension"), describe("section", { id: "faults" },
    describe("h2", null, "Testbed faults"),
    describe("p", { class: "hint" }, "Select a station to kill, isolate or cut it, or to darken its tower."),
    describe("form", { class: "fields", onsubmit: setLoss },
      describe("label", null, "New loss, %", describe("input", { id: "loss", type: "number", min: 0, max: 100, value: 60, required: true })),
      describe("button", null, "Set loss"),
      describeProcessToggle(testbed.centre, "the centre")),
    describe("ul", { class: "entries" },
      faults.map(({ id, kind, description }) => describe("li", { key: id },
        describe("span", { class: "entry" }, description.replace(kind, formatWords(kind))), describeAction("Heal", "heal", { ids: [id] }, `heal ${id}`))),
      testbed.down.map((station) => describe("li", { key: station }, describe("span", { class: "entry" }, `${station} is down`), describeAction("Restart", "restart", { station }, `restart ${station}`)))),
    describe("p", { class: "hint" }, `Datagrams sent: ${sent.toLocaleString("en")}. Dropped: ${dropCounts.join(", ") || "none"}.`)));
}

export function installExtension() {
  Object.assign(hooks, { describeStationActions, describeDecisionActions, describeMemberActions, getMapFaults });
  hooks.legend.push(["down", "Killed"], ["isolated", "Isolated"], ["cut", "Cut"]);
  startPolling(refreshIntervalMs, refreshTestbed);
}
