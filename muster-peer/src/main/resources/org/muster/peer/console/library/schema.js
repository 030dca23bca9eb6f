// The tables and their columns. A click puts a name into the question.

import { element } from "../dom.js";
import { editor } from "../question/editor.js";
import { tables } from "../question/sql.js";
import { contains, item } from "./item.js";

export function schemaItems(search) {
  return [...tables].flatMap(([table, columns]) => {
    const found = columns.filter(({ name, type }) => contains(search, table, name, type));
    const entry = ({ name, type }) =>
      item({ className: "item column", onclick: () => editor.insert(name) }, element("code", {}, name), type);
    return found.length ? [element("h3", {}, table), ...found.map(entry)] : [];
  });
}
