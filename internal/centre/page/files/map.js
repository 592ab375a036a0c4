import { describe, getElement, render } from "./dom.js";
import { getAlarmTone, listBlockers } from "./format.js";
import { hasCurrentReport, hooks, renderers, state } from "./state.js";
import { describeTowers, listSilentTowers, listTowerAnchors } from "./towers.js";

// Lengths are in CSS pixels.
const margin = 24;
const tapRadius = 16;
const dragThreshold = 5;
const labelHeight = 14;
const labelCharacterWidth = 6.6;
const maxLabelLength = 24;
// With more dots in view, only the important ones are named.
const maxLabelledDots = 150;
// With more dots in view, each square of dotSpacing has one dot, for its most important station.
const [maxDotCount, dotSpacing] = [2500, 11];
const maxLabelCount = 25;
const maxZoom = 256;

const map = getElement("map");
// The viewport shows the point (x, y) of the unit square at its middle.
const viewport = { x: 0.5, y: 0.5, zoom: 1 };
let layout = { revision: null, points: new Map() };
let visibleDots = [];
let renderedSignature = "";

// layOutStations puts each station in the unit square, north up. Those with no location go in rows below.
function layOutStations(stations) {
  const located = stations.filter((station) => station.location);
  const others = stations.filter((station) => !station.location).sort((a, b) => (a.tower ?? "").localeCompare(b.tower ?? ""));
  const columnCount = located.length ? Math.max(8, Math.ceil(Math.sqrt(stations.length))) : Math.ceil(Math.sqrt(others.length));
  const rowsHeight = Math.ceil(others.length / columnCount) / columnCount;
  const locatedHeight = located.length ? 1 : 0;
  const findRange = (axis) => located.reduce(([low, high], { location }) => [Math.min(low, location[axis]), Math.max(high, location[axis])], [Infinity, -Infinity]);
  const [[left, right], [bottom, top]] = [findRange("x"), findRange("y")];
  const span = Math.max(right - left, top - bottom) || 1;
  const scale = 1 / Math.max(locatedHeight + rowsHeight, 1);
  const points = new Map();
  const addPoint = (station, x, y) => points.set(station.name, { x: 0.5 + (x - 0.5) * scale, y: y * scale });
  for (const station of located) addPoint(station, 0.5 + (station.location.x - (left + right) / 2) / span, 0.5 - (station.location.y - (top + bottom) / 2) / span);
  others.forEach((station, index) => addPoint(station, (index % columnCount + 0.5) / columnCount, locatedHeight + (Math.floor(index / columnCount) + 0.5) / columnCount));
  return points;
}

const getScale = () => (Math.min(map.clientWidth, map.clientHeight) - 2 * margin) * viewport.zoom;

// getTones returns the tone of each station that is not simply healthy. Later entries take precedence.
function getTones() {
  const tones = new Map();
  const shown = state.selectedDecision ? [state.selectedDecision] : state.history.decisions;
  for (const name of shown.flatMap(listBlockers)) tones.set(name, "blocker");
  for (const station of state.fleet.stations) if (!hasCurrentReport(station)) tones.set(station.name, "unknown");
  for (const station of state.fleet.stations) if (station.tower_silent) tones.set(station.name, "bad");
  const alarms = [...state.alarms.alarms.filter((alarm) => alarm.decision), ...(state.alarms.acknowledged ?? []),
    ...state.fleet.stations.flatMap((station) => (station.alarms ?? []).map((type) => ({ type, stations: [station.name] })))];
  for (const tone of ["warning", "bad"]) {
    for (const alarm of alarms) if (getAlarmTone(alarm.type) === tone) for (const name of alarm.stations) if (tones.get(name) !== "bad") tones.set(name, tone);
  }
  return tones;
}

