// This site's own state: a word in the header, and the details on request.

import { get, TOKEN_REFUSED } from "./api.js";
import { table } from "./answer/table.js";
import { byId, element, on, paragraph } from "./dom.js";
import { count, plural, roughly, someOf } from "./format.js";
import { audit, budgets, grants, sources } from "./site.js";
import { live, showDialog, tabs } from "./widgets.js";

const EVERY_MILLIS = 15_000;
const PATIENCE_MILLIS = 5000;

export function watchHealth() {
  byId("health-button").onclick = showDetails;
  setInterval(refresh, EVERY_MILLIS);
  on("silence", refresh);
  refresh();
}

async function examine() {
  try {
    const signal = AbortSignal.timeout(PATIENCE_MILLIS);
    const [status, health] = await Promise.all([get("/v1/status", signal), get("/v1/health", signal)]);
    const state = status.recovering ? "recovering" : status.ready ? "ready" : "not ready";
    const problems = health.problems.map((problem) => problem.message ?? problem);
    const age = health.newest_record_age_ms;
    const logs = age === undefined ? "no logs" : `newest record ${roughly(age)} old`;
    return { summary: `${status.site} is ${state}, one of ${count(status.members)} members; ${logs}`, problems };
  } catch (error) {
    const isRevoked = error.details?.code === "unauthorized";
    const summary = isRevoked ? TOKEN_REFUSED : "This peer cannot be reached";
    return { summary, problems: [isRevoked ? "Sign in with another." : error.message] };
  }
}

async function refresh() {
  const { summary, problems } = await examine();
  const button = byId("health-button");
  button.textContent = summary + (problems.length ? `; ${problems.length} to look at` : "");
  button.classList.toggle("troubled", problems.length > 0);
}

async function findings() {
  const roster = get("/v1/roster", AbortSignal.timeout(PATIENCE_MILLIS)).catch(() => null);
  const { summary, problems } = await examine();
  const silent = (await roster)?.members.filter(({ link }) => link === "silent").map(({ site }) => site);
  if (silent?.length) problems.push(`This peer hears nothing from ${plural(silent.length, "member")}: ${someOf(silent)}.`);
  if (silent === undefined) problems.push("This peer has not said which members it hears from.");
  const calm = "The peer sees nothing wrong yet. Sources shows what each source has sent lately.";
  const items = (problems.length ? problems : [calm]).map((finding) => element("li", {}, finding));
  return [paragraph("", summary), element("ul", {}, ...items)];
}

async function health() {
  const counters = get("/v1/counters", AbortSignal.timeout(PATIENCE_MILLIS)).catch(() => ({}));
  return [await live(findings), table(["counter", "value"], Object.entries(await counters))];
}

function showDetails() {
  const views = { Health: health, Sources: sources, Budgets: budgets, Audit: audit, Grants: grants };
  const list = element("div", { role: "tablist" });
  const panel = element("div", { role: "tabpanel" });
  showDialog("This site", list, panel);
  tabs(list, Object.keys(views), async (name) => {
    // Each choice fills a node of its own, so that a slow view cannot replace a later one.
    const view = element("div", {}, "Loading …");
    panel.replaceChildren(view);
    view.replaceChildren(...(await views[name]().catch((error) => [paragraph("problem", error.message)])));
  })("Health");
}
