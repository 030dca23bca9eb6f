// The sidebar, with one tab for each kind of thing that can be opened.

import { byId, on, paragraph } from "../dom.js";
import { tabs } from "../widgets.js";
import { recipeItems } from "./cookbook.js";
import { historyItems } from "./history.js";
import { namedListItems } from "./named-lists.js";
import { savedItems } from "./saved.js";
import { schemaItems } from "./schema.js";
import { standingItems } from "./standing.js";

const REFRESH_MILLIS = 5000;

/** Each tab's `items` takes the text to search for, and returns the nodes to list. */
const TABS = {
  Recipes: { items: recipeItems },
  Saved: { items: savedItems, empty: "Nothing is saved yet. Save shares a question with everyone at this site." },
  Standing: {
    items: standingItems,
    empty: "No question is standing. Watch has one asked at an interval, and reports what changes.",
  },
  History: { items: historyItems, empty: "This site has had no answer yet." },
  Tables: { items: schemaItems },
  Lists: { items: namedListItems },
};

let shown = "Recipes";
let refreshes = 0;

export function startLibrary() {
  const choose = tabs(byId("library-tabs"), Object.keys(TABS), (name) => {
    shown = name;
    byId("library-search").value = "";
    refresh();
  });
  byId("library-search").oninput = refresh;
  on("library", (name) => (name ? choose(name) : refresh()));
  on("appearance", refresh);
  window.addEventListener("popstate", refresh);
  // Colleagues and standing questions change the lists too.
  setInterval(() => document.hidden || refresh(), REFRESH_MILLIS);
  choose(shown);
}

/** It fails before the next refresh begins, so that a silent peer's last list does not stay. */
const overdue = () =>
  new Promise((_, reject) => setTimeout(reject, 0.8 * REFRESH_MILLIS, new Error("This peer has not replied.")));

async function refresh() {
  const mine = ++refreshes;
  const { items, empty } = TABS[shown];
  const search = byId("library-search").value.trim();
  let nodes;
  try {
    nodes = await Promise.race([items(search), overdue()]);
    if (!nodes.length) nodes = [paragraph("faint", search ? "Nothing matches." : empty)];
  } catch (error) {
    nodes = [paragraph("problem", error.message)];
  }
  // Nodes that have not changed stay, and so keep the focus.
  const list = byId("library-items");
  const isSame =
    nodes.length === list.children.length && nodes.every((node, index) => node.isEqualNode(list.children[index]));
  if (mine === refreshes && !isSame) list.replaceChildren(...nodes);
}
