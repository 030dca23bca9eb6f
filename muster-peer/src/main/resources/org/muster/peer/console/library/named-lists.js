// Named lists, which the peer keeps fresh from a feed or a file, and which every question here can read.

import { get, send } from "../api.js";
import { button, element, emit, paragraph, select } from "../dom.js";
import { DAY, duration, HOUR, MINUTE, plural, time } from "../format.js";
import { editor } from "../question/editor.js";
import { dialogForm, field, showDialog } from "../widgets.js";
import { contains, item } from "./item.js";

/**
 * @typedef {{name: string, source: string, refresh_ms: number, tlp: string, rows: number, refreshed_at: string,
 *   stale: boolean, problem: ?string, notes: string[], columns: {name: string, type: string}[]}} NamedList
 */

const INTERVALS = [5 * MINUTE, 15 * MINUTE, HOUR, DAY];

/** The peer gives a feed two minutes. */
const FEED_PATIENCE_MILLIS = 2.5 * MINUTE;

/** @param {string} name */
const pathOf = (name) => `/v1/named-lists/${encodeURIComponent(name)}`;

/** @param {string} search */
export async function namedListItems(search) {
  /** @type {NamedList[]} */
  const all = (await get("/v1/named-lists")).named_lists;
  const entries = all.filter(({ name, source }) => contains(search, name, source)).map(entry);
  return [...entries, item({ onclick: openForm }, "Add a list", "The peer keeps it fresh, from a feed or a file.")];
}

/** @param {NamedList} list */
function entry({ name, source, refresh_ms, tlp, rows, refreshed_at, stale, problem, notes, columns }) {
  const insert = item(
    { onclick: () => editor.insert(name) },
    name,
    `${plural(rows, "row")} of (${columns.map((column) => column.name).join(", ")}) · TLP:${tlp.toUpperCase()}`,
    `From ${source} every ${duration(refresh_ms)}, last at ${time(refreshed_at)}`,
    stale && element("span", { className: "problem" }, `It is stale: ${problem ?? "its refresh is overdue"}.`),
    ...notes.map((note) => element("span", { className: "excerpt", title: note }, note)),
  );
  const remove = button("×", () => confirmRemoval(name), { className: "quiet", ariaLabel: `Remove ${name}` });
  return element("div", { className: "removable" }, insert, remove);
}

function openForm() {
  const name = element("input", { id: "named-list-name", required: true, autofocus: true, pattern: "[a-z_][a-z0-9_]*" });
  const source = element("input", { id: "named-list-source", required: true, placeholder: "https://" });
  const refresh = select(
    [["", "as before, or 1 hour"], ...INTERVALS.map((millis) => [millis, duration(millis)])],
    { id: "named-list-refresh" },
  );
  const tlp = select(
    [
      ["", "as before, or as it is marked"],
      ["green", "every member (TLP:GREEN)"],
      ["amber", "sites that a question names (TLP:AMBER)"],
      ["red", "only this site (TLP:RED)"],
    ],
    { id: "named-list-tlp" },
  );
  async function submit() {
    const place = source.value.trim();
    const list = {
      [place.startsWith("/") ? "file" : "url"]: place,
      refresh_ms: Number(refresh.value) || undefined,
      tlp: tlp.value || undefined,
    };
    await send("PUT", pathOf(name.value), list, FEED_PATIENCE_MILLIS);
    emit("library");
  }
  showDialog(
    "Add a list",
    dialogForm(
      "Fetch and add",
      submit,
      paragraph("", "Every question at this site can read it as a table. Only an administrator can add one."),
      field("Its name as a table", name, "Lower-case letters, digits and underscores. It replaces a list of that name."),
      field("Source", source, "A feed's URL, or the path of a file on the peer's machine."),
      element("div", { className: "columns" }, field("Refresh every", refresh), field("It may be shown to", tlp)),
    ),
  );
}

/** @param {string} name */
function confirmRemoval(name) {
  const remove = () => send("DELETE", pathOf(name)).then(() => emit("library"));
  const consequence = paragraph("", "Questions that read it then fail, and standing ones report that.");
  showDialog(`Remove “${name}”?`, dialogForm("Remove", remove, consequence));
}
