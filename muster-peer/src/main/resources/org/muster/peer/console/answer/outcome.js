// What became of a question. Rows are only ever shown under what they cover.

import { fetchPage } from "../api.js";
import { button, byId, element, emit, on, paragraph } from "../dom.js";
import { count, percent, plural, share, someOf, time, zone } from "../format.js";
import { answerLink } from "../navigation.js";
import { addsUpOverSites } from "../question/reach.js";
import { reportingFailure, showMenu, tabs } from "../widgets.js";
import { chart } from "./chart.js";
import { comparison } from "./compare.js";
import { showExports } from "./exports.js";
import { describeSite, drawMap, fillMap, whyMissing } from "./map.js";
import { pivotingFrom } from "./pivots.js";
import { table } from "./table.js";

const TOO_MANY_TO_EXPORT = "The console cannot export several pages. muster query --local --format csv gives them all.";

/** The IDs of the answers that this page has shown, to offer the last for comparison. */
const shownIds = [];
let redraw = null;

on("appearance", () => redraw?.());

export function hideOutcome() {
  redraw = null;
  byId("outcome").hidden = true;
  document.title = "Muster";
  drawMap();
}

/** Shows a headline in place of an answer. The tone is `whole`, `partial`, `failed` or empty. */
export function showVerdict(tone, headline, ...details) {
  redraw = null;
  byId("outcome").hidden = false;
  byId("answer").hidden = true;
  byId("verdict").className = tone;
  byId("verdict").replaceChildren(element("strong", {}, headline), ...details);
}

/** @param {string} share */
const asPercent = (share) => Number((100 * Number(share)).toPrecision(12));

export function showRefusal({ message, members, reached }, askAgainWith) {
  const enough = percent(reached, members);
  showVerdict(
    "failed",
    `Refused: reached only ${share(reached, members)}`,
    paragraph("", message.replace(/min_coverage is (\d\.\d+)/, (_, share) => `at least ${asPercent(share)}% must be`)),
    reached ? button(`Ask again, and accept ${enough}%`, () => askAgainWith(enough), { id: "ask-again" }) : "",
  );
}

export function showAnswer(answer, timing = "") {
  const { covered, missing } = answer.manifest;
  (answer.local ? showLocal : showCoverage)(answer, timing);
  drawMap([...covered, ...missing].map(({ site }) => site));
  fillMap(new Set(covered.map(({ site }) => site)), missing, sitesInRows(answer));

  const views = {
    Rows: () => rowsAndChart(answer),
    Manifest: () => manifestTable(answer.manifest),
    ...(isWhole(answer) && { Compare: () => comparison(answer, shownIds) }),
  };
  tabs(byId("tabs"), Object.keys(views), (name) => byId("view").replaceChildren(views[name]()))("Rows");

  const copy = byId("copy-link");
  copy.textContent = "Copy link";
  copy.onclick = () =>
    navigator.clipboard.writeText(byId("answer-link").href).then(() => (copy.textContent = "Copied"));
  copy.hidden = !navigator.clipboard || Boolean(answer.local);
  byId("export").onclick = () =>
    isWhole(answer)
      ? showExports(byId("export"), answer, limitNotice(answer), filterNotice(answer), orderNotice())
      : showMenu(byId("export"), paragraph("notice", TOO_MANY_TO_EXPORT));
  byId("answer").hidden = false;
  // The browser's history keeps titles after signing out.
  document.title = `${answer.local ? "Our own logs" : answer.columns.map(({ name }) => name).join(", ")} · Muster`;
  if (!answer.local) shownIds.push(answer.id);
  redraw = () => keepingPlace(() => showAnswer(answer, timing));
}

const isWhole = ({ rows, total_rows = rows.length }) => rows.length === total_rows;

const headings = () => [...byId("view").querySelectorAll("th")];

const rowFilter = () => byId("view").querySelector("input[type=search]");

/**
 * Draws the answer again, and goes back to the same tab, order and filter.
 *
 * @param {() => void} draw
 */
function keepingPlace(draw) {
  const tab = byId("tabs").querySelector("[aria-selected=true]").id;
  const words = rowFilter()?.value;
  const order = headings().map(({ ariaSort }) => ariaSort);
  draw();
  if (tab !== "tab-rows") byId(tab).click();
  headings().forEach((heading, index) => {
    if (order[index]) heading.querySelector("button").click();
    if (order[index] === "descending") heading.querySelector("button").click();
  });
  if (!words || !rowFilter()) return;
  rowFilter().value = words;
  rowFilter().dispatchEvent(new Event("input"));
}

