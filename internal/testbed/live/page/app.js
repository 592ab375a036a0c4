const refreshIntervalMs = 500;
const defaultGroupSize = 5;
const getElement = (id) => document.getElementById(id);
const renderedValues = new Map();
let state = null;
let isDisconnected = false;

async function sendCall(name, request = {}) {
  const response = await fetch(`api/${name}`, {
    method: "POST",
    headers: { Authorization: `Bearer ${location.hash.slice(1)}` },
    body: JSON.stringify(request),
  });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

function showMessage(text, isError = false) {
  getElement("message").textContent = text;
  getElement("message").className = isError ? "error" : "";
}

async function runAction(name, request) {
  try {
    showMessage(await sendCall(name, request));
  } catch (error) {
    showMessage(error.message, true);
  }
  await refreshState();
}

// String children become text nodes, so a decision's action is never parsed as markup.
function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

const createButton = (label, onclick) => createElement("button", { type: "button", onclick }, label);

// Rebuilding an unchanged element would lose its focus, or a click in progress.
function renderIfChanged(id, value, render) {
  const encoded = JSON.stringify(value);
  if (renderedValues.get(id) === encoded) return;
  renderedValues.set(id, encoded);
  render(getElement(id));
}

const getMembers = () => getElement("members").value.split(/[\s,]+/).filter(Boolean);
const findOutages = (tower) => state.network.faults.filter((fault) => fault.dark_towers?.includes(tower));

function toggleTower(tower) {
  const ids = findOutages(tower).map((fault) => fault.id);
  return ids.length ? runAction("heal", { ids }) : runAction("add-fault", { kind: "tower_outage", targets: [tower] });
}

function toggleMember(station) {
  const members = new Set(getMembers());
  if (!members.delete(station)) members.add(station);
  getElement("members").value = [...members].join(", ");
  markMembers();
}

function markMembers() {
  const members = getMembers();
  for (const dot of document.querySelectorAll("[data-station]")) dot.classList.toggle("selected", members.includes(dot.dataset.station));
}

function createDecision({ spec, views }, downStations) {
  const castVotes = (stations, vote) => runAction("vote", { id: spec.id, stations, vote });
  const canVote = (name) => views[name]?.outcome === "pending" && !views[name].vote && !downStations.includes(name);
  const createCell = (value = "") => createElement("td", { className: value }, value.replaceAll("_", " "));
  const rows = spec.members.map((name) => {
    const view = views[name] ?? { outcome: "not_reached" };
    const voteCell = canVote(name)
      ? createElement("td", {}, createButton("YES", () => castVotes([name], "yes")), createButton("NO", () => castVotes([name], "no")))
      : createCell(view.vote);
    const isDown = downStations.includes(name);
    const reason = (view.reason ?? "").replaceAll("_", " ") + (view.held_up_by ? ` (${view.held_up_by.join(", ")})` : "");
    return createElement("tr", {}, createElement("td", { className: isDown ? "down" : "" }, isDown ? `${name} (down)` : name),
      voteCell, createCell(view.outcome), createElement("td", {}, reason), createCell(view.group), createCell(view.execution));
  });
  const headings = ["Station", "Vote", "Outcome", "Reason", "Group", "Execution"].map((text) => createElement("th", {}, text));
  const voters = spec.members.filter(canVote);
  const timing = createElement("p", { className: "timing" });
  Object.assign(timing.dataset, { voteBy: voters.length ? spec.vote_by : "", executeAt: spec.execute_at });
  return createElement("article", {},
    createElement("h3", {}, spec.action ?? ""),
    createElement("p", { className: "hint" }, `${spec.id} · ${spec.rounds} rounds · split risk at most ${+(100 * spec.split_bound).toPrecision(3)}%`),
    createElement("table", {}, createElement("tr", {}, ...headings), ...rows),
    timing,
    voters.length ? createButton("Vote YES at all remaining", () => castVotes(voters, "yes")) : "");
}

function updateCountdowns() {
  const formatCountdown = (label, time) => {
    const seconds = Math.ceil((Date.parse(time) - Date.now()) / 1000);
    return seconds > 0 ? `${label} ${seconds} s. ` : "";
  };
  for (const timing of document.querySelectorAll(".timing")) {
    timing.textContent = formatCountdown("Vote within", timing.dataset.voteBy) + formatCountdown("Deadline in", timing.dataset.executeAt);
  }
}

function renderState() {
  const { network, stations, decisions } = state;
  const names = stations.map((station) => station.name);
  const downStations = stations.filter((station) => !station.running).map((station) => station.name);
  const towers = [...new Set(stations.map((station) => station.tower).filter(Boolean))].sort();
  renderIfChanged("station", names, (select) => {
    select.replaceChildren(...names.map((name) => new Option(name)));
    getElement("members").value = stations.filter((station) => station.tower).slice(0, defaultGroupSize).map((station) => station.name).join(", ");
  });
  // The server renders the map with html/template.
  renderIfChanged("map", state.map, (map) => { map.innerHTML = state.map; markMembers(); });
  renderIfChanged("towers", network.faults, (row) => row.replaceChildren(...towers.map((tower) =>
    createButton(`${findOutages(tower).length ? "Restore" : "Darken"} ${tower}`, () => toggleTower(tower)))));
  renderIfChanged("faults", network.faults, (list) => list.replaceChildren(...network.faults.map((fault) =>
    createElement("li", {}, createButton("Heal", () => runAction("heal", { ids: [fault.id] })), fault.description))));
  renderIfChanged("decisions", [decisions, downStations], (list) => list.replaceChildren(
    ...(decisions.length ? decisions.map((decision) => createDecision(decision, downStations)) : [createElement("p", { className: "hint" }, "None yet.")])));
  const drops = Object.entries(network.drops).map(([cause, count]) => `${cause} ${count}`).join(", ");
  getElement("traffic").textContent = `Datagrams sent: ${network.sent}. Dropped: ${drops || "none"}.`;
  updateCountdowns();
}

async function refreshState() {
  try {
    state = await sendCall("state");
  } catch (error) {
    isDisconnected = true;
    showMessage(`No answer from the fleet: ${error.message}`, true);
    return;
  }
  if (isDisconnected) showMessage("");
  isDisconnected = false;
  renderState();
}

function handleSubmit(id, handle) {
  getElement(id).onsubmit = (event) => {
    event.preventDefault();
    handle(event.submitter);
  };
}

handleSubmit("open-form", () => runAction("open", {
  initiator: getMembers()[0],
  request: {
    members: getMembers(), action: getElement("action").value, vote: "yes",
    max_risk: getElement("risk").valueAsNumber, deadline: `${getElement("deadline").valueAsNumber}s`,
  },
}));
handleSubmit("station-form", (button) => runAction(button.name, { station: getElement("station").value }));
handleSubmit("loss-form", () => runAction("add-fault", { kind: "loss", loss: getElement("loss").valueAsNumber / 100 }));
getElement("members").oninput = markMembers;
getElement("map").onclick = ({ target }) => {
  const tower = target.closest("[data-tower]");
  if (target.dataset.station) toggleMember(target.dataset.station);
  else if (tower) toggleTower(tower.dataset.tower);
};

for (;;) {
  await refreshState();
  await new Promise((resolve) => setTimeout(resolve, refreshIntervalMs));
}
