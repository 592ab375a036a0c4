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

const groupByTower = (stations) => Map.groupBy(stations.filter((station) => station.tower), (station) => station.tower);

// listSilentTowers returns the towers whose stations are all silent.
export function listSilentTowers(stations) {
  return [...groupByTower(stations)].filter(([, members]) => members.every((station) => station.alarms?.includes("silent"))).map(([tower]) => tower);
}

// describeTowers takes the function that gives a station's position on the screen.
export function describeTowers(stations, silentTowers, project) {
  return [...groupByTower(stations)].map(([tower, members]) => {
    const points = members.map(({ name }) => project(name));
    const findMean = (axis) => Math.round(points.reduce((sum, point) => sum + point[axis], 0) / points.length);
    return describe("g", { key: tower, "data-tower": tower, class: silentTowers.includes(tower) ? "tower bad" : "tower" },
      describe("polygon", { points: findHull(points).map(({ x, y }) => `${x},${y}`).join(" ") }),
      describe("text", { x: findMean("x"), y: findMean("y") }, `▲ ${tower}`));
  });
}
