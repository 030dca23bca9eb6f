// The views of this site in the dialog behind the header's button: its budgets, and what its administrator sees.
import { table } from "./answer/table.js";
import { ask, get, send } from "./api.js";
import { button, element, paragraph, select } from "./dom.js";
import { count, HOUR, time, zone } from "./format.js";
import { field, live } from "./widgets.js";

/**
 * @typedef {{site: string, budgets?: Record<string, {left: number, per_hour: number}>}} SiteBudgets
 * @typedef {{id: string, names: string[], kinds: string[], regions: string[], times: number, until: string}} Grant
 * @typedef {{columns: object[], rows: unknown[][],
 *   manifest: {covered: {held_records?: number, gaps?: {from: string}[]}[]}}} Recent
 * @typedef {{at: string, asked: {site: string, analyst: string, sql: string}, outcome: string, reason?: string,
 *   release?: {rows: number, bytes: number, columns?: string[]}, recipients?: string[]}} AuditEntry
 */

const MOST_AUDIT_ENTRIES = 500;
const PATIENCE_MILLIS = 5000;
const LAST_HOUR_EVERY_MILLIS = 15_000;
const LAST_HOUR_PATIENCE_MILLIS = 25_000;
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

/** @param {{from: string}} gap one whose start is unknown begins before any record */
const withoutFalseStart = (gap) => (Date.parse(gap.from) > 0 ? gap : { ...gap, from: "unknown" });

/** @param {Recent | Error} recent */
function lastHour(recent) {
  if (recent instanceof Error)
    return [paragraph("notice", `The last hour's records and gaps are not shown. ${recent.message}`)];
  const { held_records = 0, gaps = [] } = recent.manifest.covered[0];
  const lacking = gaps.length ? "The last hour has these gaps, some perhaps joined." : "The last hour has no gap.";
  return [
    table(recent.columns, recent.rows),
    paragraph("", `Records held in doubt: ${count(held_records)}. ${lacking}`),
    listing(gaps.map(withoutFalseStart), "from to cause records"),
  ];
}

/** The peer's counts cost nothing, and show that it lives. The last hour takes a question, so it is asked less often. */
export async function sources() {
  const askAboutLastHour = () =>
    ask({ sql: RECENT_RECORDS, local: true }, AbortSignal.timeout(LAST_HOUR_PATIENCE_MILLIS)).catch((error) => error);
  let recent = await askAboutLastHour();
  let dueAt = performance.now() + LAST_HOUR_EVERY_MILLIS;
  async function renewLastHour() {
    dueAt = Infinity;
    recent = await askAboutLastHour();
    dueAt = performance.now() + LAST_HOUR_EVERY_MILLIS;
  }
  async function content() {
    const counts = await countsOfSources();
    if (performance.now() > dueAt) renewLastHour();
    return [...lastHour(recent), ...counts];
  }
  return [await live(content)];
}

