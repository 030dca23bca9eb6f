// The map of the pact: one mark for each site, by region, and below it the missing sites by their reason.

import { button, byId, element } from "../dom.js";
import { count, plural } from "../format.js";
import { showDialog } from "../widgets.js";
import { table } from "./table.js";

const STRANGER = { kind: "unknown", region: "unknown" };
const NAMES_IN_SUMMARY = 3;

let members = new Map();
/** The regions on the map. Each has its sites, their marks, and a tally. */
let regions = [];
let missingShown = "";

export function learnMembers(list) {
  members = new Map(list.map((member) => [member.site, member]));
}

export const describeSite = (site) => members.get(site) ?? STRANGER;

/** Draws a blank map. An old answer's manifest need not name today's members, so the caller may say which to draw. */
export function drawMap(sites = [...members.keys()]) {
  regions = [...Map.groupBy(sites.toSorted(), (site) => describeSite(site).region)].sort().map(([name, inRegion]) => ({
    name,
    sites: inRegion,
    marks: inRegion.map(() => element("i", { className: "mark" })),
    tally: element("span", { className: "tally" }),
  }));
  byId("map").className = sites.length > 600 ? "large" : sites.length > 100 ? "medium" : "small";
  byId("map").replaceChildren(
    ...regions.flatMap(({ name, marks, tally }) => [element("span", {}, name), element("div", {}, ...marks), tally]),
  );
  fillMap(new Set(), []);
}

/**
 * Colours the map.
 *
 * @param reached the sites that have contributed
 * @param missing the entries of the missing sites, as in a manifest
 * @param named the sites that the answer's rows name
 */
export function fillMap(reached, missing, named = new Set()) {
  const reasons = new Map(missing.map(({ site, reason }) => [site, reason]));
  const stateOf = (site) =>
    reasons.has(site) ? "missing" : named.has(site) ? "covered named" : reached.has(site) ? "covered" : "";
  const hasBegun = reached.size + missing.length > 0;
  const covered = (sites) => sites.filter((site) => stateOf(site).startsWith("covered")).length;
  const tallyOf = (sites) => (hasBegun ? `${count(covered(sites))}/` : "") + count(sites.length);

  for (const { sites, marks, tally } of regions) {
    sites.forEach((site, index) => {
      marks[index].className = `mark ${stateOf(site)}`;
      marks[index].title = `${site} (${describeSite(site).kind}) ${reasons.get(site) ?? ""}`;
    });
    tally.textContent = tallyOf(sites);
  }
  const all = regions.flatMap(({ sites }) => sites);
  const kinds = [...Map.groupBy(all, (site) => describeSite(site).kind)].sort();
  byId("kinds").textContent = kinds.map(([kind, sites]) => `${kind}\u00a0${tallyOf(sites)}`).join(" · ");

  const key = (state, number, label) =>
    element("span", {}, element("i", { className: `mark ${state}` }), `${count(number)} ${label} `);
  const inRows = all.filter((site) => stateOf(site).endsWith("named")).length;
  byId("legend").replaceChildren(
    hasBegun ? key("covered", covered(all), "covered") : key("", all.length, "members"),
    inRows ? key("named", inRows, "in the rows") : "",
    hasBegun ? key("missing", missing.length, "missing") : "",
  );
  byId("map").ariaLabel = `A map of the pact: ${byId("legend").textContent}`;
  listMissing(missing);
}

/** Gives each reason one line, which opens the list of its sites. Unchanged lines stay, so that they can be clicked during a query. */
function listMissing(missing) {
  if (missingShown === JSON.stringify(missing)) return;
  missingShown = JSON.stringify(missing);
  const groups = [...Map.groupBy(missing, reasonOf)].sort(([, a], [, b]) => b.length - a.length);
  byId("missing").replaceChildren(
    ...groups.map(([reason, entries]) => {
      const names = entries
        .slice(0, NAMES_IN_SUMMARY)
        .map(({ site }) => site)
        .join(", ");
      const line = button(element("b", {}, `${count(entries.length)} ${reason}`), () => showMissing(entries));
      line.append(`: ${names}${entries.length > NAMES_IN_SUMMARY ? ", …" : ""}`);
      return line;
    }),
  );
}

function showMissing(entries) {
  const rows = entries.map((entry) => [
    entry.site,
    describeSite(entry.site).kind,
    describeSite(entry.site).region,
    whyMissing(entry),
  ]);
  showDialog(
    `${plural(entries.length, "site")} missing as ${entries[0].reason}`,
    table(["site", "kind", "region", "reason"], rows),
  );
}

const reasonOf = ({ reason, rule }) => (rule === undefined ? reason : `${reason} by ${rule}`);

/** Returns the reason and, for a site that has declined, its rule, the budget left and when to retry. */
export function whyMissing(entry) {
  const { needed, left, per_query, retry_after_seconds } = entry;
  const parts = [reasonOf(entry)];
  if (needed !== undefined) parts.push(`needs ${count(needed)}`);
  if (left !== undefined) parts.push(`${count(left)} left`);
  if (per_query !== undefined) parts.push(`at most ${count(per_query)} a question`);
  if (retry_after_seconds !== undefined) parts.push(`retry in ${Math.ceil(retry_after_seconds / 60)} min`);
  return parts.join(", ");
}
