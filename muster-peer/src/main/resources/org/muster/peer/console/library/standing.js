// Standing questions: saved questions that the peer asks at an interval, reporting what changes.

import { warningLine } from "../answer/outcome.js";
import { table } from "../answer/table.js";
import { get, getIfAny, send } from "../api.js";
import { button, byId, element, emit, paragraph, select } from "../dom.js";
import { DAY, duration, HOUR, MINUTE, plural, SECOND, share, time } from "../format.js";
import { answerLink, savedLink } from "../navigation.js";
import { readForm } from "../question/form.js";
import { withParameters } from "../question/parameters.js";
import { readRange } from "../question/time-range.js";
import { closeDialog, dialogForm, field, live, reportingFailure, showDialog } from "../widgets.js";
import { contains, item } from "./item.js";
import { savingFields } from "./saved.js";

const INTERVALS = [MINUTE, 5 * MINUTE, 15 * MINUTE, HOUR, DAY];
const LIFETIMES = [DAY, 7 * DAY, 30 * DAY];
const PATIENCE_MILLIS = 10_000;
const ROWS_IN_EVENT = 5;

const pathOf = (name) => `/v1/standing-questions/${encodeURIComponent(name)}`;

export function startWatching() {
  byId("watch").onclick = () => byId("question").reportValidity() && withParameters(readForm(), openForm, true);
}

function openForm(question) {
  const { name, fields, save } = savingFields(question, true);
  const durations = (lengths, id) =>
    select(
      lengths.map((millis) => [millis, duration(millis)]),
      { id },
    );
  const every = durations(INTERVALS, "watch-every");
  const lifetime = durations(LIFETIMES, "watch-lifetime");
  const usualLifetime = question.local ? "" : 7 * DAY;
  if (question.local) lifetime.append(element("option", { value: "" }, "never"));
  every.value = 5 * MINUTE;
  lifetime.value = usualLifetime;
  const reports = select(
    [
      ["new", "new rows"],
      ["changed", "new rows, and changed numbers"],
    ],
    { id: "watch-reports" },
  );
  const webhook = element("input", { id: "watch-webhook", type: "url", placeholder: "https://" });
  const isFixed = readRange(question.sql)?.from !== undefined;
  const keep = element("input", { id: "watch-keep", type: "checkbox", checked: true });
  const second = paragraph("notice");
  const keeping = element("label");

  // A question that is already standing starts from its own settings, but for those that have been chosen here.
  const chosen = new Set();
  [every, lifetime, reports].forEach((input) => (input.onchange = () => chosen.add(input)));
  function preset(input, value) {
    if (chosen.has(input)) return;
    if (![...input.options].some((option) => option.value === String(value)))
      input.append(element("option", { value }, duration(value)));
    input.value = value;
  }
  async function showPresent() {
    const wanted = name.value.trim();
    const present = wanted ? await getIfAny(pathOf(wanted)) : null;
    if (wanted !== name.value.trim()) return showPresent();
    preset(every, present?.every_ms ?? 5 * MINUTE);
    preset(lifetime, present?.expires_in_ms ?? usualLifetime);
    preset(reports, present?.only_new === false ? "changed" : "new");
    const former = question.origin?.name;
    const isSecond = former && former !== wanted && (await getIfAny(pathOf(former)));
    second.textContent = isSecond ? `This is a second watch. “${former}” goes on, and keeps its webhook.` : "";
    keeping.replaceChildren(
      ...(present?.webhook ? [keep, ` Unless another is given, keep the webhook at ${present.webhook}. Keep any secret either way.`] : []),
    );
    return present;
  }
  // Submitting looks again, and reports a failure.
  const preview = () => showPresent().catch(() => {});
  name.addEventListener("input", preview);
  preview();

  async function submit() {
    const present = await showPresent();
    const settings = {
      every_ms: Number(every.value),
      expires_in_ms: Number(lifetime.value) || undefined,
      only_new: reports.value === "new",
      key_columns: present?.key_columns,
      webhook: webhook.value || undefined,
      keep_webhook: keep.checked,
    };
    await send("PUT", pathOf(name.value.trim()), { ...settings, local: question.local, dry_run: true });
    await send("PUT", pathOf(await save()), settings);
    emit("library", "Standing");
  }

  showDialog(
    "Watch this question",
    dialogForm(
      "Save and watch",
      submit,
      paragraph(
        "",
        question.local
          ? "This peer asks our own logs at an interval, and reports real addresses. A named list's new entries are also sought in all older logs."
          : "This peer asks the question at an interval. It reports rows, and also when too few sites answer.",
      ),
      isFixed ? paragraph("notice", "The question's time range is fixed, so it will never see newer traffic.") : "",
      ...fields,
      second,
      element(
        "div",
        { className: "columns" },
        field("Ask every", every),
        field("Report", reports),
        field("Expire after", lifetime),
      ),
      paragraph("faint", "It is asked at least once in the length of its window, so that no record is missed."),
      field(
        "Webhook",
        webhook,
        "Optional. Without one, reports are only listed here. Unless you are an administrator, the operator must have allowed its address.",
      ),
      keeping,
    ),
  );
}

