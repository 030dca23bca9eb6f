// Draws an answer with Chart.js: series over time, or a bar for each of its first rows.

import "chart.js";
import { element, emit, select } from "../dom.js";
import { count, DAY, MINUTE, time, timeSpan, zone, zoneOffset } from "../format.js";
import { bucketFor, readRange, roundLength, withRange } from "../question/time-range.js";
import { areAlikeInSize, chartable, MOST_BARS, MOST_SERIES, ranking, timeSeries } from "./series.js";

/** The library's bundle exports nothing, and defines this global instead. */
const { Chart } = globalThis;

/** Each colour can be told from its neighbours by the colour-blind, and shows on both backgrounds. */
const COLOURS = ["#1f9e83", "#e08a1e", "#4c8be0", "#cc6ba8", "#8a9a2a", "#8d75d8", "#d65a4a", "#7d8b94"];
const GRID_COLOUR = "#80808030";
const MOST_TIME_LABELS = 10;
const LEAST_DRAG_PIXELS = 6;

const brief = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;

/** The chart on the page. The library keeps each one, with its rows, until it is destroyed. */
let drawn = null;

/** Returns a figure with the chart and its controls, or null if the rows do not suit a chart. */
export function chart(answer) {
  const shape = chartable(answer);
  if (!shape) return null;
  const overTime = shape.time !== undefined;
  const isSplit = overTime && shape.labels.length > 0;
  const choices = shape.measures.map((index) => [index, answer.columns[index].name]);
  if (!isSplit && choices.length > 1) choices.push([shape.measures.join(), "all columns"]);
  const measure = select(choices, { id: "chart-measure", ariaLabel: "The column to chart", onchange: draw });
  const showsAll = overTime && !isSplit && areAlikeInSize(answer, shape.measures);
  measure.value = showsAll ? choices.at(-1)[0] : rankedBy(answer, shape.measures);
  const styles = [
    ["bar", isSplit ? "stacked bars" : "bars"],
    ["line", "lines"],
  ];
  const style = select(styles, {
    id: "chart-style",
    ariaLabel: "The kind of chart",
    onchange: draw,
    hidden: !overTime,
  });
  style.value = measure.value.includes(",") ? "line" : "bar";
  const note = element("span", { className: "faint" });
  const canvas = element("canvas", { role: "img", ariaLabel: "A chart of the table's rows" });
  const frame = element("div", { className: "frame" }, canvas);
  const canZoom = overTime && readRange(answer.sql) !== null;
  if (canZoom) zoomOnDrag(frame, (range) => emit("follow-up", { sql: withRange(answer.sql, range) }));

  function draw() {
    const measures = measure.value.split(",").map(Number);
    let configuration;
    if (overTime) {
      const data = timeSeries(answer, shape, measures);
      configuration = overTimeConfiguration(data, style.value, isSplit);
      note.textContent = [
        `Times are in ${zone.get()}.`,
        data.groups > MOST_SERIES ? `Only the ${MOST_SERIES} largest of ${count(data.groups)} series are drawn.` : "",
        canZoom ? "Drag to ask about a shorter range." : "",
      ].join(" ");
    } else {
      const data = ranking(answer, shape, measures);
      configuration = rankingConfiguration(data);
      frame.style.height = `${50 + data.names.length * (12 + 12 * measures.length)}px`;
      note.textContent = answer.rows.length > MOST_BARS ? `The first ${MOST_BARS} rows` : "";
    }
    Chart.defaults.color = getComputedStyle(document.body).color;
    Chart.defaults.font.family = getComputedStyle(document.body).fontFamily;
    Chart.defaults.borderColor = GRID_COLOUR;
    drawn?.destroy();
    drawn = new Chart(canvas, configuration);
  }

  // The library measures the canvas, so it must wait until the caller has put the figure on the page.
  queueMicrotask(draw);
  const caption = element("figcaption", { className: "bar" }, measure, style, note);
  return element("figure", { className: overTime ? "over-time" : "ranking" }, caption, frame);
}

/** Returns the measure that the question sorts by, or else its first one. */
function rankedBy({ sql, columns }, measures) {
  const key = [...sql.matchAll(/ORDER\s+BY\s+(\w+)/gi)].at(-1)?.[1];
  return measures.find((index) => key === columns[index].name || key === String(index + 1)) ?? measures[0];
}

function dataset({ name }, index, data) {
  const colour = COLOURS[index % COLOURS.length];
  return { label: name, data, backgroundColor: colour, borderColor: colour };
}

/** The library would take an entry's colour from the series' first bar, which may be a pale one. */
const legendEntries = (owner) =>
  Chart.defaults.plugins.legend.labels
    .generateLabels(owner)
    .map((entry) => ({ ...entry, fillStyle: entry.strokeStyle }));

/** Returns the labels of the axis of values. Where all values are whole, so are the labels. */
function valueTicks(series) {
  const areWhole = series.every(({ values }) => values.every((value) => Number.isInteger(value ?? 0)));
  return { callback: brief, maxRotation: 0, precision: areWhole ? 0 : undefined };
}