function limitNotice({ sql, rows, total_rows = rows.length }) {
  const limit = /\b(?:LIMIT|FIRST)\s+(\d+)[^()]*$/i.exec(sql.replace(/'[^']*'|--.*/g, ""))?.[1];
  return total_rows === Number(limit)
    ? paragraph("notice", `The question's LIMIT of ${count(total_rows)} was reached, so more rows may match.`)
    : "";
}

const filterNotice = ({ rows }) =>
  rowFilter()?.value.trim()
    ? paragraph("notice", `An export has all ${plural(rows.length, "row")}, whatever the filter shows.`)
    : "";

const orderNotice = () =>
  headings().some(({ ariaSort }) => ariaSort)
    ? paragraph("notice", "An export has the answer's own order. Use ORDER BY for another.")
    : "";

function showCoverage(answer, timing) {
  const { id, as_of, rows, warnings = [], lists = [] } = answer;
  const { members, covered, missing } = answer.manifest;
  const askAgain = addsUpOverSites(answer.sql) ? "Ask the missing sites" : "Ask again, with the missing sites";
  showVerdict(
    missing.length ? "partial" : "whole",
    `Covers ${share(covered.length, members)}${answer.sites ? " asked" : ""}; ${count(missing.length)} missing`,
    paragraph(
      "",
      `${plural(rows.length, "row")}${timing}, exact over those sites as of ${time(as_of)} ${zone.get()}. `,
      ...Object.entries(answer.sites ?? {}).map(([list, words]) => `Only the ${list} ${someOf(words)}. `),
      ...lists.map((list) => `It read the list ${list.name}, of ${plural(list.rows, "row")}. `),
      "Answer ",
      element("a", { id: "answer-link", href: answerLink(id) }, element("code", {}, id)),
    ),
    limitNotice(answer),
    ...warnings.map(warningLine),
    missing.length ? button(askAgain, () => emit("ask-missing"), { id: "ask-missing" }) : "",
  );
}

/** @param {{message: string}} warning */
export const warningLine = ({ message }) => paragraph("warning", element("b", {}, "Warning: "), message);

/**
 * @param {{sql: string, as_of: string, rows: unknown[], total_rows: number, next_page?: string,
 *   warnings: {message: string}[]}} answer
 * @param {string} timing
 */
function showLocal(answer, timing) {
  const { as_of, rows, total_rows, next_page, warnings } = answer;
  const part = rows.length < total_rows ? `This page has ${count(rows.length)} of ` : "";
  const turn = reportingFailure("The page cannot be shown", async () => {
    const page = await fetchPage(next_page ?? "");
    if (next.isConnected) showAnswer(page);
  });
  const next = button("Next page", turn, { id: "next-page", hidden: !next_page });
  showVerdict(
    "whole",
    "Our own logs, unmasked",
    paragraph(
      "",
      `${part}${plural(total_rows, "row")}${timing}, as of ${time(as_of)} ${zone.get()}. `,
      "No other site was asked, and nothing is stored.",
    ),
    limitNotice(answer),
    ...warnings.map(warningLine),
    part && paragraph("notice", "To sort or filter all of these rows, use ORDER BY or WHERE in the question."),
    next,
  );
}

function sitesInRows({ columns, rows }) {
  const index = columns.findIndex(({ name }) => name === "site");
  return new Set(index < 0 ? [] : rows.map((row) => row[index]));
}

function rowsAndChart(answer) {
  const rows = table(answer.columns, answer.rows, pivotingFrom(answer), isWhole(answer));
  const none = answer.rows.length ? "" : paragraph("faint", "No covered site has a row that matches.");
  return element("div", {}, element("div", { className: "rows-and-chart" }, rows, (isWhole(answer) && chart(answer)) || ""), none);
}

function manifestTable({ covered, missing }) {
  const row = (site, ...rest) => [site, describeSite(site).kind, describeSite(site).region, ...rest];
  const times = ["oldest record", "newest record", "retained from"].map((name) => ({ name, type: "timestamp" }));
  return table(
    ["site", "kind", "region", "state", "sequence", ...times, "held records", "gaps", "snapshot"],
    [
      ...missing.map((entry) => row(entry.site, `MISSING: ${whyMissing(entry)}`, ...Array(7).fill(""))),
      ...covered.map((entry) =>
        row(
          entry.site,
          entry.masked ? "covered, masked" : "covered",
          entry.sequence,
          entry.oldest_record,
          entry.newest_record,
          entry.retained_from,
          entry.held_records ?? 0,
          entry.gaps?.length ?? 0,
          entry.snapshot,
        ),
      ),
    ],
  );
}
