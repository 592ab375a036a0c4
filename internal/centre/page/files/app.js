import { countAlarms, fetchAlarms, installAlarms } from "./alarms.js";
import { getToken, sendRequest, setToken } from "./api.js";
import { installCatalogue, refreshEquipment } from "./catalogue.js";
import { installLists, refreshLists } from "./decisions.js";
import { installDetail } from "./detail.js";
import { installEscapeKey } from "./dialog.js";
import { getElement, handleSubmit, render } from "./dom.js";
import { installExtension } from "./extension.js";
import { formatCount, formatTime } from "./format.js";
import { installHistory, refreshHistory } from "./history.js";
import { installOpening } from "./open.js";
import { refreshDecisions } from "./selection.js";
import { installRequests } from "./send.js";
import { hasCurrentReport, isStale, renderers, renderPage, startPolling, state } from "./state.js";
import { installStations } from "./station.js";

const fleetIntervalMs = 1500;
const decisionIntervalMs = 1000;
const ageIntervalMs = 500;
const signInErrorKey = "gonogo-sign-in-error";
let [fleetRequestedAtMs, connectionError, centreFault] = [Date.now(), "", ""];
let isReloading = false;

function showSignIn(isShown, errorText = "") {
  getElement("sign-in").hidden = !isShown;
  getElement("main").hidden = getElement("session").hidden = getElement("summary").hidden = isShown;
  getElement("sign-in-error").textContent = errorText;
}

const isFleetStale = () => Boolean(getToken()) && (Boolean(connectionError) || isStale(fleetRequestedAtMs));

function renderConnection() {
  const dataTime = state.fleet ? ` What you see is from ${formatTime(state.fleet.time)}.` : "";
  const text = isFleetStale() ? (connectionError || "The centre does not answer.") + dataTime : centreFault;
  getElement("connection").hidden = !text;
  render(getElement("connection"), text);
  document.body.classList.toggle("stale", isFleetStale());
}

// renderAge marks old data without waiting for a request to time out.
function renderAge() {
  renderConnection();
  if (isFleetStale() || isStale(state.selectedDecision?.requestedAtMs)) renderPage();
}

// fetchCentreFault returns the empty text if the centre is ready, and the last text if it does not say.
async function fetchCentreFault() {
  try {
    const response = await fetch("readyz", { cache: "no-store", signal: AbortSignal.timeout(fleetIntervalMs) });
    return response.status === 503 ? `The centre is ${(await response.json()).message}.` : "";
  } catch {
    return centreFault;
  }
}

// fetchFleet takes the centre's time only from a prompt answer, once it has any.
async function fetchFleet() {
  const requestedAtMs = Date.now();
  const fleet = await sendRequest("v1/stations", undefined, "stations");
  const offsetMs = Date.parse(fleet.time) - Date.now();
  // A delay only lowers offsetMs.
  if (!state.fleet || offsetMs > state.clockOffsetMs || Date.now() - requestedAtMs < fleetIntervalMs) state.clockOffsetMs = offsetMs;
  return fleet;
}

// changeToken reloads a page that has been in use, so that the next user inherits no group, form or dialog.
function changeToken(token, errorText = "") {
  setToken(token);
  [fleetRequestedAtMs, connectionError] = [Date.now(), ""];
  if (state.fleet) {
    sessionStorage.setItem(signInErrorKey, errorText);
    // The reload waits for the centre, which may not answer.
    getElement("confirmation").close();
    isReloading = true;
    showSignIn(true, errorText);
    getElement("sign-in").hidden = true;
    location.reload();
  } else if (token) {
    refreshFleet();
  } else {
    showSignIn(true, errorText);
  }
}

async function refreshFleet() {
  const [usedToken, requestedAtMs] = [getToken(), Date.now()];
  const isObsolete = () => isReloading || usedToken !== getToken();
  if (!usedToken || isObsolete()) return;
  try {
    const [token, fleet, alarms, fault] = await Promise.all([
      sendRequest("v1/token", undefined, "scopes"), fetchFleet(), fetchAlarms(), fetchCentreFault(), refreshLists(), refreshHistory(), refreshEquipment(),
    ]);
    if (isObsolete()) return;
    Object.assign(state, { token, fleet, alarms });
    state.stationsByName = new Map(fleet.stations.map((station) => [station.name, station]));
    [fleetRequestedAtMs, connectionError, centreFault] = [requestedAtMs, "", fault];
    showSignIn(false);
    document.body.classList.remove("empty");
    renderPage();
  } catch (error) {
    if (isObsolete()) return;
    if (error.code === "unauthorized") return changeToken(null, error.message);
    connectionError = error.message;
    if (!state.fleet) showSignIn(false);
  }
  renderConnection();
}

function renderHeader() {
  const { stations, centre } = state.fleet;
  const reportingCount = stations.filter(hasCurrentReport).length;
  const zone = Intl.DateTimeFormat().resolvedOptions().timeZone;
  getElement("centre-name").textContent = `control centre ${centre}`;
  const contactText = `${reportingCount.toLocaleString("en")} of ${formatCount(stations.length, "station")} in contact`;
  const [alarmCount, { unresolved_count, incomplete }] = [countAlarms(), state.alarms];
  const counts = [
    incomplete && "Alarms may be missing", unresolved_count && formatCount(unresolved_count, "unresolved incident"),
    (alarmCount || !incomplete) && formatCount(alarmCount, "open alarm"), contactText,
  ].filter(Boolean).join(" · ");
  getElement("summary").textContent = `${isFleetStale() ? "Alarms and stations unknown" : counts} · times in ${zone}`;
  getElement("token-name").textContent = state.token?.name ?? "";
  const marks = isFleetStale() ? "?" : [alarmCount, unresolved_count && `${unresolved_count} unresolved`, incomplete && "?"].filter(Boolean).join(", ");
  document.title = `${marks ? `(${marks}) ` : ""}gonogo ${centre}`;
}

// A token in the fragment, which a browser never sends, signs in. It must not stay in the history.
function takeFragmentToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) history.replaceState(null, "", location.pathname);
  return token;
}

setToken(takeFragmentToken() || getToken());
if (!getToken()) showSignIn(true, sessionStorage.getItem(signInErrorKey) ?? "");
sessionStorage.removeItem(signInErrorKey);
handleSubmit("sign-in", () => {
  const token = getElement("token").value.trim();
  getElement("token").value = "";
  // No token has other characters, and a header cannot carry them.
  if (/[^!-~]/.test(token)) return showSignIn(true, "The centre does not know this token.");
  changeToken(token);
});
getElement("sign-out").onclick = () => changeToken(null);
onhashchange = () => {
  const token = takeFragmentToken();
  if (token && token !== getToken()) changeToken(token);
};
renderers.push(renderHeader);
for (const install of [installEscapeKey, installAlarms, installHistory, installStations, installDetail, installOpening, installCatalogue, installRequests, installLists, installExtension]) install();
startPolling(fleetIntervalMs, refreshFleet);
startPolling(ageIntervalMs, renderAge);
startPolling(decisionIntervalMs, () => state.token && refreshDecisions());
