// The analyst's own lists, which a question reads as tables. The peer parses a file, and the page keeps the rows.

import { isAddress } from "../answer/columns.js";
import { rangeToFollow } from "../answer/pivots.js";
import { table } from "../answer/table.js";
import { call, get, send } from "../api.js";
import { byId, element, emit, paragraph } from "../dom.js";
import { HOUR, plural } from "../format.js";
import { keep, kept, newKey } from "../kept.js";
import { chip, dialogForm, field, showDialog } from "../widgets.js";
import { currentAddressees } from "./addressees.js";
import { editor } from "./editor.js";
import { tables } from "./sql.js";
import { describeRange } from "./time-picker.js";
import { condition } from "./time-range.js";

const VISIBILITY = "Every member of the pact can see a list, if it is asked a question that reads it.";
const ROWS_IN_PREVIEW = 5;
const TYPING_PAUSE_MILLIS = 300;

/** @typedef {Record<string, string>} Lists for each list's name, the key under which its content is kept */

/** Each attached list's key, columns and rows, by its name. */
const lists = new Map();

export function startLists() {
  byId("attach").onclick = openDialog;
}

/** @returns {Lists} */
export const attachedLists = () => Object.fromEntries([...lists].map(([name, { key }]) => [name, key]));

/**
 * Returns the lists that the peer keeps. Their keys are empty, since the browser has no content for them.
 *
 * @param {AbortSignal} [signal]
 * @returns {Promise<Lists>}
 */
export async function namedLists(signal) {
  const { named_lists } = await get("/v1/named-lists", signal);
  return Object.fromEntries(named_lists.map((/** @type {{name: string}} */ { name }) => [name, ""]));
}

