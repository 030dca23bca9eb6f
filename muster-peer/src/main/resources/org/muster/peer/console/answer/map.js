// The map of the pact: its sites by region, and below them the missing sites by their reason.
// A small pact has a mark for each site. A large one has a bar for each region, which shows the shares.

import { button, byId, element } from "../dom.js";
import { count, plural } from "../format.js";
import { showDialog } from "../widgets.js";
import { table } from "./table.js";

const STRANGER = { kind: "unknown", region: "unknown" };
const NAMES_IN_SUMMARY = 3;
const MOST_MARKS = 200;
const STATES = ["named", "covered", "waiting", "missing"];

let members = new Map();
let sitesOnMap = [];
let missingShown = "";

export function learnMembers(list) {
  members = new Map(list.map((member) => [member.site, member]));
}

export const describeSite = (site) => members.get(site) ?? STRANGER;

/** Draws a blank map. An old answer's manifest need not name today's members, so the caller may say which to draw. */
export function drawMap(sites = [...members.keys()]) {
  sitesOnMap = sites.toSorted();
  fillMap(new Set(), []);
}

/**
 * Colours the map.
 *
 * @param reached the sites that have contributed
 * @param missing the entries of the missing sites, as in a manifest
 * @param named the sites that the answer's rows name, or null if there is no answer
 */
export function fillMap(reached, missing, named = null) {
  const reasons = new Map(missing.map(({ site, reason }) => [site, reason]));
  const stateOf = (site) => {
    if (reasons.has(site)) return "missing";
    if (named?.has(site)) return "named";
    return reached.has(site) ? "covered" : "waiting";
  };
  const sites = sitesOnMap.map((site) => ({
    ...describeSite(site),
    site,
    state: stateOf(site),
    reason: reasons.get(site),
  }));
  const hasBegun = reached.size + missing.length > 0;
  const tally = (some) => (hasBegun ? `${count(number(some, "covered", "named"))}/` : "") + count(some.length);

  showRegions(sites, tally);
  byId("kinds").textContent = groupsBy("kind", sites)
    .map(([kind, some]) => `${kind}\u00a0${tally(some)}`)
    .join(" · ");
  byId("legend").replaceChildren(
    legendEntry("covered", number(sites, "covered", "named"), named ? "covered" : "reached"),
    legendEntry("named", number(sites, "named"), "in the rows"),
    legendEntry("waiting", number(sites, "waiting"), hasBegun ? "awaited" : "members"),
    legendEntry("missing", missing.length, "missing"),
  );
  byId("map").ariaLabel = `A map of the pact: ${byId("legend").textContent}`;
  listMissing(missing);
}

/** Colours the map for a refusal, which names only the missing sites. All the others were reached. */
export const fillMapWithAllBut = (missing) => fillMap(new Set(sitesOnMap), missing);

const number = (sites, ...states) => sites.filter(({ state }) => states.includes(state)).length;

const groupsBy = (property, sites) =>
  [...Map.groupBy(sites, (site) => site[property])].sort(([a], [b]) => a.localeCompare(b));

function showRegions(sites, tally) {
  const isLarge = sites.length > MOST_MARKS;
  const bar = (some) => STATES.map((state) => segment(state, number(some, state)));
  const marks = (some) => some.map(({ site, kind, state, reason = "" }) => mark(state, `${site} (${kind}) ${reason}`));
  byId("map").className = isLarge ? "bars" : "marks";
  byId("map").replaceChildren(
    ...groupsBy("region", sites).flatMap(([region, some]) => [
      element("span", {}, region),
      element("div", {}, ...(isLarge ? bar(some) : marks(some))),
      element("span", { className: "tally" }, tally(some)),
    ]),
  );
}

const legendEntry = (state, sites, label) =>
  sites ? element("span", {}, mark(state, ""), `${count(sites)} ${label} `) : "";

const mark = (state, title) => element("i", { className: `mark ${state}`, title });

/** Returns a part of a region's bar. It is never too thin to see, so that one missing site in a thousand shows. */
function segment(state, sites) {
  const part = mark(state, plural(sites, "site"));
  part.hidden = sites === 0;
  part.style.flexGrow = sites;
  return part;
}

/** Gives each reason one line, which opens the list of its sites. Unchanged lines stay, to be clicked. */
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
