// Decides what chart suits an answer, and arranges its rows into series. Nothing here touches the page.

import { boundsOf, readBucket, readRange } from "../question/time-range.js";
import { isMeasure, isTimestamp } from "./columns.js";

export const MOST_SERIES = 8;
export const MOST_BARS = 15;
const MOST_BUCKETS = 5000;
const WIDEST_RATIO = 15;

/**
 * Returns which columns of the answer a chart can use, by their indexes, or null if the rows do not suit one.
 * `time` is the time axis, if there is one. The `labels` name a series, or else a bar. The `measures` are the numbers.
 */
export function chartable({ sql, columns, rows }) {
  const indexes = [...columns.keys()];
  const varies = (index) => rows.some((row) => String(row[index]) !== String(rows[0][index]));
  const measures = indexes.filter((index) => isMeasure(columns[index]));
  const times = indexes.filter((index) => isTimestamp(columns[index]) && rows.some((row) => row[index] !== null));
  const time = times[0] === 0 || (times.length === 1 && readBucket(sql)) ? times[0] : undefined;
  const labels = indexes.filter((index) => !measures.includes(index) && !times.includes(index) && varies(index));
  // In `SELECT packets, count(*) … GROUP BY 1`, the first number names the rows.
  if (time === undefined && !labels.length && measures[0] === 0) labels.push(measures.shift());
  // One bucket still shows when, within the question's range, something happened.
  const fewestRows = time !== undefined && readBucket(sql) ? 1 : 2;
  if (rows.length < fewestRows || !measures.length || (time === undefined && !labels.length)) return null;

  // Single records are no series, and the largest few would pass for all of them.
  const names = new Set(rows.map((row) => labelOf(row, labels)));
  if (time !== undefined && names.size > MOST_SERIES && !/\bGROUP\s+BY\b/i.test(sql)) return null;

  // Two rows for one point would have to be added up, which is wrong for averages and distinct counts.
  const points = new Set(rows.map((row) => `${row[time]} ${labelOf(row, labels)}`));
  return time !== undefined && points.size < rows.length ? null : { time, labels, measures };
}

/**
 * Whether the measures can share an axis. Flows and their bytes cannot, since the flows would lie flat on it.
 *
 * @param {{rows: unknown[][]}} answer
 * @param {number[]} measures
 */
export function areAlikeInSize({ rows }, measures) {
  const peaks = measures.map((index) => rows.reduce((peak, row) => Math.max(peak, Math.abs(Number(row[index]))), 0));
  return Math.max(...peaks) <= WIDEST_RATIO * Math.min(...peaks.filter(Boolean));
}

const labelOf = (row, labels) => labels.map((index) => row[index] ?? "NULL").join(" · ");

const numberOf = (value) => (value === null ? null : Number(value));

/** Returns the first rows as bars. Each is named by as few of the label columns as tell the bars apart. */
export function ranking({ columns, rows }, { labels }, measures) {
  const first = rows.slice(0, MOST_BARS);
  const namesBy = (howMany) => first.map((row) => labelOf(row, labels.slice(0, howMany)));
  const candidates = labels.map((_, index) => namesBy(index + 1));
  return {
    names: candidates.find((names) => new Set(names).size === names.length) ?? candidates.at(-1),
    series: measures.map((index) => ({ name: columns[index].name, values: first.map((row) => numberOf(row[index])) })),
  };
}

/**
 * Returns the rows as series over time: one for each label and measure, the largest first.
 * Every bucket of the question's range has a place in `times`. Where it has no row its value is null, which is a gap.
 * `bucket` is 0 if the times are not in buckets. `partial` has the indexes of the buckets that the range or `as_of` cuts short.
 */
export function timeSeries(answer, { time, labels }, measures) {
  const rows = answer.rows.filter((row) => Number.isFinite(Date.parse(row[time])));
  const present = [...new Set(rows.map((row) => Date.parse(row[time])))].sort((a, b) => a - b);
  const { times, bucket, partial } = timeAxis(answer, present);
  const total = (group) => group.reduce((sum, row) => sum + Math.abs(Number(row[measures[0]])), 0);
  const groups = [...Map.groupBy(rows, (row) => labelOf(row, labels))]
    .map(([label, group]) => ({ label, group, size: total(group) }))
    .sort((a, b) => b.size - a.size);
  const series = groups.slice(0, MOST_SERIES).flatMap(({ label, group }) => {
    const byTime = new Map(group.map((row) => [Date.parse(row[time]), row]));
    return measures.map((index) => ({
      name: labels.length ? label : answer.columns[index].name,
      values: times.map((at) => numberOf(byTime.get(at)?.[index] ?? null)),
    }));
  });
  // In order of their names, so that a series keeps its colour from one answer to the next.
  if (labels.length) series.sort((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));
  return { times, bucket, partial, series, groups: groups.length };
}

function timeAxis({ sql, as_of }, present) {
  const [first, last] = [present[0], present.at(-1)];
  const step = present.reduce((divisor, at) => greatestCommonDivisor(divisor, at - first), 0);
  const stated = readBucket(sql);
  const bucket = stated && step % stated === 0 ? stated : step;
  const fits = (start, end) => bucket > 0 && (end - start) / bucket < MOST_BUCKETS;
  if (!fits(first, last)) return { times: present, bucket: 0, partial: [] };

  // The axis spans the question's range, unless the rows lie outside it, as when shifted to another zone.
  const range = readRange(sql);
  const { from, to } = range ? boundsOf(range, Date.parse(as_of)) : {};
  const spansRange = range && fits(from, to) && first + bucket > from && last <= to + bucket;
  const start = spansRange ? first - Math.ceil((first - from) / bucket) * bucket : first;
  const end = spansRange ? Math.max(to, last + 1) : last + 1;
  const times = Array.from({ length: Math.ceil((end - start) / bucket) }, (_, index) => start + index * bucket);
  const cuts = [Date.parse(as_of), ...(spansRange ? [from, to] : [])];
  const isCut = (at) => cuts.some((cut) => at < cut && cut < at + bucket) || (spansRange && at >= to);
  const partial = [...times.keys()].filter((index) => isCut(times[index]));
  return { times, bucket, partial };
}

const greatestCommonDivisor = (a, b) => (b === 0 ? a : greatestCommonDivisor(b, a % b));
