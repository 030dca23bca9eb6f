// The recipes of docs/cookbook.md, which the peer serves as it is.

import { element, emit, on } from "../dom.js";
import { editor } from "../question/editor.js";
import { namedLists } from "../question/lists.js";
import { tables } from "../question/sql.js";
import { contains, item } from "./item.js";

let recipes = [];

/** A recipe is a third-level heading with a block of SQL. The second-level headings group them. */
export async function loadCookbook() {
  const text = await (await fetch("/console/cookbook.md")).text();
  recipes = text.split(/^## /m).flatMap((section) =>
    [...section.matchAll(/^### (.*)\n([^]*?)```sql\n([^]*?)\n```/gm)].map(([, name, description, sql]) => ({
      group: section.split("\n")[0],
      name,
      description: description.trim(),
      sql,
    })),
  );
}

export const firstRecipe = () => recipes[0].sql;

export function recipeItems(search) {
  const found = recipes.filter(({ name, description, sql }) => contains(search, name, description, sql));
  return [...Map.groupBy(found, ({ group }) => group)].flatMap(([group, inGroup]) => [
    element("h3", {}, group),
    ...inGroup.map(({ name, description, sql }) => item({ title: description, onclick: () => use(sql) }, name)),
  ]);
}

/** A recipe's example values would hide an attached or a named list of the same name, so they give way to it. */
function withoutExamples(sql, named = {}) {
  const examples = /^WITH (\w+)\(\w+\) AS \(\s*VALUES .*\)\n(?=SELECT)/;
  return sql.replace(examples, (clause, name) => (tables.has(name) || name in named ? "" : clause));
}

async function use(sql) {
  emit("new-question", withoutExamples(sql));
  const better = withoutExamples(sql, await namedLists().catch(() => ({})));
  if (better !== sql && editor.text() === sql) emit("reword", better);
}

on("attached", () => {
  if (recipes.some(({ sql }) => sql === editor.text())) emit("reword", withoutExamples(editor.text()));
});
