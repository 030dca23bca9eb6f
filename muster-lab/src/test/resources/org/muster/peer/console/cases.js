// Runs in the page. It checks the console's functions that touch no page, and returns the cases that fail.

const { readRange, withRange } = await import("/console/question/time-range.js");
const { chartable, ranking, timeSeries } = await import("/console/answer/series.js");
const { rangeToFollow } = await import("/console/answer/pivots.js");
const { sortKey } = await import("/console/answer/columns.js");
const { Numeral } = await import("/console/api.js");

const MINUTE = 60_000;
const failures = [];

function check(name, actual, expected) {
  if (JSON.stringify(actual) !== JSON.stringify(expected)) failures.push(`${name}: ${JSON.stringify(actual)}`);
}

const recent = "ts >= now() - INTERVAL '15 minutes'";
for (const [where, range] of [
  [recent, { last: 15 * MINUTE }],
  ["f.ts > NOW() - interval '15' minute AND x", { last: 15 * MINUTE }],
  [`${recent} AND x IN (SELECT x FROM firewall w WHERE w.${recent})`, { last: 15 * MINUTE }],
  ["ts >= '1970-01-01' AND ts < '1970-01-01 00:01'", { from: 0, to: MINUTE }],
  // To rewrite any of these would change more than its range.
  [`${recent} AND ts < now() - INTERVAL '5 minutes'`, null],
  [`${recent} OR ts >= now() - INTERVAL '1 hour'`, null],
  [`${recent} HAVING max(ts) < now() - INTERVAL '5 minutes'`, null],
  [`NOT ${recent}`, null],
  [`${recent} - INTERVAL '1 day'`, null],
  ["ts >= now() - INTERVAL '1 hour 30 minutes'", null],
  ["last_ts >= now() - INTERVAL '1 hour'", null],
  ["true", null],
]) {
  check(where, readRange(`SELECT 1 FROM flows WHERE ${where}`), range);
}

const histogram = (bucket, where) => `SELECT time_bucket(INTERVAL '${bucket}', ts) FROM flows WHERE ${where}`;
const lastDay = "ts >= now() - INTERVAL '1 day'";
check(
  "a fitted bucket",
  withRange(histogram("10 seconds", recent), { last: 1440 * MINUTE }),
  histogram("30 minutes", lastDay),
);
check(
  "a chosen bucket",
  withRange(histogram("3 minutes", recent), { last: 1440 * MINUTE }),
  histogram("3 minutes", lastDay),
);

const perBucket = (columns, where, more = "") =>
  `SELECT date_trunc('minute', ts)${columns} FROM flows WHERE ${where} AND src_ip <<= '10.0.0.0/8' GROUP BY 1${more}`;
const lastHour = "ts >= now() - INTERVAL '1 hour'";
for (const [columns, more] of [
  [", sum(bytes) / 60"],
  [", count(*) * 60"],
  [", div(count(*), 60)"],
  [", count(*) AS per_minute"],
  [" + INTERVAL '1 minute', count(*)"],
  [", avg(count(*)) OVER (ORDER BY 1 ROWS 4 PRECEDING)"],
  [", count(*) FILTER (WHERE ts >= date_trunc('minute', now()))"],
  [", count(*)", " HAVING count(*) > 100"],
  [", sum(bytes) AS bytesPerMinute"],
  [", sum(bytes) AS bytes_1m"],
  [", sum(bytes)", " ORDER BY 2 DESC LIMIT 1"],
]) {
  const refitted = withRange(perBucket(columns, lastHour, more), { last: 1440 * MINUTE });
  check("a bucket whose length matters", refitted, perBucket(columns, lastDay, more));
}
const peak = (where) => `SELECT max(n) FROM (${perBucket(", count(*) AS n", where)}) t`;
check("the peak of buckets", withRange(peak(lastHour), { last: 1440 * MINUTE }), peak(lastDay));
const active = (where) => `SELECT src_ip, count(DISTINCT date_trunc('minute', ts)) FROM flows WHERE ${where} GROUP BY 1`;
check("a count of buckets", withRange(active(lastHour), { last: 1440 * MINUTE }), active(lastDay));
check(
  "the bucket of plain totals",
  withRange(perBucket(", count(*), sum(bytes)", lastHour), { last: 1440 * MINUTE }),
  perBucket(", count(*), sum(bytes)", lastDay).replace("date_trunc('minute'", "time_bucket(INTERVAL '30 minutes'"),
);