/** @param {string} sql */
const codeOf = (sql) => sql.replace(/("[^"]*")|'[^']*'|--[^\n]*|\/\*.*?\*\//gs, " $1").toLowerCase();

/**
 * Returns the lists that the text names. The others stay in the browser, where no member sees them.
 *
 * @param {string} sql
 * @param {Lists} candidates
 * @returns {Lists}
 */
export function listsNamedIn(sql, candidates) {
  const words = new Set(codeOf(sql).match(/\w+/g));
  return Object.fromEntries(Object.entries(candidates).filter(([name]) => words.has(name)));
}

/**
 * Returns the `tables` to send with the text.
 *
 * @param {string} sql
 * @param {Lists} candidates
 */
export function tablesFor(sql, candidates) {
  const named = Object.entries(listsNamedIn(sql, candidates));
  for (const [name] of named) {
    const definition = String.raw`(\bwith|\brecursive|,)\s*"?\b${name}\b"?\s*(\([^()]*\))?\s*as(\s|not|materialized)*\(`;
    if (new RegExp(definition).test(codeOf(sql)))
      throw new Error(`The question's WITH hides the attached list ${name}. Remove one of the two.`);
  }
  return Object.fromEntries(named.map(([name, key]) => [name, kept(key)]).filter(([, list]) => list));
}

/**
 * Keeps each content once.
 *
 * @param {Record<string, {columns: object[], rows: unknown[][], tlp?: string}>} given
 * @returns {Lists}
 */
export function keepLists(given) {
  const keyOf = ({ columns, rows, tlp }) => {
    const known = kept("lists") ?? [];
    const json = JSON.stringify({ columns, rows, tlp });
    const key = known.find((other) => JSON.stringify(kept(other)) === json) ?? newKey();
    keep(key, { columns, rows, tlp });
    keep("lists", [...new Set([...known, key])]);
    return key;
  };
  return Object.fromEntries(Object.entries(given).map(([name, list]) => [name, keyOf(list)]));
}

/**
 * Finds an answer's lists among those that this tab has had, under whatever name. The key of any other is empty.
 *
 * @param {{lists?: {name: string, rows: number, sha256: string}[]}} answer
 * @returns {Promise<Lists>}
 */
export async function listsReadBy(answer) {
  const found = {};
  for (const { name, rows, sha256 } of answer.lists ?? []) {
    found[name] = "";
    for (const key of kept("lists") ?? []) {
      const list = kept(key);
      if (list?.rows.length !== rows) continue;
      const hash = kept(`hash ${key}`) ?? (await send("POST", "/v1/list-hashes", { sql: "", tables: { list } })).lists[0];
      keep(`hash ${key}`, hash);
      if (hash.sha256 === sha256) found[name] = key;
    }
  }
  return found;
}

/**
 * Attaches these lists. A different list that has one of their names is kept under another.
 *
 * @param {Lists} wanted a name whose key has no content is left free
 */
export function attachLists(wanted) {
  const notices = [];
  for (const [name, key] of Object.entries(wanted)) {
    const present = lists.get(name)?.key;
    if (present === key) continue;
    detach(name);
    if (present && !Object.values({ ...attachedLists(), ...wanted }).includes(present)) {
      let free = name;
      for (let number = 2; lists.has(free) || free in wanted; number++) free = `${name}_${number}`;
      attach(free, present);
      notices.push(paragraph("", `This question has its own list ${name}. The one that you had is now ${free}.`));
    }
    attach(name, key);
  }
  if (notices.length) showDialog("A list has been renamed", ...notices);
}

function attach(name, key) {
  const list = kept(key);
  if (!list) return;
  lists.set(name, { key, ...list });
  tables.set(name, list.columns);
  showLists();
}

function detach(name) {
  lists.delete(name);
  tables.delete(name);
  showLists();
}

function showLists() {
  const chips = [...lists].map(([name, { rows }]) =>
    chip(`${name}: ${plural(rows.length, "row")}`, VISIBILITY, () => {
      detach(name);
      emit("edited");
    }),
  );
  byId("lists").replaceChildren(...chips, lists.size ? element("span", { className: "faint" }, VISIBILITY) : "");
  emit("library");
}

function openDialog() {
  const name = element("input", { id: "list-name", value: "indicators", required: true, pattern: "[a-z_][a-z0-9_]*" });
  const file = element("input", { id: "list-file", type: "file", autofocus: true });
  const pasted = element("textarea", {
    id: "list-text",
    rows: 4,
    spellcheck: false,
    placeholder: "203.0.113[.]7\n198.51.100.0/24",
  });
  const search = element("input", { type: "checkbox", checked: !currentAddressees().local });
  const whose = currentAddressees().sites ? "chosen sites'" : "pact's";
  const bounds = rangeToFollow({ sql: editor.text(), as_of: new Date().toISOString() }, Date.now());
  const range = [bounds.last, bounds.from, bounds.to].some(isFinite) ? bounds : { last: HOUR };
  const preview = element("div", { id: "list-preview" });

  const parse = async () => (await call("/v1/lists", { method: "POST", body: file.files[0] ?? pasted.value })).json();
  const showPreview = async () =>
    preview.replaceChildren(...(await parse().then(describe, (error) => [paragraph("problem", error.message)])));
  let typing;
  file.onchange = () => {
    pasted.value = "";
    showPreview();
  };
  pasted.oninput = () => {
    file.value = "";
    clearTimeout(typing);
    typing = setTimeout(showPreview, TYPING_PAUSE_MILLIS);
  };

  async function submit() {
    if (tables.has(name.value) && !lists.has(name.value))
      throw new Error(`${name.value} is one of the pact's tables. Choose another name.`);
    const list = await parse();
    if (!byId("dialog").open || !name.isConnected) return;
    if (search.checked && !list.columns.some(isAddress)) throw new Error("The list has no addresses to search for.");
    attachLists(keepLists({ [name.value]: list }));
    emit("edited");
    if (search.checked) emit("search-pact", sightingsOf(name.value, list, range));
    else emit("attached");
  }

  showDialog(
    "Attach a list of indicators",
    dialogForm(
      "Attach",
      submit,
      paragraph("notice", `${VISIBILITY} Do not attach one that you may not share with all of them.`),
      field("A file", file, "One address or network on each line, CSV or STIX. Defanged addresses are understood."),
      field("Or paste them", pasted),
      preview,
      field("Its name as a table", name, "Lower-case letters, digits and underscores."),
      element("label", {}, search, ` Search the ${whose} flows for them now. ${describeRange(range)}.`),
    ),
  );
}

function describe({ columns, rows, skipped, notes }) {
  return [
    paragraph("", `Read ${plural(rows.length, "row")}${skipped ? `, and left out ${plural(skipped, "line")}` : ""}.`),
    ...notes.map((note) => paragraph("faint", note)),
    table(columns, rows.slice(0, ROWS_IN_PREVIEW)),
  ];
}

/** It has no LIMIT, since its rows may become a blocklist. An answer with too many rows fails, and says so. */
function sightingsOf(name, { columns }, range) {
  const isListed = (end) =>
    columns
      .filter(isAddress)
      .map((column) => `EXISTS (SELECT 1 FROM "${name}" l WHERE f.${end} <<= l."${column.name}")`)
      .join("\n      OR ");
  const seenAs = (end) => `SELECT f.${end} AS ip, ${end === "src_ip"} AS sent, f.site, f.ts FROM flows f
  WHERE ${condition("f.ts", range)}
    AND (${isListed(end)})`;
  return `SELECT ip, count(*) FILTER (WHERE sent) AS flows_from, count(*) FILTER (WHERE NOT sent) AS flows_to,
  max(ts) AS last_seen, count(DISTINCT site) AS sites
FROM (
  ${seenAs("src_ip")}
  UNION ALL
  ${seenAs("dst_ip")}) seen
GROUP BY ip ORDER BY sites DESC, count(*) DESC, ip`;
}
