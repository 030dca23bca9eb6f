// Pivots: the follow-up questions that a click on an address or a network offers.

import { get } from "../api.js";
import { button, element, emit, paragraph } from "../dom.js";
import { duration, MINUTE, SECOND } from "../format.js";
import { currentAddressees } from "../question/addressees.js";
import { reachOf } from "../question/reach.js";
import { describeRange } from "../question/time-picker.js";
import { bucketFor, condition } from "../question/time-range.js";
import { menuItem, showMenu } from "../widgets.js";
import { isPseudonym } from "./columns.js";
import { contextLabel } from "./context.js";

const FRESH_MILLIS = 5 * MINUTE;

/** Keeps the side that began a conversation. The cookbook explains it. */
const BEGAN_IT = "NOT coalesce(reply, src_port < dst_port, false)";

/** Returns a function that shows an address of the answer as a button. */
export function pivotingFrom(answer) {
  return (address) => {
    const link = button(address, () => openMenu(link, address, answer), {
      className: "address",
      ariaHasPopup: "true",
    });
    return element("span", {}, link, contextLabel(address));
  };
}

/** Returns the answer's range of time. For an old answer, "the last hour" is the hour before it was given. */
export function rangeToFollow({ sql, as_of }, now) {
  const asOf = Date.parse(as_of);
  const { from, to } = reachOf(sql, asOf);
  const endsNow = !isFinite(to) && reachOf(sql, asOf + 1).from > from && from < asOf;
  if (!endsNow) return { from, to, asOf };
  return now - asOf > FRESH_MILLIS ? { from, to: Math.ceil(asOf / SECOND) * SECOND } : { last: asOf - from };
}

const follow = (changes) => emit("follow-up", changes);

function openMenu(anchor, address, answer) {
  const range = rangeToFollow(answer, Date.now());
  const { logs } = reachOf(answer.sql, 0);
  const form = currentAddressees();
  const isLocal = Boolean(answer.local || form.local);
  const questions = pivots(address, range, logs, isLocal);
  showMenu(
    anchor,
    element("h3", {}, element("code", {}, address)),
    isPseudonym(address) ? realAddress(address, range, logs) : paragraph("", contextLabel(address)),
    paragraph("faint", describeRange(range), isLocal ? ", in our own logs" : describeSites(answer.sites, form.sites)),
    ...Object.entries(questions).map(([label, sql]) => menuItem(label, () => follow({ sql }))),
    navigator.clipboard ? menuItem("Copy", () => navigator.clipboard.writeText(address)) : "",
  );
}

/**
 * A follow-up goes only to those whom both its answer and the form address.
 *
 * @param {object | undefined} asked
 * @param {object | undefined} chosen
 */
function describeSites(asked, chosen) {
  if (!chosen || JSON.stringify(asked) === JSON.stringify(chosen))
    return asked ? ", at the sites that this answer asked" : "";
  return asked ? ", at those of this answer's sites that the form names" : ", at the sites that the form names";
}

/** Returns a line that names the host behind a pseudonym. Only the host's own site can know it. */
function realAddress(pseudonym, range, logs) {
  const line = paragraph("", "A masked host.");
  get(`/v1/pseudonyms/${pseudonym}`).then(
    ({ address }) => {
      line.replaceChildren("This site's own host ", element("code", {}, address));
      const sql = recordsOf(address, range, logs);
      line.after(menuItem("Its records in our own logs", () => follow({ sql, local: true, sites: undefined, require_sites: undefined })));
    },
    (error) =>
      error.details?.code === "not_found" && line.replaceChildren("A masked host. Only its own site can resolve it."),
  );
  return line;
}

/** The columns that only one of the logs has. */
const OWN_COLUMNS = { flows: "packets, bytes", firewall: "action, rule" };

/** Returns what to select from, for the records of these logs that pass the test. */
function records(logs, test, join = "") {
  if (logs.length === 1) return `${logs[0]}${join}\nWHERE ${test}`;
  const shared = "site, ts, src_ip, src_port, dst_ip, dst_port, proto";
  return `(
  SELECT ${shared}, reply, packets, bytes, NULL AS action, NULL AS rule FROM flows
  WHERE ${test}
  UNION ALL
  SELECT ${shared}, NULL, NULL, NULL, action, rule FROM firewall
  WHERE ${test}) logs${join}`;
}