const afterAnHour = { sql: `SELECT 1 FROM flows WHERE ${recent}`, as_of: "1970-01-01T01:00:00.000Z" };
check("a pivot from a new answer", rangeToFollow(afterAnHour, 61 * MINUTE), { last: 15 * MINUTE });
check("a pivot from an old answer", rangeToFollow(afterAnHour, 600 * MINUTE), { from: 45 * MINUTE, to: 60 * MINUTE });
for (const [length, minutes] of [
  ["'10 minutes'::interval", 10],
  ["CAST('10 min' AS interval)", 10],
  ["INTERVAL '10' MINUTE", 10],
  ["INTERVAL '0.5 hours 10 mins'", 40],
  ["INTERVAL '5 minutes' - '00:15:00'::interval", 20],
  ["INTERVAL '10 minutes' * 2", undefined],
  ["INTERVAL '10 minutes ago'", undefined],
  ["INTERVAL '1 month 10 minutes'", undefined],
]) {
  const sql = `SELECT 1 FROM flows WHERE ts >= now() - ${length}`;
  check(sql, rangeToFollow({ ...afterAnHour, sql }, 61 * MINUTE).last, minutes && minutes * MINUTE);
}

/** Makes an answer from columns such as `kind text`. */
function answer(sql, columns, rows) {
  const described = columns.map((column) => ({ name: column.split(" ")[0], type: column.split(" ")[1] }));
  return { sql, as_of: "2027-01-04T13:05:00.000Z", columns: described, rows };
}
const at = (minute) => `2027-01-04T13:0${minute}:00.000Z`;
const byMinute = histogram("1 minute", "ts >= now() - INTERVAL '5 minutes'");

const byKind = answer(
  byMinute,
  ["minute timestamp", "kind text", "flows bigint"],
  [
    [at(1), "isp", 5],
    [at(3), "isp", 0],
    [at(3), "hospital", 7],
  ],
);
check("a bucket without a row is a gap, and a zero is not", timeSeries(byKind, chartable(byKind), [2]).series, [
  { name: "hospital", values: [null, null, null, 7, null] },
  { name: "isp", values: [null, 5, null, 0, null] },
]);

const halfAMinuteLater = { ...byKind, as_of: "2027-01-04T13:05:30.000Z" };
check("whole buckets", timeSeries(byKind, chartable(byKind), [2]).partial, []);
check("partial buckets", timeSeries(halfAMinuteLater, chartable(byKind), [2]).partial, [0, 5]);

const repeated = answer(
  byMinute,
  ["minute timestamp", "flows bigint"],
  [
    [at(1), 5],
    [at(1), 6],
  ],
);
check("two values for one point", chartable(repeated), null);

const records = answer(
  "",
  ["ts timestamp", "src_port integer", "bytes bigint"],
  Array.from({ length: 9 }, (_, minute) => [at(minute), 50_000 + minute, 60]),
);
check("single records are no series", chartable(records), null);

for (const sql of [
  `SELECT 1 FROM flows WHERE ${recent} OR bytes > 5`,
  `SELECT 1 FROM flows -- WHERE ${recent}`,
  `SELECT count(*) FILTER (WHERE ${recent}) FROM flows`,
  `SELECT 1 FROM flows WHERE src_ip IN (SELECT src_ip FROM firewall WHERE ${recent})`,
]) {
  check(sql, String(rangeToFollow({ ...afterAnHour, sql }, 61 * MINUTE).from), "-Infinity");
}

const ports = answer(
  "",
  ["kind text", "dst_port integer", "flows bigint"],
  [
    ["isp", 22, 9],
    ["isp", 443, 8],
  ],
);
check(
  "bars are named by what differs, and a port is no measure",
  ranking(ports, chartable(ports), chartable(ports).measures),
  {
    names: ["22", "443"],
    series: [{ name: "flows", values: [9, 8] }],
  },
);

const numerals = (...texts) => texts.map((text) => new Numeral(text));
for (const [type, ...ascending] of [
  ["inet", "10.0.0.0/8", "10.0.0.0", "::ffff:9.0.0.1", "::ffff:10.0.0.1", "::1:0:0:0"],
  ["numeric", ...numerals("-1.5", "-0.5", "1.0E-20", "12345678901234567.1", "12345678901234567.2", "1e30")],
  ["text", "z", "\uff5e", "\u{1f600}"],
]) {
  const keys = ascending.map((value) => sortKey(value, { type }));
  check(`the order of ${type}`, keys.findIndex((key, at) => at > 0 && !(keys[at - 1] < key)), -1);
}
check("a saved list's numbers are sent back", [numerals("22")], [["22"]]);

return failures;
