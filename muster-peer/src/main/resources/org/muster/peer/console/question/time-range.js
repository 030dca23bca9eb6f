// Reads and rewrites the time range in a question's text.
//
// The range is kept nowhere but in the SQL. So a saved question, a link and the command line all mean the same as the
// console does. A range is `{last}`, which is a length that ends now, or `{from, to}`. All are in milliseconds.

import { DAY, duration, HOUR, MINUTE, SECOND, UNITS } from "../format.js";

/** Matches `INTERVAL '15 minutes'` and `INTERVAL '15' MINUTE`, unless they are only a part of a longer expression. */
const INTERVAL = String.raw`INTERVAL\s+'?(?<amount>\d+)'?\s*(?<unit>second|minute|hour|day)s?\b'?(?!'|\s*[-+*/\d])`;
const COLUMN = String.raw`(?<!\bNOT\s+)(?<![\w.])(?<column>(?:\w+\.)?ts)`;
const RELATIVE = String.raw`>=?\s*now\(\)\s*-\s*${INTERVAL}`;
const ABSOLUTE = String.raw`>=\s*'(?<from>[-\d :.]+)'\s+AND\s+\k<column>\s*<\s*'(?<to>[-\d :.]+)'`;

/** Comments and texts match too, with no `column`, so that nothing within them is taken for a range. */
const PASSED_OVER = String.raw`--.*|/\*[^]*?\*/|'[^']*'|"[^"]*"`;
const RANGE = new RegExp(String.raw`${COLUMN}\s*(?:${RELATIVE}|${ABSOLUTE})|${PASSED_OVER}`, "gi");
const BUCKET = new RegExp(
  String.raw`time_bucket\(\s*${INTERVAL}|date_trunc\(\s*'(?<whole>second|minute|hour|day)'`,
  "gi",
);

/** The parts of a plain series, in which `@` stands for the bucket. Any name but these may speak of a bucket's length. */
const NAME = String.raw`(?:total_)?(?:bucket|time|ts|[a-z]|total|count|flows|events|bytes|packets|sites|sources|hosts)`;
const TOTAL = String.raw`(?:count|sum|min|max|avg)\((?:\*|(?:DISTINCT )?[\w.]+)\)`;
const RESULT = String.raw`(?:[\w.]+|(?:@|${TOTAL})(?: (?:AS )?${NAME})?)`;
const ROWS = String.raw`(?:flows|firewall)\b(?:(?!\b(?:SELECT|GROUP|HAVING|ORDER|LIMIT|OFFSET|FETCH)\b)[^@])*`;
const KEY = String.raw`(?:@|[\w.]+)(?: ASC| DESC)?`;
const listOf = (item) => `${item}(?:,${item})*`;
const PLAIN_SERIES = new RegExp(
  `^SELECT (?=(?:(?! FROM ).)*@)${listOf(RESULT)} FROM ${ROWS}(?: GROUP BY ${listOf(KEY)})?(?: ORDER BY ${listOf(KEY)})?;?$`,
  "i",
);

/** Lengths of time that suit a bucket, or the gap between an axis's labels. */
const ROUND_LENGTHS = [
  10 * SECOND,
  30 * SECOND,
  MINUTE,
  2 * MINUTE,
  5 * MINUTE,
  10 * MINUTE,
  30 * MINUTE,
  HOUR,
  3 * HOUR,
  6 * HOUR,
  12 * HOUR,
  DAY,
];
const MOST_BUCKETS = 90;

const intervalOf = ({ amount = 1, unit, whole }) => amount * UNITS[(unit ?? whole).toLowerCase()];
const parseLiteral = (text) => Date.parse(`${text.replace(" ", "T")}${text.includes(":") ? "Z" : ""}`);
const literal = (millis) =>
  `'${new Date(millis)
    .toISOString()
    .replace("T", " ")
    .replace(/(\.000)?Z/, "")}'`;
const lengthOf = (range) => range.last ?? range.to - range.from;

/** Returns the one range that the question reads. It is null if there is none, or if the question compares several. */
export function readRange(sql) {
  const found = [...sql.matchAll(RANGE)].filter(({ groups }) => groups.column);
  const ranges = found.map(({ groups }) =>
    groups.from ? { from: parseLiteral(groups.from), to: parseLiteral(groups.to) } : { last: intervalOf(groups) },
  );
  const agree = new Set(ranges.map((range) => JSON.stringify(range))).size === 1;
  const rest = sql.replace(RANGE, (text) => (text.startsWith("'") ? "''" : ""));
  const hasOtherBounds = /[<>]=?\s*now\(|\bts\s*([<>]=?|BETWEEN)\s*(now|'|TIMESTAMP)/i.test(rest);
  return agree && !hasOtherBounds && lengthOf(ranges[0]) > 0 ? ranges[0] : null;
}

/** Whether the question only gives totals for each bucket, and so means the same with buckets of any length. */
function isPlainSeries(sql) {
  const code = sql
    .replace(BUCKET, "@(")
    .replace(/'[^']*'|--.*/g, " ")
    .replace(/\s+/g, " ")
    .replace(/ ?, ?/g, ",")
    .replace(/@\(,(\w+\.)?ts ?\)/gi, "@");
  return PLAIN_SERIES.test(code.trim());
}

/** Returns the question over another range. A plain series' buckets are refitted, if they fitted the old range. */
export function withRange(sql, range) {
  const fitting = isPlainSeries(sql) ? bucketFor(readRange(sql)) : null;
  return sql
    .replace(RANGE, (text, ...match) => (match.at(-1).column ? condition(match.at(-1).column, range) : text))
    .replace(BUCKET, (text, ...match) =>
      intervalOf(match.at(-1)) === fitting ? `time_bucket(INTERVAL '${duration(bucketFor(range))}'` : text,
    );
}

/** Returns the SQL that holds a column to the range. */
export function condition(column, { last, from, to }) {
  if (last) return `${column} >= now() - INTERVAL '${duration(last)}'`;
  const bounds = [isFinite(from) && `${column} >= ${literal(from)}`, isFinite(to) && `${column} < ${literal(to)}`];
  return bounds.filter(Boolean).join(" AND ") || "true";
}

/** Returns the range's start and end, for a question whose `now()` is given. */
export const boundsOf = ({ last, from, to }, now) => (last ? { from: now - last, to: now } : { from, to });

/** Returns the shortest round length that cuts a span into at most so many parts. */
export const roundLength = (span, mostParts) =>
  ROUND_LENGTHS.find((length) => span / length <= mostParts) ?? Math.ceil(span / mostParts / DAY) * DAY;

/** A range without an end reaches as far as its `asOf`, if it has one. */
export function bucketFor(range) {
  const length = lengthOf(range.to === Infinity ? { ...range, to: range.asOf } : range);
  return isFinite(length) ? roundLength(length, MOST_BUCKETS) : HOUR;
}

/** Returns the length of the question's time buckets, or null if it has none or several. */
export function readBucket(sql) {
  const lengths = new Set([...sql.matchAll(BUCKET)].map(({ groups }) => intervalOf(groups)));
  return lengths.size === 1 ? [...lengths][0] : null;
}
