import { countAlarms, fetchAlarms, installAlarms } from "./alarms.js";
import { getToken, sendRequest, setToken } from "./api.js";
import { installLists, refreshLists } from "./decisions.js";
import { installDetail } from "./detail.js";
import { installEscapeKey } from "./dialog.js";
import { getElement, handleSubmit } from "./dom.js";
import { installExtension } from "./extension.js";
import { formatCount, formatTime } from "./format.js";
import { installHistory, refreshHistory } from "./history.js";
import { installOpening } from "./open.js";
import { refreshDecisions } from "./selection.js";
import { renderers, renderPage, startPolling, state } from "./state.js";
import { installStations } from "./station.js";

const fleetIntervalMs = 1500;
const decisionIntervalMs = 1000;

function showSignIn(isShown, errorText = "") {
  getElement("sign-in").hidden = !isShown;
  getElement("main").hidden = getElement("session").hidden = getElement("summary").hidden = isShown;
  getElement("sign-in-error").textContent = errorText;
}

function showConnectionError(text, isStale = Boolean(text)) {
  Object.assign(getElement("connection"), { hidden: !text, textContent: text });
  document.body.classList.toggle("stale", isStale);
}

// fetchCentreFault returns the empty text if the centre is ready.
async function fetchCentreFault() {
  const response = await fetch("readyz", { signal: AbortSignal.timeout(fleetIntervalMs) }).catch(() => null);
  return response?.status === 503 ? `The centre is ${(await response.json()).message}.` : "";
}

async function refreshFleet() {
  if (!getToken()) return;
  try {
    const [token, fleet, alarms, fault] = await Promise.all([
      state.token ?? sendRequest("v1/token"), sendRequest("v1/stations"), fetchAlarms(), fetchCentreFault(), refreshLists(), refreshHistory(),
    ]);
    Object.assign(state, { token, fleet, alarms, clockOffsetMs: Date.parse(fleet.time) - Date.now() });
    state.stationsByName = new Map(fleet.stations.map((station) => [station.name, station]));
    showConnectionError(fault, false);
    showSignIn(false);
    document.body.classList.remove("empty");
    renderPage();
  } catch (error) {
    if (error.code !== "unauthorized") {
      showConnectionError(error.message + (state.fleet ? ` What you see is from ${formatTime(state.fleet.time)}.` : ""));
      if (!state.fleet) showSignIn(false);
      return;
    }
    setToken(null);
    state.token = null;
    showConnectionError("");
    showSignIn(true, error.message);
  }
}

function renderHeader() {
  const { stations, centre } = state.fleet;
  const reportingCount = stations.filter((station) => station.last_contact && !station.alarms?.includes("silent")).length;
  const zone = Intl.DateTimeFormat().resolvedOptions().timeZone;
  getElement("centre-name").textContent = `control centre ${centre}`;
  getElement("summary").textContent = `${formatCount(countAlarms(), "open alarm")} · ${reportingCount.toLocaleString("en")} of ${formatCount(stations.length, "station")} in contact · times in ${zone}`;
  getElement("token-name").textContent = state.token?.name ?? "";
  document.title = `${countAlarms() ? `(${countAlarms()}) ` : ""}gonogo ${centre}`;
}

// A token in the fragment, which a browser never sends, signs in. It must not stay in the history.
const fragmentToken = new URLSearchParams(location.hash.slice(1)).get("token");
if (fragmentToken) {
  setToken(fragmentToken);
  history.replaceState(null, "", location.pathname);
}
if (!getToken()) showSignIn(true);
handleSubmit("sign-in", () => {
  const token = getElement("token").value.trim();
  getElement("token").value = "";
  // No token has other characters, and a header cannot carry them.
  if (/[^!-~]/.test(token)) return showSignIn(true, "The centre does not know this token.");
  setToken(token);
  refreshFleet();
});
getElement("sign-out").onclick = () => {
  setToken(null);
  location.reload();
};
renderers.push(renderHeader);
for (const install of [installEscapeKey, installAlarms, installHistory, installStations, installDetail, installOpening, installLists, installExtension]) install();
startPolling(fleetIntervalMs, refreshFleet);
startPolling(decisionIntervalMs, () => state.token && refreshDecisions());