async function countsOfSources() {
  const signal = AbortSignal.timeout(PATIENCE_MILLIS);
  const [all, named] = await Promise.all([get("/v1/sources", signal), get("/v1/named-lists", signal)]);
  // A named list is replaced whole, so the peer counts none of its rows as stored.
  const rowsOfList = new Map(
    named.named_lists.map((/** @type {{name: string, rows: number}} */ { name, rows }) => [`list ${name}`, rows]),
  );
  const totals = all.sources.map((/** @type {{name: string, stored: number, malformed: object}} */ source) => ({
    ...source,
    stored: rowsOfList.get(source.name) ?? source.stored,
    malformed: Object.values(source.malformed).reduce((sum, lines) => sum + lines, 0),
  }));
  const exporters = all.sources.flatMap((/** @type {{name: string, exporters?: object[]}} */ { name, exporters }) =>
    (exporters ?? []).map((exporter) => ({ name, ...exporter })),
  );
  return [
    listing(totals, "name stored skipped malformed trouble latest_problems"),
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
  const { members } = await get("/v1/members");
  const names = members.map((/** @type {{site: string}} */ { site }) => [site, site]);
  const asker = select([["", "any site"], ...names], { id: "audit-site" });
  const view = element("div", {}, ...(await auditOf("")));
  asker.onchange = async () => {
    const site = asker.value;
    view.replaceChildren("Loading …");
    const nodes = await auditOf(site).catch((error) => [paragraph("problem", error.message)]);
    if (site === asker.value) view.replaceChildren(...nodes);
  };
  return [element("label", {}, "Asked by ", asker), view];
}

/** @param {string} site empty for all */
async function auditOf(site) {
  const { entries, since } = await get(`/v1/audit?${new URLSearchParams(site ? { site } : {})}`);
  const isWhole = entries.length < MOST_AUDIT_ENTRIES;
  const row = (/** @type {AuditEntry} */ { at, asked, outcome, reason, release, recipients = [] }) => [
    at,
    asked.analyst ? `${asked.analyst} at ${asked.site}` : asked.site,
    outcome + (reason ? `: ${reason}` : ""),
    release?.rows ?? "",
    recipients.join(", "),
    release?.columns?.join(", ") ?? "",
    asked.sql,
  ];
  const columns = [{ name: "time", type: "timestamp" }, "asked by", "outcome", "rows", "sent to", "from", "question"];
  return [
    paragraph("faint", `Since ${time(since)} ${zone.get()}. The command muster audit shows earlier entries.`),
    isWhole ? "" : paragraph("notice", `These are only the newest ${MOST_AUDIT_ENTRIES}, so they have no filter.`),
    table(columns, entries.map(row), String, isWhole),
  ];
}

export async function grants() {
  const list = element("div", { id: "grants" });
  const problem = element("p", { role: "alert" });
  const item = (/** @type {Grant} */ { id, names, kinds, regions, times, until }) =>
    element(
      "li",
      {},
      `${times} times the limits for `,
      [names, kinds, regions].flatMap((words) => words.join(" or ") || []).join(", if also "),
      `, until ${time(until)} ${zone.get()} `,
      // By the second click of a double one, another grant's button may have moved under the pointer.
      button("Revoke", (/** @type {MouseEvent} */ { detail }) => detail < 2 && revoke(id)),
    );
  const form = grantForm((grant) => change(send("POST", "/v1/grants", grant)));
  // What has been revoked may be granted again.
  const revoke = (/** @type {string} */ id) =>
    change(send("DELETE", `/v1/grants/${id}`, undefined)).then(() => form.dispatchEvent(new Event("input")));
  const inForce = async () => [element("ul", {}, ...(await get("/v1/grants")).grants.map(item))];
  const refresh = async () => list.replaceChildren(await live(inForce));
  const change = (/** @type {Promise<unknown>} */ call) => {
    problem.textContent = "";
    call.then(refresh).catch((error) => (problem.textContent = error.message));
    return call.then(Boolean, () => false);
  };
  await refresh();
  return [list, form, problem];
}

/** @param {(grant: object) => Promise<boolean>} submit says whether the grant was made */
function grantForm(submit) {
  const [names, kinds] = ["names", "kinds"].map((list) => element("input", { id: `grant-${list}` }));
  const times = element("input", { type: "number", min: "2", max: "1000", value: "10", required: true });
  const hours = element("input", { type: "number", min: "1", max: "720", value: "8", required: true });
  const confirm = element("button", { id: "grant", className: "primary" }, "Grant");
  // The same grant is not made twice: the button comes back once the form has changed.
  const oninput = () => (confirm.disabled = false);
  const onsubmit = async (/** @type {Event} */ event) => {
    event.preventDefault();
    confirm.disabled = true;
    const isMade = await submit({
      names: names.value.match(/[^,\s]+/g),
      kinds: kinds.value.match(/[^,\s]+/g),
      times: times.valueAsNumber,
      expires_in_ms: hours.valueAsNumber * HOUR,
    });
    if (!isMade) confirm.disabled = false;
  };
  return element(
    "form",
    { className: "fields", oninput, onsubmit },
    field("Sites", names),
    field("Kinds", kinds, "If both are given, a site must match both."),
    field("Times the usual limits", times),
    field("For so many hours", hours),
    confirm,
  );
}
