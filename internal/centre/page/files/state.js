// state is everything that the page shows. Change it, and then call renderPage.
export const state = {
  token: null,
  fleet: null,
  stationsByName: new Map(),
  // clockOffsetMs is the centre's clock minus this computer's.
  clockOffsetMs: 0,
  alarms: { counts: {}, alarms: [] },
  pending: { decisions: [] },
  history: { decisions: [] },
  // followed holds the known decisions of the saved requests, by idempotency key.
  followed: new Map(),
  // actionStates says, by the ID of a selected or followed NO-GO, whether any attempt of its action may switch.
  actionStates: new Map(),
  selectedStation: null,
  selectedDecision: null,
  // selectedAlarms holds the open and past alarms of selectedDecision.
  selectedAlarms: [],
  group: new Set(),
  // groupAction is the normalized action for which the page has filled in group, or null if the operator has edited it.
  groupAction: null,
  // retriedDecision is the NO-GO that the opening form retries, or null.
  retriedDecision: null,
};

// An extension may replace these.
export const hooks = {
  describeStationActions: (station) => null,
  describeDecisionActions: (decision) => null,
  describeMemberActions: (decision, member) => null,
  // cuts are pairs of names. The others are sets of names.
  getMapFaults: () => ({ cuts: [], isolated: new Set(), down: new Set() }),
  legend: [],
};

export const renderers = [];

export function renderPage() {
  if (state.fleet) for (const renderPart of renderers) renderPart();
}

export const getNow = () => Date.now() + state.clockOffsetMs;

// A poll that asks a silent member takes 1.5 s, so current data can be 4 s old.
const maxDataAgeMs = 5000;

// isStale uses the wall clock, which also advances while this computer sleeps.
export const isStale = (requestedAtMs) => Math.abs(Date.now() - requestedAtMs) > maxDataAgeMs;

// getDataTime returns the centre's time at which answer was current.
export const getDataTime = (answer) => answer.requestedAtMs + state.clockOffsetMs;

// findStation accepts another letter case if that is unambiguous.
export function findStation(text) {
  const name = text.trim().normalize();
  const matches = state.fleet.stations.filter((station) => station.name.toLowerCase() === name.toLowerCase());
  return state.stationsByName.get(name) ?? (matches.length === 1 ? matches[0] : undefined);
}

export const hasCurrentReport = (station) => station.last_contact && !station.stale && !station.alarms?.includes("silent");

// findOutage says why a station's last report no longer holds, or returns the empty string.
export function findOutage(station) {
  const { down, isolated } = hooks.getMapFaults();
  if (down.has(station.name)) return "killed";
  if (isolated.has(station.name)) return "isolated";
  if (station.tower_silent) return `on the silent tower ${station.tower}`;
  if (station.alarms?.includes("silent")) return "silent";
  return hasCurrentReport(station) ? "" : "without a current report";
}

export const hasScope = (scope) => state.token.scopes.includes(scope);

export const canOperate = () => state.fleet.can_operate && hasScope("operate");

// startPolling calls refresh again and again, with intervalMs between the end of one call and the next.
export async function startPolling(intervalMs, refresh) {
  for (;;) {
    await refresh();
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}