/**
 * @param {string} host an address as the peer wrote it
 * @param {Parameters<typeof condition>[1]} range
 * @param {string[]} logs
 */
const recordsOf = (host, range, logs) =>
  `SELECT ts, src_ip, src_port, dst_ip, dst_port, proto, ${logs.map((log) => OWN_COLUMNS[log]).join(", ")}
FROM ${records(logs, `${condition("ts", range)} AND (src_ip = '${host}' OR dst_ip = '${host}')`)}
ORDER BY ts DESC`;

/** Returns the SQL of each follow-up question, by its label. */
export function pivots(address, range, logs = ["flows"], isLocal = false) {
  const isNetwork = address.includes("/");
  const text = `'${address.replaceAll("'", "''")}'`;
  const matches = `${isNetwork ? "<<=" : "="} ${text}`;
  const where = (test, join) => records(logs, `${condition("ts", range)} AND ${test}`, join);
  const atEitherEnd = where(`(src_ip ${matches} OR dst_ip ${matches})`, " JOIN sites USING (site)");
  const hasFlows = logs.includes("flows");
  const counted = logs.includes("firewall") ? "events" : "flows";
  const totals = `count(*) AS ${counted}${hasFlows ? ", sum(bytes) AS total_bytes" : ""}`;
  const size = logs.includes("firewall") ? counted : "total_bytes";
  // A firewall logs attempts, so each of its records counts as a call.
  const began = logs.length > 1 ? `\nWHERE action IS NOT NULL OR ${BEGAN_IT}` : `\n  AND ${BEGAN_IT}`;
  const calls = (end) => where(`${end} ${matches}`) + (hasFlows ? began : "");
  const nearby = (end) =>
    `SELECT ${end} AS ip, site FROM ${where(`${end} <<= ${isNetwork ? text : `subnet(${text}, 24)`}`)}`;
  return {
    [isLocal ? "When we saw it" : "Which sites saw it"]: `SELECT site, kind, region, min(ts) AS first_seen, max(ts) AS last_seen,
  ${hasFlows ? "sum(bytes) AS total_bytes, " : ""}count(*) AS ${counted}
FROM ${atEitherEnd}
GROUP BY site, kind, region ORDER BY ${counted} DESC, site`,

    "Its traffic over time": `SELECT time_bucket(INTERVAL '${duration(bucketFor(range))}', ts) AS bucket, kind,
  ${totals}
FROM ${atEitherEnd}
GROUP BY 1, 2 ORDER BY 1, 2`,

    "Ports that it called": `SELECT dst_port, proto, count(DISTINCT site) AS sites, count(*) AS ${counted}
FROM ${calls("src_ip")}
GROUP BY dst_port, proto ORDER BY ${counted} DESC, dst_port, proto LIMIT 50`,

    "Hosts that it called": `SELECT site, dst_ip, ${totals}
FROM ${calls("src_ip")}
GROUP BY site, dst_ip ORDER BY ${size} DESC, site, dst_ip LIMIT 50`,

    "Hosts that called it": `SELECT site, src_ip, ${totals}
FROM ${calls("dst_ip")}
GROUP BY site, src_ip ORDER BY ${size} DESC, site, src_ip LIMIT 50`,

    [isNetwork ? "Its active addresses" : "Its neighbours in the subnet"]:
      `SELECT ip, count(DISTINCT site) AS sites, count(*) AS ${counted}
FROM (
  ${nearby("src_ip")}
  UNION ALL
  ${nearby("dst_ip")}) seen
GROUP BY ip ORDER BY ${counted} DESC, ip LIMIT 100`,

    ...(isLocal ? { "Our blocklist's entries for it": `SELECT * FROM blocklist WHERE network >>= ${text}` } : {
    "Sites that have not blocked it": `SELECT site, kind, region FROM sites s
WHERE NOT EXISTS (
  SELECT 1 FROM blocklist b WHERE b.site = s.site AND b.network >>= ${text})
ORDER BY site`}),
  };
}
