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

export const hasScope = (scope) => state.token.scopes.includes(scope);

export const canOperate = () => state.fleet.can_operate && hasScope("operate");

// startPolling calls refresh again and again, with intervalMs between the end of one call and the next.
export async function startPolling(intervalMs, refresh) {
  for (;;) {
    await refresh();
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}
