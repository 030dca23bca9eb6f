// What became of a question. Rows are only ever shown under what they cover.

import { chart } from "./chart.js";
import { comparison } from "./compare.js";
import { byId, count, element, percent, share } from "./dom.js";
import { drawMap, fillMap, whyMissing } from "./map.js";
import { table, toCsv } from "./table.js";

const shownIds = [];

export function showVerdict(tone, headline, ...details) {
  byId("outcome").hidden = false;
  byId("answer").hidden = true;
  byId("verdict").className = tone;
  byId("verdict").replaceChildren(element("strong", {}, headline), ...details);
}

export function showRefusal({ message, members, reached, missing }, askAgainWith) {
  const enough = percent(reached, members);
  const onclick = () => askAgainWith(enough);
  showVerdict(
    "failed",
    `Refused: reached only ${share(reached, members)}`,
    element("p", {}, message),
    reached ? element("button", { id: "ask-again", type: "button", onclick }, `Ask again, and accept ${enough}%`) : "",
  );
}

export function showAnswer(answer, timing = "") {
  const { members, covered, missing } = answer.manifest;
  const link = `${location.origin}/#answer=${answer.id}`;
  showVerdict(
    missing.length ? "partial" : "whole",
    `Covers ${share(covered.length, members)}; ${count(missing.length)} missing`,
    element(
      "p",
      {},
      `${count(answer.rows.length)} ${answer.rows.length === 1 ? "row" : "rows"}${timing}, exact over those sites as of ${answer.as_of}. Answer `,
      element("a", { id: "answer-link", href: link }, element("code", {}, answer.id)),
    ),
    ...(answer.warnings ?? []).map(({ message }) => element("p", { className: "warning" }, element("b", {}, "Warning: "), message)),
  );
  drawMap([...covered, ...missing].map(({ site }) => site));
  fillMap(new Set(covered.map(({ site }) => site)), missing);
  showTabs({
    Rows: () => element("div", { className: "rows-and-chart" }, table(answer.columns, answer.rows), chart(answer) ?? ""),
    Manifest: () => manifestTable(answer.manifest),
    Compare: () => comparison(answer, shownIds),
  });

  // A CSV file cannot say what it covers, so its name does.
  const name = `muster-${covered.length}-of-${members}-sites-${answer.id}`;
  byId("export-csv").onclick = () => download(`${name}.csv`, toCsv(answer));
  byId("export-json").onclick = () => download(`${name}.json`, answer.json);
  byId("copy-link").textContent = "Copy link";
  byId("copy-link").onclick = () => navigator.clipboard.writeText(link).then(() => (byId("copy-link").textContent = "Copied"));
  byId("copy-link").hidden = !navigator.clipboard;
  byId("answer").hidden = false;
  shownIds.push(answer.id);
}

function manifestTable({ covered, missing }) {
  return table(
    ["site", "state", "sequence", "newest record", "retained from", "snapshot"],
    [
      ...missing.map((entry) => [entry.site, `MISSING: ${whyMissing(entry)}`, "", "", "", ""]),
      ...covered.map((site) => [site.site, site.masked ? "covered, masked" : "covered", site.sequence, site.newest_record, site.retained_from, site.snapshot]),
    ],
  );
}

function showTabs(views) {
  const tabs = Object.entries(views).map(([name, draw]) => {
    const onclick = ({ target }) => {
      tabs.forEach((tab) => (tab.ariaSelected = tab === target));
      byId("view").replaceChildren(draw());
    };
    return element("button", { id: `tab-${name.toLowerCase()}`, type: "button", role: "tab", onclick }, name);
  });
  byId("tabs").replaceChildren(...tabs);
  tabs[0].click();
}

function download(name, text) {
  const href = URL.createObjectURL(new Blob([text]));
  element("a", { href, download: name }).click();
  URL.revokeObjectURL(href);
}
