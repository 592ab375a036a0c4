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
  // followed holds the decisions that were opened from this page and are in progress, by ID.
  followed: new Map(),
  selectedStation: null,
  selectedDecision: null,
  // selectedAlarms holds the open and past alarms of selectedDecision.
  selectedAlarms: [],
  group: new Set(),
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

// findStation accepts another letter case if that is unambiguous.
export function findStation(text) {
  const name = text.trim().normalize();
  const matches = state.fleet.stations.filter((station) => station.name.toLowerCase() === name.toLowerCase());
  return state.stationsByName.get(name) ?? (matches.length === 1 ? matches[0] : undefined);
}

// findOutage says why a station's last report no longer holds, or returns the empty string.
export function findOutage(station) {
  const { down, isolated } = hooks.getMapFaults();
  if (down.has(station.name)) return "killed";
  if (isolated.has(station.name)) return "isolated";
  return station.last_contact && !station.alarms?.includes("silent") ? "" : "silent";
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
