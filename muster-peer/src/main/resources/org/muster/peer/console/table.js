// A sortable table. Rows are added a few hundred at a time, since an answer may have 100,000.

import { Numeral } from "./api.js";
import { count, element } from "./dom.js";

const ROWS_AT_ONCE = 300;

export const isNumber = (value) => value instanceof Numeral || typeof value === "number";

/** Each column is a name, or {name, type}. */
export function table(columns, rows) {
  const body = element("tbody");
  const more = element("button", { type: "button", onclick: showMore });
  const headings = columns.map(heading);
  let ordered = rows;

  function heading(column, index) {
    const button = element("button", { type: "button", onclick: () => sortBy(index) }, column.name ?? column);
    const className = rows.some((row) => isNumber(row[index])) ? "number" : "";
    return element("th", { scope: "col", className, title: column.type ?? "" }, button);
  }

  function sortBy(index) {
    const descending = headings[index].ariaSort === "ascending";
    headings.forEach((other) => (other.ariaSort = null));
    headings[index].ariaSort = descending ? "descending" : "ascending";
    ordered = rows
      .map((row) => [sortKey(row[index], columns[index].type), row])
      .sort(([a], [b]) => (descending ? compare(b, a) : compare(a, b)))
      .map(([, row]) => row);
    body.replaceChildren();
    showMore();
  }

  function showMore() {
    const next = ordered.slice(body.rows.length, body.rows.length + ROWS_AT_ONCE);
    body.append(...next.map((row) => element("tr", {}, ...row.map(cell))));
    more.textContent = `Showing ${count(body.rows.length)} of ${count(rows.length)} rows. Show more`;
    more.hidden = body.rows.length === rows.length;
  }

  showMore();
  const grid = element("table", {}, element("thead", {}, element("tr", {}, ...headings)), body);
  return element("div", {}, element("div", { className: "scroller", tabIndex: 0 }, grid), more);
}

function cell(value) {
  if (value === null) return element("td", { className: "null" }, "NULL");
  return element("td", { className: isNumber(value) ? "number" : "" }, String(value));
}

function compare(a, b) {
  if (a === null || b === null) return (a === null) - (b === null);
  return a < b ? -1 : a > b ? 1 : 0;
}

function sortKey(value, type) {
  if (value instanceof Numeral) return /^-?\d+$/.test(value.text) ? BigInt(value.text) : Number(value);
  return value !== null && (type === "inet" || type === "cidr") ? addressKey(value) : value;
}

/** Text that sorts as addresses do: by number, and IPv4 first. */
function addressKey(text) {
  const [address, bits = ""] = text.split("/");
  const padded = (parts) => [...parts, bits].map((part) => part.padStart(4, "0")).join("");
  if (!address.includes(":")) return "4" + padded(address.split("."));
  const [head, tail = []] = address.split("::").map((half) => half.split(":").filter(Boolean));
  return "6" + padded([...head, ...Array(8 - head.length - tail.length).fill("0"), ...tail]);
}

export function toCsv({ columns, rows }) {
  const quoted = (text) => (/^$|[",\r\n]/.test(text) ? `"${text.replaceAll('"', '""')}"` : text);
  const line = (values) => values.map((value) => (value === null ? "" : quoted(String(value)))).join(",") + "\r\n";
  return line(columns.map((column) => column.name)) + rows.map(line).join("");
}
