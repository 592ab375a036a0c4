// The towers on the map. The fleet file gives a tower no position, so each is drawn as the outline of its stations.
import { describe } from "./dom.js";

// findHull returns the convex hull of points, by the monotone chain algorithm.
function findHull(points) {
  const findHalf = (sorted) => {
    const half = [];
    const isConcave = (a, b, c) => (b.x - a.x) * (c.y - a.y) <= (b.y - a.y) * (c.x - a.x);
    for (const point of sorted) {
      while (half.length > 1 && isConcave(half.at(-2), half.at(-1), point)) half.pop();
      half.push(point);
    }
    return half;
  };
  const sorted = points.toSorted((a, b) => a.x - b.x || a.y - b.y);
  return [...findHalf(sorted), ...findHalf(sorted.toReversed())];
}

function findCentroid(points) {
  const findMean = (axis) => Math.round(points.reduce((sum, point) => sum + point[axis], 0) / points.length);
  return { x: findMean("x"), y: findMean("y") };
}

const groupByTower = (stations) => Map.groupBy(stations.filter((station) => station.tower), (station) => station.tower);

export const listSilentTowers = (stations) => [...new Set(stations.filter((station) => station.tower_silent).map((station) => station.tower))];

// With more towers in view, only the silent ones are drawn.
const maxTowerCount = 60;

// describeTowers takes the names of the stations in view, and the function that gives a station's position on the screen.
export function describeTowers(stations, silentTowers, visibleNames, project) {
  const visible = [...groupByTower(stations)].filter(([, members]) => members.some(({ name }) => visibleNames.has(name)));
  return visible.filter(([tower]) => visible.length <= maxTowerCount || silentTowers.includes(tower)).map(([tower, members]) => {
    const points = members.map(({ name }) => project(name));
    return describe("g", { key: tower, "data-tower": tower, class: silentTowers.includes(tower) ? "tower bad" : "tower" },
      describe("polygon", { points: findHull(points).map(({ x, y }) => `${x},${y}`).join(" ") }),
      !silentTowers.includes(tower) && describe("text", findCentroid(points), `▲ ${tower}`));
  });
}

// listTowerAnchors returns a point with a name for each silent tower, whose label must lie above the dots.
export const listTowerAnchors = (stations, project) => [...groupByTower(stations.filter((station) => station.tower_silent))]
  .map(([tower, members]) => ({ name: `▲ ${tower}`, isTower: true, ...findCentroid(members.map(({ name }) => project(name))) }));
