// A table that can be sorted and filtered. Rows are added a few hundred at a time, since an answer may have 100,000.

import { button, element } from "../dom.js";
import { count, plural, preciseTime, zone } from "../format.js";
import { isAddress, isMeasure, isNumber, isTimestamp, sortKey } from "./columns.js";
import { contextTexts } from "./context.js";

const ROWS_AT_ONCE = 300;
const FEWEST_ROWS_TO_FILTER = 13;
const ADDRESSES_AT_ONCE = 20_000;

/**
 * Returns the table.
 *
 * @param columns each is a name, or `{name, type}`
 * @param showAddress turns an address or network into the content of its cell
 * @param {boolean} isWhole whether these are all the rows. To sort or filter a part would mislead
 */
export function table(columns, rows, showAddress = String, isWhole = true) {
  const described = columns.map((column) => (typeof column === "string" ? { name: column } : column));
  const headings = described.map(heading);
  const body = element("tbody");
  const filter = element("input", {
    type: "search",
    hidden: !isWhole,
    placeholder: "Filter these rows",
    ariaLabel: "Filter these rows",
    oninput: () => {
      restart();
      lookingUp ??= lookUpOwners().then(restart, () => status.append("; owners could not be searched"));
    },
  });
  const status = element("span", { className: "faint" });
  const more = button("Show more", showMore);
  let ordered = rows;
  let matching = rows;
  const owners = new Map();
  let lookingUp;

  async function lookUpOwners() {
    if (showAddress === String) return;
    const ofRow = (row) => row.filter((value, index) => value !== null && isAddress(described[index]));
    const addresses = [...new Set(rows.flatMap(ofRow))];
    while (addresses.length)
      (await contextTexts(addresses.splice(0, ADDRESSES_AT_ONCE))).forEach((text, key) => owners.set(key, text));
  }

  function heading(column, index) {
    const name = isTimestamp(column) ? `${column.name} (${zone.get()})` : column.name;
    const className = rows.some((row) => isNumber(row[index])) ? "number" : "";
    return element(
      "th",
      { scope: "col", className, title: column.type ?? "" },
      isWhole ? button(name, () => sortBy(index)) : name,
    );
  }

  function sortBy(index) {
    const descending = headings[index].ariaSort === "ascending";
    headings.forEach((other) => (other.ariaSort = null));
    headings[index].ariaSort = descending ? "descending" : "ascending";
    ordered = rows
      .map((row) => [sortKey(row[index], described[index]), row])
      .sort(([a], [b]) => (descending ? compare(b, a) : compare(a, b)))
      .map(([, row]) => row);
    restart();
  }

  function restart() {
    const words = filter.value.toLowerCase().match(/\S+/g) ?? [];
    const hasEveryWord = (text) => words.every((word) => text.includes(word));
    const matches = (row) => hasEveryWord(searchable(row, described, owners));
    matching = words.length ? ordered.filter(matches) : ordered;
    body.replaceChildren();
    showMore();
  }

  function showMore() {
    const next = matching.slice(body.rows.length, body.rows.length + ROWS_AT_ONCE);
    body.append(
      ...next.map((row) => element("tr", {}, ...row.map((value, index) => cell(value, described[index], showAddress)))),
    );
    more.hidden = body.rows.length === matching.length;
    status.textContent = [
      matching === ordered
        ? plural(rows.length, "row")
        : `${count(matching.length)} of ${plural(rows.length, "row")} match`,
      more.hidden ? "" : `; the first ${count(body.rows.length)} are shown`,
    ].join("");
  }

  showMore();
  const tools = element("div", { className: "bar", hidden: rows.length < FEWEST_ROWS_TO_FILTER }, filter, status, more);
  const grid = element("table", {}, element("thead", {}, element("tr", {}, ...headings)), body);
  return element("div", { className: "table" }, tools, element("div", { className: "scroller", tabIndex: 0 }, grid));
}

function cell(value, column, showAddress) {
  if (value === null) return element("td", { className: "null" }, "NULL");
  if (isAddress(column)) return element("td", {}, showAddress(value));
  if (isMeasure(column)) return element("td", { className: "number" }, withCommas(String(value)));
  if (isTimestamp(column) && Date.parse(value))
    return element("td", { title: value }, preciseTime(Date.parse(value)).replace(/\.000$/, ""));
  return element(
    "td",
    { className: isNumber(value) ? "number" : "" },
    Array.isArray(value) ? value.map(String).join(", ") : String(value),
  );
}

/** Works on the digits, since the number may be too long for a double. */
const withCommas = (digits) => digits.replace(/\d+/, (whole) => BigInt(whole).toLocaleString("en"));

function compare(a, b) {
  if (a === null || b === null) return (a === null) - (b === null);
  return a < b ? -1 : a > b ? 1 : 0;
}

/**
 * Returns a row's values both as they are and as they are shown.
 *
 * @param {unknown[]} row
 * @param {{name: string, type: string}[]} columns
 * @param {Map<unknown, string>} owners the label beside each address
 */
function searchable(row, columns, owners) {
  const shown = row.map((value, index) => {
    if (value === null) return "NULL";
    if (isMeasure(columns[index])) return withCommas(String(value));
    if (isTimestamp(columns[index]) && Date.parse(value)) return preciseTime(Date.parse(value));
    return owners.get(value);
  });
  return [...row, ...shown].join(" ").toLowerCase();
}
