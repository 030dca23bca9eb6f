// The views of this site in the dialog behind the header's button: its budgets, and what its administrator sees.
import { table } from "./answer/table.js";
import { ask, get, send } from "./api.js";
import { button, element, paragraph } from "./dom.js";
import { count, HOUR, time, zone } from "./format.js";
import { field } from "./widgets.js";

/**
 * @typedef {{site: string, budgets?: Record<string, {left: number, per_hour: number}>}} SiteBudgets
 * @typedef {{id: string, names: string[], kinds: string[], regions: string[], times: number, until: string}} Grant
 * @typedef {{at: string, asked: {site: string, analyst: string, sql: string}, outcome: string, reason?: string,
 *   release?: {rows: number, bytes: number, columns?: string[]}, recipients?: string[]}} AuditEntry
 */

const RULES = ["disclosed_rows", "disclosed_bytes", "statistics_bytes", "listed_addresses", "widespread_bytes"];

export async function budgets() {
  const { sites } = await get("/v1/budgets");
  const row = (/** @type {SiteBudgets} */ { site, budgets: all }) => [
    site,
    ...RULES.map((rule) => {
      if (!all) return "no reply";
      return all[rule] ? `${count(all[rule].left)} of ${count(all[rule].per_hour)}` : "no limit";
    }),
  ];
  return [
    paragraph("faint", "What each site will still release to ours in this hour. At most 64 sites are shown."),
    table(["site", ...RULES], sites.map(row)),
  ];
}

const RECENT_RECORDS = ["flows", "firewall"]
  .map((log) => `SELECT '${log}' AS log, count(*) AS last_hour,
    count(*) FILTER (WHERE ts > now() - INTERVAL '5 minutes') AS last_5_minutes, max(ts) AS newest
    FROM ${log} WHERE ts > now() - INTERVAL '1 hour'`)
  .join(" UNION ALL ");

export async function sources() {
  const [all, recent] = await Promise.all([get("/v1/sources"), ask({ sql: RECENT_RECORDS, local: true })]);
  const { held_records = 0, gaps = [] } = recent.manifest.covered[0];
  const exporters = all.sources.flatMap((/** @type {{name: string, exporters?: object[]}} */ { name, exporters }) =>
    (exporters ?? []).map((exporter) => ({ name, ...exporter })),
  );
  return [
    table(recent.columns, recent.rows),
    paragraph("", `Records held in doubt: ${count(held_records)}. Gaps in the last hour: ${gaps.length}.`),
    listing(gaps, "from to cause records"),
    listing(all.sources, "name stored skipped trouble"),
    listing(exporters, "name address records_in_last_minute seconds_since_last_record lost_records lost_datagrams"),
  ];
}

/**
 * @param {Record<string, unknown>[]} entries
 * @param {string} fields with spaces between
 */
function listing(entries, fields) {
  const names = fields.split(" ");
  return entries.length ? table(names, entries.map((entry) => names.map((name) => entry[name] ?? ""))) : "";
}

export async function audit() {
  const { entries, since } = await get("/v1/audit");
  const row = (/** @type {AuditEntry} */ { at, asked, outcome, reason, release, recipients = [] }) => [
    at,
    asked.analyst ? `${asked.analyst} at ${asked.site}` : asked.site,
    outcome + (reason ? `: ${reason}` : ""),
    release?.rows ?? 0,
    recipients.join(", "),
    release?.columns?.join(", ") ?? "",
    asked.sql,
  ];
  const columns = [{ name: "time", type: "timestamp" }, "asked by", "outcome", "rows", "sent to", "from", "question"];
  return [
    paragraph("faint", `Since ${time(since)} ${zone.get()}. The command muster audit shows earlier entries.`),
    table(columns, entries.map(row)),
  ];
}

export async function grants() {
  const list = element("ul", { id: "grants" });
  const problem = element("p", { role: "alert" });
  const item = (/** @type {Grant} */ { id, names, kinds, regions, times, until }) =>
    element(
      "li",
      {},
      `${times} times the limits for ${[...names, ...kinds, ...regions].join(", ")}, `,
      `until ${time(until)} ${zone.get()} `,
      button("Revoke", () => change(send("DELETE", `/v1/grants/${id}`, undefined))),
    );
  const refresh = async () => list.replaceChildren(...(await get("/v1/grants")).grants.map(item));
  const change = (/** @type {Promise<unknown>} */ call) => {
    problem.textContent = "";
    call.then(refresh).catch((error) => (problem.textContent = error.message));
  };
  await refresh();
  return [list, grantForm((grant) => change(send("POST", "/v1/grants", grant))), problem];
}

/** @param {(grant: object) => void} submit */
function grantForm(submit) {
  const [names, kinds] = ["names", "kinds"].map((list) => element("input", { id: `grant-${list}` }));
  const times = element("input", { type: "number", min: "2", max: "1000", value: "10", required: true });
  const hours = element("input", { type: "number", min: "1", max: "720", value: "8", required: true });
  const onsubmit = (/** @type {Event} */ event) => {
    event.preventDefault();
    submit({
      names: names.value.match(/[^,\s]+/g),
      kinds: kinds.value.match(/[^,\s]+/g),
      times: times.valueAsNumber,
      expires_in_ms: hours.valueAsNumber * HOUR,
    });
  };
  return element(
    "form",
    { className: "fields", onsubmit },
    field("Sites", names),
    field("Kinds", kinds, "If both are given, a site must match both."),
    field("Times the usual limits", times),
    field("For so many hours", hours),
    element("button", { id: "grant", className: "primary" }, "Grant"),
  );
}
