// A chart, where the rows suit one: a line over time, or a bar for each of the first rows.

import { element, shape } from "./dom.js";
import { isNumber } from "./table.js";

const WIDTH = 640;
const MOST_BARS = 15;
const MOST_POINTS = 5000;
const brief = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;

/** Null unless the first column names the rows, and a later one measures them. */
export function chart({ columns, rows }) {
  const overTime = columns[0].type.startsWith("timestamp");
  const measures = [...columns.keys()].filter(
    (index) => index > 0 && rows.every((row) => isNumber(row[index]) && row[index] >= 0),
  );
  const names = new Set(rows.map((row) => row[0]));
  if (rows.length < 2 || !measures.length) return null;
  if (overTime && (names.size < rows.length || names.has(null) || rows.length > MOST_POINTS)) return null;

  const options = measures.map((index) => element("option", { value: index, selected: true }, columns[index].name));
  const choice = element("select", { ariaLabel: "The column to chart", onchange: draw }, ...options);
  const extent = overTime || rows.length <= MOST_BARS ? "" : `, first ${MOST_BARS} rows`;
  const caption = element("figcaption", { className: "faint" }, choice, ` by ${columns[0].name}${extent}`);
  const figure = element("figure");

  function draw() {
    const points = rows.map((row) => [row[0], Number(row[choice.value])]);
    const [height, shapes] = overTime ? line(points) : bars(points.slice(0, MOST_BARS));
    const label = "A chart of the table's rows";
    figure.querySelector("svg")?.remove();
    figure.append(shape("svg", { viewBox: `0 0 ${WIDTH} ${height}`, role: "img", "aria-label": label }, ...shapes));
  }

  choice.value = measures.at(-1);
  figure.append(caption);
  draw();
  return figure;
}

const largest = (points) => Math.max(...points.map(([, value]) => value)) || 1;

function bars(points) {
  const labels = points.map(([name]) => String(name).replace(/^(.{29}).{2,}$/s, "$1…"));
  const left = 12 + 6.7 * Math.max(...labels.map((label) => label.length));
  const scale = (WIDTH - left - 50) / largest(points);
  const shapes = points.flatMap(([, value], row) => [
    shape("text", { x: left - 8, y: 20 * row + 13, "text-anchor": "end" }, labels[row]),
    shape("rect", { x: left, y: 20 * row + 2, width: value * scale, height: 14, rx: 2 }),
    shape("text", { x: left + value * scale + 6, y: 20 * row + 13 }, brief(value)),
  ]);
  return [20 * points.length, shapes];
}

function line(points) {
  const [left, top, bottom] = [50, 10, 230];
  const ordered = points.toSorted(([a], [b]) => Date.parse(a) - Date.parse(b));
  const [first, last] = [ordered[0][0], ordered.at(-1)[0]];
  const most = largest(points);
  const x = (time) => left + ((WIDTH - left - 6) * (Date.parse(time) - Date.parse(first))) / (Date.parse(last) - Date.parse(first));
  const y = (value) => bottom - ((bottom - top) * value) / most;
  const shapes = [
    ...[0, most / 2, most].flatMap((value) => [
      shape("line", { x1: left, x2: WIDTH, y1: y(value), y2: y(value) }),
      shape("text", { x: left - 6, y: y(value) + 4, "text-anchor": "end" }, brief(value)),
    ]),
    shape("polyline", { points: ordered.map(([time, value]) => `${x(time)},${y(value)}`).join(" ") }),
    ...ordered.map(([time, value]) => shape("circle", { cx: x(time), cy: y(value), r: 2 }, shape("title", {}, `${time}: ${value}`))),
    shape("text", { x: left, y: bottom + 16 }, first),
    shape("text", { x: WIDTH, y: bottom + 16, "text-anchor": "end" }, last),
  ];
  return [bottom + 20, shapes];
}