export async function standingItems(search) {
  const { standing_questions } = await get("/v1/standing-questions");
  return standing_questions
    .filter(({ name, analyst }) => contains(search, name, analyst))
    .map((status) => {
      const warnings = warningsOf(status);
      const failed = status.sweeps.find((sweep) => sweep.problem);
      const label =
        status.state +
        (failed ? ", but a sweep failed" : "") +
        (warnings.length ? `, with ${plural(warnings.length, "warning")}` : "");
      const isWarned = (warnings.length > 0 || failed) && status.state === "answering";
      const state = element("span", { className: `state ${isWarned ? "warned" : status.state}` }, label);
      const problem = status.problem ?? status.webhook_problem ?? failed?.problem;
      return item(
        { onclick: () => openDetails(status.name) },
        status.name,
        element("span", {}, state, ` · every ${pace(status)}`),
        lastResult(status),
        status.last_report && element("strong", {}, lastNews(status.last_report)),
        problem && element("span", { className: "problem" }, problem),
        ...warnings.map(({ message }) => element("span", { className: "excerpt", title: message }, message)),
      );
    });
}

/** @param {{last_tick?: {warnings?: {message: string}[]}}} status */
const warningsOf = ({ last_tick }) => last_tick?.warnings ?? [];

/** Returns the interval at which the question is really asked, to the second or, if it is long, to the minute. */
function pace({ paced_every_ms }) {
  const unit = paced_every_ms < 5 * MINUTE ? SECOND : MINUTE;
  return duration(Math.round(paced_every_ms / unit) * unit);
}

function lastResult({ last_tick: tick, local }) {
  if (!tick) return "Not asked yet";
  const outcome =
    tick.outcome === "unanswered"
      ? "no answer"
      : `${plural(tick.rows, "row")} from ${local ? "our own logs" : share(tick.covered, tick.members)}`;
  return `${time(tick.as_of)}: ${outcome}`;
}

/** @param {{at: string, appeared: number, changed: number, sweep: ?string}} report */
function lastNews({ at, appeared, changed, sweep }) {
  const rows = plural(appeared, "new row") + (changed ? ` and ${plural(changed, "changed row")}` : "");
  return `Last news, ${time(at)}: ${rows}${sweep ? ", from older logs" : ""}`;
}

const openDetails = (name) => reportingFailure(name, () => showDetails(name))();

const showDetails = async (name) => showDialog(name, await live(() => details(name)));

async function details(name) {
  const status = await get(pathOf(name), AbortSignal.timeout(PATIENCE_MILLIS));
  const renew = reportingFailure(name, () => send("POST", pathOf(name)).then(() => showDetails(name)));
  const slowed =
    status.paced_every_ms > status.every_ms ? `, which the sites' budgets slow to every ${pace(status)}` : "";
  const hastened =
    status.paced_every_ms < status.every_ms
      ? `, but really every ${pace(status)}, so that no record falls between its windows`
      : "";
  const result = paragraph("", `${lastResult(status)}.`);
  return [
    paragraph(
      "",
      `Asked for ${status.analyst} every ${duration(status.every_ms)}${slowed}${hastened}. `,
      status.expires_at ? `It expires at ${time(status.expires_at)}.` : "It does not expire.",
    ),
    result,
    ...warningsOf(status).map(warningLine),
    ...status.sweeps.map(sweepLine),
    status.webhook ? paragraph("", `Reports go to ${status.webhook}. Not yet delivered: ${status.undelivered}.`) : "",
    ...[status.problem, status.webhook_problem].filter(Boolean).map((problem) => paragraph("problem", problem)),
    element(
      "div",
      { className: "bar" },
      element("a", { href: savedLink(name), onclick: closeDialog }, "Open the question"),
      button("Renew", renew, { className: "first-on-right" }),
      button("Stop watching", () => confirmStopping(name), { id: "stop-watching" }),
    ),
    element("h3", {}, status.events.length ? "Reports, newest first" : "No reports yet"),
    ...status.events.map((event) => report(name, event)),
    status.dropped_reports ? paragraph("notice", `No longer kept: ${plural(status.dropped_reports, "older report")}.`) : "",
  ];
}

/** @param {{list: string, as_of: ?string, entries: number, rows: number, problem: ?string}} sweep */
function sweepLine({ list, as_of, entries, rows, problem }) {
  if (!as_of) return paragraph("", `Older logs are yet to be swept for ${list}.`);
  const what = `Older logs were swept for ${plural(entries, "new row")} of ${list} at ${time(as_of)}`;
  return problem ? paragraph("problem", `${what}, in vain. ${problem}`) : paragraph("", `${what}: ${plural(rows, "hit")}.`);
}

function confirmStopping(name) {
  const stop = () => send("DELETE", pathOf(name)).then(() => emit("library"));
  const consequence = paragraph("", "Its settings and its reports are deleted. The saved question and its answers stay.");
  showDialog(`Stop watching “${name}”?`, dialogForm("Stop watching", stop, consequence));
}

function report(name, { at, text, message, answer, columns, appeared = [], changed = [], warnings = [] }) {
  // A local report's rows are in no stored answer.
  const rows = [...appeared, ...changed].slice(0, answer ? ROWS_IN_EVENT : undefined);
  return element(
    "article",
    {},
    paragraph(
      "faint",
      time(at),
      " ",
      answer ? element("a", { href: answerLink(answer, name), onclick: closeDialog }, "Open the answer") : "",
    ),
    paragraph("", [text, message].filter(Boolean).join(" ")),
    ...warnings.map(warningLine),
    rows.length ? table(columns, rows) : "",
  );
}
