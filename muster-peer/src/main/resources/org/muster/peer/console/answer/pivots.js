// Pivots: the follow-up questions that a click on an address or a network offers.

import { get } from "../api.js";
import { button, element, emit, paragraph } from "../dom.js";
import { duration, HOUR, MINUTE, SECOND } from "../format.js";
import { describeRange } from "../question/time-picker.js";
import { boundsOf, bucketFor, condition, readRange } from "../question/time-range.js";
import { menuItem, showMenu } from "../widgets.js";
import { isPseudonym } from "./columns.js";
import { contextLabel } from "./context.js";

const FRESH_MILLIS = 5 * MINUTE;

/** Keeps the side that began a conversation. The cookbook explains it. */
const BEGAN_IT = "NOT coalesce(reply, src_port < dst_port, false)";

/** Returns a function that shows an address of the answer as a button. */
export function pivotingFrom(answer) {
  return (address) => {
    const link = button(address, () => openMenu(link, address, rangeToFollow(answer, Date.now())), {
      className: "address",
      ariaHasPopup: "true",
    });
    return element("span", {}, link, contextLabel(address));
  };
}

/** Returns the answer's range of time. For an old answer, "the last hour" is the hour before it was given. */
export function rangeToFollow({ sql, as_of }, now) {
  const range = readRange(sql) ?? { last: HOUR };
  const asOf = Math.ceil(Date.parse(as_of) / SECOND) * SECOND;
  return now - asOf > FRESH_MILLIS ? boundsOf(range, asOf) : range;
}

function openMenu(anchor, address, range) {
  showMenu(
    anchor,
    element("h3", {}, element("code", {}, address)),
    isPseudonym(address) ? realAddress(address, range) : paragraph("", contextLabel(address)),
    paragraph("faint", describeRange(range)),
    ...Object.entries(pivots(address, range)).map(([label, sql]) => menuItem(label, () => emit("ask", sql))),
    navigator.clipboard ? menuItem("Copy", () => navigator.clipboard.writeText(address)) : "",
  );
}

/** Returns a line that names the host behind a pseudonym. Only the host's own site can know it. */
function realAddress(pseudonym, range) {
  const line = paragraph("", "A masked host.");
  get(`/v1/pseudonyms/${pseudonym}`).then(
    ({ address }) => {
      line.replaceChildren("This site's own host ", element("code", {}, address));
      line.after(menuItem("Its records in our own logs", () => emit("ask-locally", recordsOf(address, range))));
    },
    (error) =>
      error.details?.code === "not_found" && line.replaceChildren("A masked host. Only its own site can resolve it."),
  );
  return line;
}

/**
 * @param {string} host an address as the peer wrote it
 * @param {Parameters<typeof condition>[1]} range
 */
const recordsOf = (host, range) => `SELECT ts, src_ip, src_port, dst_ip, dst_port, proto, packets, bytes
FROM flows
WHERE ${condition("ts", range)} AND (src_ip = '${host}' OR dst_ip = '${host}')
ORDER BY ts DESC`;

/** Returns the SQL of each follow-up question, by its label. */
export function pivots(address, range) {
  const isNetwork = address.includes("/");
  const text = `'${address.replaceAll("'", "''")}'`;
  const matches = `${isNetwork ? "<<=" : "="} ${text}`;
  const inRange = condition("ts", range);
  const atEitherEnd = `(src_ip ${matches} OR dst_ip ${matches})`;
  const nearby = (end) => `SELECT ${end} AS ip, site FROM flows
  WHERE ${inRange} AND ${end} <<= ${isNetwork ? text : `subnet(${text}, 24)`}`;
  return {
    "Which sites saw it": `SELECT site, kind, region, min(ts) AS first_seen, max(ts) AS last_seen,
  sum(bytes) AS total_bytes, count(*) AS flows
FROM flows JOIN sites USING (site)
WHERE ${inRange} AND ${atEitherEnd}
GROUP BY site, kind, region ORDER BY flows DESC, site`,

    "Its traffic over time": `SELECT time_bucket(INTERVAL '${duration(bucketFor(range))}', ts) AS bucket, kind,
  count(*) AS flows, sum(bytes) AS total_bytes
FROM flows JOIN sites USING (site)
WHERE ${inRange} AND ${atEitherEnd}
GROUP BY 1, 2 ORDER BY 1, 2`,

    "Ports that it called": `SELECT dst_port, proto, count(DISTINCT site) AS sites, count(*) AS flows
FROM flows
WHERE ${inRange} AND src_ip ${matches}
  AND ${BEGAN_IT}
GROUP BY dst_port, proto ORDER BY flows DESC, dst_port, proto LIMIT 50`,

    "Hosts that it called": `SELECT site, dst_ip, count(*) AS flows, sum(bytes) AS total_bytes
FROM flows
WHERE ${inRange} AND src_ip ${matches}
  AND ${BEGAN_IT}
GROUP BY site, dst_ip ORDER BY total_bytes DESC, site, dst_ip LIMIT 50`,

    "Hosts that called it": `SELECT site, src_ip, count(*) AS flows, sum(bytes) AS total_bytes
FROM flows
WHERE ${inRange} AND dst_ip ${matches}
  AND ${BEGAN_IT}
GROUP BY site, src_ip ORDER BY total_bytes DESC, site, src_ip LIMIT 50`,

    [isNetwork ? "Its active addresses" : "Its neighbours in the subnet"]:
      `SELECT ip, count(DISTINCT site) AS sites, count(*) AS flows
FROM (
  ${nearby("src_ip")}
  UNION ALL
  ${nearby("dst_ip")}) seen
GROUP BY ip ORDER BY flows DESC, ip LIMIT 100`,

    "Sites that have not blocked it": `SELECT site, kind, region FROM sites s
WHERE NOT EXISTS (
  SELECT 1 FROM blocklist b WHERE b.site = s.site AND b.network >>= ${text})
ORDER BY site`,
  };
}
