// The order and grouping of the open alarms.
import { listUnknownMembers } from "./format.js";
import { state } from "./state.js";

// isPartlySwitched reports whether some members are known to have switched, and others known not to have.
export function isPartlySwitched({ confirmation, members = [], failed_by = [], unreported = [] }) {
  return confirmation === "failed" && failed_by.length + unreported.length < members.length;
}

// Lower ranks come first. Known damage precedes a silent tower, which precedes the doubt that it may explain.
const [splitRank, partialRank, towerRank, otherRank] = [0, 1, 3, 6];
const rankByType = {
  split: splitRank, failed: 2, missed: 2, conflicting_result: 2, conflicting_resolution: 2, time_unverified: 2, tower_silent: towerRank, unconfirmed: 4, unsaved: 4, uncertain: 5,
};

const getOwnRank = ({ type, decision }) => Math.min(rankByType[type] ?? otherRank, decision?.group === "split" ? splitRank : decision && isPartlySwitched(decision) ? partialRank : otherRank);

// rankAlarms keeps the alarms of one decision together, at the rank of its worst. Equal ranks keep their order.
export function rankAlarms(alarms) {
  const incidents = [...Map.groupBy(alarms, (alarm) => alarm.decision?.id ?? alarm).values()];
  const getRank = (incident) => Math.min(...incident.map(getOwnRank));
  return incidents.sort((a, b) => getRank(a) - getRank(b)).flatMap((incident) => incident.map((alarm) => ({ ...alarm, rank: getRank(incident) })));
}

const doubtTypes = ["unconfirmed", "uncertain"];

// isExplainedByTowers reports whether every station of a ranked alarm is in towersByStation, and its incident has no worse cause than silence.
export const isExplainedByTowers = ({ type, stations, rank }, towersByStation) =>
  rank > towerRank && ["silent", ...doubtTypes].includes(type) && stations.length > 0 && stations.every((name) => towersByStation.has(name));

// listUnheardStations returns the silent station of an alarm, or the members of its decision whose position is in doubt.
function listUnheardStations({ type, stations, decision }) {
  if (!decision) return type === "silent" ? stations : [];
  return doubtTypes.includes(type) ? stations : listUnknownMembers(decision);
}

// groupByTower lists an alarm under every tower at which it has a silent station or a position in doubt.
export function groupByTower(alarms, towersByStation) {
  const byTower = new Map([...towersByStation.values()].map((tower) => [tower, []]));
  for (const alarm of alarms) {
    for (const tower of new Set(listUnheardStations(alarm).map((name) => towersByStation.get(name)))) byTower.get(tower)?.push(alarm);
  }
  return byTower;
}

export const isSilent = (station) => station?.tower_silent || station?.alarms?.includes("silent");

// listSilentMembers returns those from which a decision in progress still needs an answer or a result.
export function listSilentMembers({ members = [], outcome, confirmation }) {
  return outcome === "pending" || outcome === "recovering" || confirmation === "pending" ? members.filter((name) => isSilent(state.stationsByName.get(name))) : [];
}