// placeLabels names the silent towers and then the dots, wherever a label covers no other label. Only an important one may cover dots.
function placeLabels(towers, dots, radius, width) {
  const cellWidth = labelHeight / 2;
  const listCells = (left, right, top, bottom) => {
    const cells = [];
    for (let x = Math.floor(left / cellWidth); x <= right / cellWidth; x++) {
      for (let y = Math.floor(top / cellWidth); y <= bottom / cellWidth; y++) cells.push(`${x} ${y}`);
    }
    return cells;
  };
  const [labelCells, dotCells] = [new Set(), new Set(dots.flatMap((dot) => listCells(dot.x, dot.x, dot.y, dot.y)))];
  // A silent tower's name stands for those of its stations.
  const isImportant = ({ name, rank }) => rank > 0 && (name === state.selectedStation || !state.stationsByName.get(name).tower_silent);
  return [...towers, ...(dots.length <= maxLabelledDots ? dots : dots.filter(isImportant).slice(0, maxLabelCount))].flatMap((dot) => {
    const characters = [...dot.name];
    const text = characters.length > maxLabelLength ? `${characters.slice(0, maxLabelLength - 1).join("")}…` : dot.name;
    const length = text.length * labelCharacterWidth;
    const gap = Math.max(radius + 5, cellWidth + 1) + (dot.isTower ? cellWidth : 0);
    const verticalGap = gap + labelHeight / 2;
    const candidates = [[dot.x + gap, dot.y], [dot.x - gap - length, dot.y], [dot.x - length / 2, dot.y - verticalGap], [dot.x - length / 2, dot.y + verticalGap]]
      .map(([x, y]) => ({ x, y, cells: listCells(x, x + length, y - labelHeight / 2, y + labelHeight / 2) }))
      .filter(({ x, cells }) => x >= 0 && x + length <= width && !cells.some((cell) => labelCells.has(cell)));
    const chosen = candidates.find(({ cells }) => !cells.some((cell) => dotCells.has(cell))) ?? ((dot.isTower || dot.rank > 1) && candidates[0]);
    if (!chosen) return [];
    for (const cell of chosen.cells) labelCells.add(cell);
    return describe("text", { key: dot.name, class: dot.isTower && "bad", x: Math.round(chosen.x), y: Math.round(chosen.y + 4) }, text);
  });
}

// thinDots takes dots in order of rank. It keeps the selected station and the members, which have rings.
function thinDots(dots, members) {
  const usedSquares = new Set();
  return dots.length <= maxDotCount ? dots : dots.filter(({ name, x, y }) => {
    const square = `${Math.floor(x / dotSpacing)} ${Math.floor(y / dotSpacing)}`;
    return (!usedSquares.has(square) && usedSquares.add(square)) || members.has(name);
  });
}

function renderMap() {
  if (layout.revision !== state.fleet.fleet_revision) layout = { revision: state.fleet.fleet_revision, points: layOutStations(state.fleet.stations) };
  const [width, height, scale, tones, faults] = [map.clientWidth, map.clientHeight, getScale(), getTones(), hooks.getMapFaults()];
  const members = new Set(state.selectedDecision?.members ?? state.group);
  const silentTowers = listSilentTowers(state.fleet.stations);
  const signature = JSON.stringify([layout.revision, silentTowers, width, height, viewport, state.selectedStation, faults.cuts, ...[tones, members, faults.isolated, faults.down].map((set) => [...set])]);
  if (signature === renderedSignature) return;
  renderedSignature = signature;

  const project = (name) => {
    const { x, y } = layout.points.get(name);
    return { x: Math.round(width / 2 + (x - viewport.x) * scale), y: Math.round(height / 2 + (y - viewport.y) * scale) };
  };
  const getRank = (name) => (name === state.selectedStation ? 4 : tones.get(name) === "bad" ? 3 : members.has(name) ? 2 : Number(tones.has(name)));
  const isInView = ({ x, y }) => x >= 0 && x <= width && y >= 0 && y <= height;
  const dotsInView = [...layout.points.keys()].map((name) => ({ name, rank: getRank(name), ...project(name) }))
    .filter(isInView).sort((a, b) => b.rank - a.rank);
  visibleDots = thinDots(dotsInView, members);
  const radius = Math.max(2, Math.min(7, scale / Math.sqrt(layout.points.size) / 5));
  const describeRings = (className, names, extra) => visibleDots.filter((dot) => names.has(dot.name))
    .map(({ name, x, y }) => describe("circle", { key: `${className} ${name}`, class: className, cx: x, cy: y, r: radius + extra }));
  map.classList.toggle("zoomed", viewport.zoom > 1);
  render(map,
    describe("g", null, describeTowers(state.fleet.stations, silentTowers, new Set(dotsInView.map(({ name }) => name)), project)),
    describe("g", null, faults.cuts.filter((pair) => pair.every((name) => layout.points.has(name))).map((pair) => pair.map(project))
      .map(([a, b]) => describe("line", { class: "cut", x1: a.x, y1: a.y, x2: b.x, y2: b.y }))),
    describe("g", null, visibleDots.toReversed().map(({ name, x, y }) => describe("circle", {
      key: name, "data-station": name, class: `dot ${tones.get(name) ?? "good"}`, cx: x, cy: y, r: ["bad", "warning", "blocker"].includes(tones.get(name)) ? Math.max(radius, 4) : radius,
    }, describe("title", null, name)))),
    describe("g", { class: "marks" },
      describeRings("member", members, 3), describeRings("isolated", faults.isolated, 6), describeRings("selected", new Set([state.selectedStation]), 9),
      visibleDots.filter((dot) => faults.down.has(dot.name)).map(({ name, x, y }) => describe("path", { key: name, class: "down", d: `M${x - 8} ${y - 8}l16 16m0 -16l-16 16` }))),
    describe("g", { class: "labels" }, placeLabels(listTowerAnchors(state.fleet.stations, project).filter(isInView), visibleDots, radius, width)));
}