function commonOptions(series, tooltipCallbacks = {}) {
  return {
    animation: false,
    maintainAspectRatio: false,
    locale: "en",
    plugins: {
      legend: {
        display: series.length > 1,
        position: "bottom",
        labels: { boxWidth: 12, generateLabels: legendEntries },
      },
      tooltip: { callbacks: tooltipCallbacks },
    },
  };
}

function rankingConfiguration({ names, series }) {
  const shorten = (index) => names[index].replace(/^(.{39}).{2,}$/s, "$1…");
  return {
    type: "bar",
    data: { labels: names, datasets: series.map((one, index) => dataset(one, index, one.values)) },
    options: {
      ...commonOptions(series),
      indexAxis: "y",
      scales: {
        x: { position: "top", ticks: valueTicks(series) },
        y: { grid: { display: false }, ticks: { callback: shorten, autoSkip: false } },
      },
    },
  };
}

/** A bucket's bar or point stands at its middle, so that the bar covers the time that it counts. */
function overTimeConfiguration({ times, bucket, partial, series }, type, isSplit) {
  const stacked = isSplit && type === "bar";
  const [min, max] = [times[0], times.at(-1) + bucket];
  const step = roundLength(max - min, MOST_TIME_LABELS);
  const points = ({ values }) => values.map((y, index) => ({ x: times[index] + bucket / 2, y }));
  const title = ([{ dataIndex }]) =>
    bucket
      ? timeSpan(times[dataIndex], times[dataIndex] + bucket) + (partial.includes(dataIndex) ? " (partial)" : "")
      : time(times[dataIndex]);
  const datasets = series.map((one, index) => withPartialBuckets(dataset(one, index, points(one)), partial));
  return {
    type,
    data: { datasets },
    options: {
      ...commonOptions(series, { title }),
      interaction: { mode: "index", intersect: false },
      datasets: {
        // A line stops at a bucket without a row. Times that are not in buckets are only points.
        line: { spanGaps: false, showLine: bucket > 0, borderWidth: 1.5, pointRadius: times.length > 200 ? 1 : 2 },
        bar: bucket ? { categoryPercentage: 0.9, barPercentage: 1 } : { barThickness: 2 },
      },
      scales: {
        x: {
          type: "linear",
          min,
          max,
          stacked,
          offset: false,
          grid: { offset: false },
          afterBuildTicks: (axis) => (axis.ticks = roundTimes(min, max, step).map((value) => ({ value }))),
          ticks: { callback: (value) => axisLabel(value, step), maxRotation: 0 },
        },
        y: { beginAtZero: true, stacked, ticks: valueTicks(series) },
      },
    },
  };
}

/** Makes the buckets that the range cuts short pale or dashed, so that they do not pass for a drop in traffic. */
function withPartialBuckets(drawing, partial) {
  const colour = drawing.backgroundColor;
  return {
    ...drawing,
    backgroundColor: ({ dataIndex }) => (partial.includes(dataIndex) ? `${colour}60` : colour),
    segment: {
      borderDash: ({ p0DataIndex, p1DataIndex }) =>
        partial.includes(p0DataIndex) || partial.includes(p1DataIndex) ? [3, 3] : undefined,
    },
  };
}

/** Returns the times between two others that are multiples of the step, on the clock of the chosen zone. */
function roundTimes(min, max, step) {
  const first = Math.ceil((min + zoneOffset(min)) / step) * step - zoneOffset(min);
  return Array.from({ length: Math.floor((max - first) / step) + 1 }, (_, index) => first + index * step);
}

function axisLabel(millis, step) {
  const [day, clock] = time(millis).split(" ");
  if (step >= DAY || clock === "00:00:00") return day;
  return step < MINUTE ? clock : clock.slice(0, 5);
}

/** Lets the analyst drag across the chart, and reports the range of time that the drag covered. */
function zoomOnDrag(frame, onRange) {
  const selection = element("div", { className: "selection", hidden: true });
  frame.append(selection);
  frame.onpointerdown = (down) => {
    const { left, right, top, bottom } = drawn.chartArea;
    if (down.button !== 0 || down.offsetY > bottom) return;
    const position = ({ clientX }) => Math.min(right, Math.max(left, clientX - frame.getBoundingClientRect().left));
    const ends = (event) => [position(down), position(event)].sort((a, b) => a - b);
    frame.setPointerCapture(down.pointerId);
    frame.onpointermove = (move) => {
      const [start, end] = ends(move);
      Object.assign(selection.style, {
        left: `${start}px`,
        width: `${end - start}px`,
        top: `${top}px`,
        height: `${bottom - top}px`,
      });
      selection.hidden = false;
    };
    frame.onlostpointercapture = () => {
      frame.onpointermove = frame.onpointerup = null;
      selection.hidden = true;
    };
    frame.onpointerup = (up) => {
      const [start, end] = ends(up);
      if (end - start >= LEAST_DRAG_PIXELS)
        onRange(roundRange(drawn.scales.x.getValueForPixel(start), drawn.scales.x.getValueForPixel(end)));
    };
  };
}

/** Widens a range to round times, so that its first and last buckets are whole. */
function roundRange(from, to) {
  const step = bucketFor({ from, to });
  return { from: Math.floor(from / step) * step, to: Math.ceil(to / step) * step };
}
