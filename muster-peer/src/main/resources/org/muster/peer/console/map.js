// The map of the pact: one mark for each site, by region, and the missing by name.

import { byId, count, element } from "./dom.js";
import { table } from "./table.js";

const STRANGER = { kind: "unknown", region: "unknown" };

let members = new Map();
let marks = new Map();
let missingShown = "";

export function learnMembers(list) {
  members = new Map(list.map((member) => [member.site, member]));
}

/** An old answer's manifest need not name today's members, so the caller says which to draw. */
export function drawMap(sites = [...members.keys()]) {
  marks = new Map(sites.map((site) => [site, element("i", { className: "mark" })]));
  const regions = [...Map.groupBy(sites.toSorted(), (site) => describe(site).region)].sort();
  byId("map").style.setProperty("--mark", `${sites.length > 1000 ? 6 : sites.length > 200 ? 10 : 18}px`);
  byId("map").replaceChildren(
    ...regions.flatMap(([region, inRegion]) => [
      element("span", {}, region),
      element("div", {}, ...inRegion.map((site) => marks.get(site))),
    ]),
  );
  fillMap(new Set(), []);
}

export function fillMap(covered, missing) {
  const reasons = new Map(missing.map(({ site, reason }) => [site, reason]));
  for (const [site, mark] of marks) {
    const state = reasons.has(site) ? "missing" : covered.has(site) ? "covered" : "";
    mark.className = `mark ${state}`;
    mark.title = `${site} (${describe(site).kind}) ${reasons.get(site) ?? state}`;
  }
  const key = (state, number, label) => [element("i", { className: `mark ${state}` }), `${count(number)} ${label}`];
  const contributed = [...covered].filter((site) => !reasons.has(site)).length;
  byId("legend").replaceChildren(
    ...(contributed + missing.length
      ? [...key("covered", contributed, "contributed"), " ", ...key("missing", missing.length, "missing")]
      : key("", marks.size, "members")),
  );
  byId("map").ariaLabel = `A map of the pact: ${byId("legend").textContent}`;
  listMissing(missing);
}

/** Left alone while it is unchanged, so that it can be read and scrolled during a query. */
function listMissing(missing) {
  if (missingShown === JSON.stringify(missing)) return;
  missingShown = JSON.stringify(missing);
  const rows = missing.map((entry) => [entry.site, whyMissing(entry), describe(entry.site).kind, describe(entry.site).region]);
  byId("missing").replaceChildren(rows.length ? table(["missing site", "reason", "kind", "region"], rows) : "");
}

/** The reason and, for a site that has declined, its rule, the budget left and when to retry. */
export function whyMissing({ reason, rule, needed, left, per_query, retry_after_seconds }) {
  const parts = [rule === undefined ? reason : `${reason} by ${rule}`];
  if (needed !== undefined) parts.push(`needs ${count(needed)}`);
  if (left !== undefined) parts.push(`${count(left)} left`);
  if (per_query !== undefined) parts.push(`at most ${count(per_query)} a question`);
  if (retry_after_seconds !== undefined) parts.push(`retry in ${Math.ceil(retry_after_seconds / 60)} min`);
  return parts.join(", ");
}

const describe = (site) => members.get(site) ?? STRANGER;