function renderLegend() {
  const entries = [["good", "Healthy"], ["bad", "Alarm"], ["warning", "Warning"], ["blocker", `Caused ${state.selectedDecision ? "this" : "a listed"} NO-GO`],
    ["unknown", "No current report"], ["member", state.selectedDecision ? "Member" : "In the group"], ["tower", "Tower"], ...hooks.legend];
  render(getElement("legend"), entries.map(([className, text]) => describe("li", null, describe("span", { class: `swatch ${className}` }), text)));
}

function moveViewport(x, y, zoom) {
  viewport.zoom = Math.min(Math.max(zoom, 1), maxZoom);
  const clampCoordinate = (value) => (viewport.zoom === 1 ? 0.5 : Math.min(Math.max(value, 0), 1));
  [viewport.x, viewport.y] = [clampCoordinate(x), clampCoordinate(y)];
  renderMap();
}

// zoomToStations shows these stations, with room for their names.
export function zoomToStations(names) {
  const points = names.map((name) => layout.points.get(name)).filter(Boolean);
  if (!points.length) return;
  const [xs, ys] = [points.map((point) => point.x), points.map((point) => point.y)];
  const span = Math.max(Math.max(...xs) - Math.min(...xs), Math.max(...ys) - Math.min(...ys));
  const readableSpan = 7 / Math.sqrt(layout.points.size);
  moveViewport((Math.max(...xs) + Math.min(...xs)) / 2, (Math.max(...ys) + Math.min(...ys)) / 2, 1 / Math.max(span * 1.2, readableSpan));
}

// installMap calls selectStation for a tap on a dot. A tap anywhere else does nothing.
export function installMap(selectStation) {
  renderers.push(renderMap, renderLegend);
  new ResizeObserver(() => state.fleet && renderMap()).observe(map);
  getElement("zoom-in").onclick = () => moveViewport(viewport.x, viewport.y, viewport.zoom * 2);
  getElement("zoom-out").onclick = () => moveViewport(viewport.x, viewport.y, viewport.zoom / 2);
  getElement("zoom-fit").onclick = () => moveViewport(0.5, 0.5, 1);
  let drag = null;
  map.onpointerdown = (event) => { drag = { startX: event.clientX, startY: event.clientY, from: { ...viewport }, hasMoved: false }; };
  map.onpointermove = (event) => {
    if (!drag || !event.buttons) return;
    const [deltaX, deltaY] = [event.clientX - drag.startX, event.clientY - drag.startY];
    drag.hasMoved ||= Math.hypot(deltaX, deltaY) > dragThreshold;
    if (drag.hasMoved) moveViewport(drag.from.x - deltaX / getScale(), drag.from.y - deltaY / getScale(), viewport.zoom);
  };
  map.onclick = (event) => {
    const bounds = map.getBoundingClientRect();
    const getDistance = (dot) => Math.hypot(bounds.left + dot.x - event.clientX, bounds.top + dot.y - event.clientY);
    const [nearest] = visibleDots.filter((dot) => getDistance(dot) <= tapRadius).sort((a, b) => getDistance(a) - getDistance(b));
    if (nearest && !drag?.hasMoved) selectStation(nearest.name);
    drag = null;
  };
}
