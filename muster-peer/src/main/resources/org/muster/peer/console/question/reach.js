// Which logs a question reads, and between which times. What cannot be read here sets no bound, so the span may be
// wider than the question's, but never narrower.
import { DAY, HOUR, MINUTE, SECOND, UNITS } from "../format.js";

/**
 * @typedef {{from: number, to: number}} Span either end may be infinite
 * @typedef {{text: string, depth: number}} Token
 */

export const LOGS = ["flows", "firewall"];

const TOKEN = /--.*|\/\*[^]*?\*\/|\$\$[^]*?\$\$|'(?:[^']|'')*'|"[^"]*"|\w+|[<>=!]+|::|\S/g;
const END_OF_WHERE = /^(select|group|having|window|order|limit|offset|fetch|union|intersect|except|;)$/;
const LITERAL = /^(?:timestamp(?:tz)? )?'(\d{4}-\d\d-\d\d)(?:[ t]([\d:.]+)(z|[-+]\d\d:\d\d)?)?'(?: :: timestamp(?:tz)?)?$/;
const RELATIVE = /^(?:now \( \)|current_timestamp)((?: - .*)?)$/;
const INTERVAL = /^(?:interval '([^']*)'(?: ([a-z]+))?|'([^']*)' :: interval|cast \( '([^']*)' as interval \))$/;
const AMOUNT = /(\d+(?:\.\d+)?) *([a-z]+)|(\d+):(\d\d)(?::(\d\d))?|\S/g;
const TRUNCATED = /^date_trunc \( '(second|minute|hour|day)' , ([^,]*) \)$/;
const ACROSS_ROWS = /^(having|over|limit|offset|fetch|union|intersect|except)$/;

/** @type {Record<string, number>} */
const LENGTHS = { ...UNITS, week: 7 * DAY, sec: SECOND, min: MINUTE, hr: HOUR, h: HOUR, d: DAY };

/**
 * @param {string} sql
 * @param {number} now
 * @returns {Span & {logs: string[]}}
 */
export function reachOf(sql, now) {
  const tokens = tokensOf(sql);
  const scans = [...tokens.keys()].filter((at) => isScan(tokens, at));
  // The rows of an earlier answer may be of any log and time.
  if (!scans.length || /muster_answer/i.test(sql)) return { logs: LOGS, from: -Infinity, to: Infinity };
  const spans = scans.map((at) => spanOfScan(tokens.slice(at), now));
  return {
    logs: LOGS.filter((log) => scans.some((at) => tokens[at].text === log)),
    from: Math.min(...spans.map(({ from }) => from)),
    to: Math.max(...spans.map(({ to }) => to)),
  };
}

/**
 * Whether the answers of two sets of sites, side by side, say all that one answer over both would. That holds if one
 * table is read once, and no row is kept or valued by the rows of other sites. What is not plainly so does not pass.
 *
 * @param {string} sql
 */
export function addsUpOverSites(sql) {
  const tokens = tokensOf(sql);
  const isLookUp = (/** @type {number} */ at) => tokens[at].text === "sites" && tokens[at - 1].text === "join";
  const scans = [...tokens.keys()].filter((at) => isScan(tokens, at, [...LOGS, "blocklist", "sites"]) && !isLookUp(at));
  const texts = tokens.map(({ text }) => text);
  return (
    scans.length === 1 &&
    tokens[scans[0]].depth === 0 &&
    !texts.some((text) => ACROSS_ROWS.test(text)) &&
    !/\( distinct |\b(left|right|full)( outer)? join /.test(texts.join(" "))
  );
}

/** @param {string} sql */
function tokensOf(sql) {
  let depth = 0;
  return [...(sql.toLowerCase().match(TOKEN) ?? [])]
    .filter((text) => !/^(--|\/\*)/.test(text))
    .map((text) => {
      if (["(", "case"].includes(text)) return { text, depth: ++depth };
      return { text: text.replace(/^"(flows|firewall|blocklist|sites|ts)"$/, "$1"), depth: [")", "end"].includes(text) ? depth-- : depth };
    });
}

/**
 * @param {Token[]} tokens
 * @param {number} at
 */
function isScan(tokens, at, tables = LOGS) {
  const { text, depth } = tokens[at];
  if (!tables.includes(text) || !/^(from|join|table|[,.(])$/.test(tokens[at - 1]?.text)) return false;
  const clauses = tokens.slice(0, at).filter((token) => token.depth === depth && /^(select|from|by)$/.test(token.text));
  return tokens[at - 1].text !== "," || clauses.at(-1)?.text === "from";
}

/**
 * Only the bounds that its own WHERE joins by AND hold for all of a scan's rows.
 *
 * @param {Token[]} tokens from the log's name on
 * @param {number} now
 * @returns {Span}
 */
function spanOfScan([log, ...rest], now) {
  const alias = rest[rest[0]?.text === "as" ? 1 : 0]?.text;
  const span = { from: -Infinity, to: Infinity };
  /** @type {string[]} */
  const tests = [];
  for (const { text, depth } of rest) {
    const word = depth === log.depth ? text : "";
    if (depth < log.depth || word === ")" || END_OF_WHERE.test(word)) break;
    if (word === "or" && tests.length) return span;
    const isBetween = / between (?!.* and )/.test(tests.at(-1) ?? "");
    if (word === "where" || (word === "and" && tests.length && !isBetween)) tests.push("");
    else if (tests.length) tests[tests.length - 1] += ` ${text}`;
  }
  for (const test of tests) {
    const [, table = alias, operator, value] = test.match(/^ (?:(\w+) \. )?ts (>=?|<=?|between) (.*)$/) ?? [];
    if (!operator || ![alias, log.text].includes(table)) continue;
    const [first, last = first] = (operator === "between" ? value.split(" and ") : [value]).map((at) => instant(at, now));
    if (operator[0] !== "<" && first > span.from) span.from = first;
    if (operator[0] !== ">" && last < span.to) span.to = last + Number(operator !== "<");
  }
  return span;
}

/**
 * Returns NaN if the text is no plain time.
 *
 * @param {string} text
 * @param {number} now
 * @returns {number}
 */
function instant(text, now) {
  const [, whole, inner] = text.match(TRUNCATED) ?? [];
  if (whole) return Math.floor(instant(inner, now) / LENGTHS[whole]) * LENGTHS[whole];
  const [isRelative, less] = text.match(RELATIVE) ?? [];
  if (isRelative) return less.split(" - ").slice(1).reduce((time, interval) => time - lengthOf(interval), now);
  const [, day, clock = "00:00", offset = "z"] = text.match(LITERAL) ?? [];
  return day ? Date.parse(`${day}T${clock}${offset}`.toUpperCase()) : NaN;
}

/**
 * Returns NaN if the text is no plain interval.
 *
 * @param {string} text
 */
function lengthOf(text) {
  const written = text.match(INTERVAL)?.slice(1).join(" ");
  const lengths = [...(written ?? "?").matchAll(AMOUNT)].map(([, amount, unit, hours, minutes, seconds = "0"]) =>
    unit
      ? Number(amount) * LENGTHS[unit.replace(/s$/, "")]
      : Number(hours) * HOUR + Number(minutes) * MINUTE + Number(seconds) * SECOND,
  );
  return lengths.reduce((sum, length) => sum + length, 0);
}
