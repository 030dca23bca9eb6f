// One entry in the sidebar.

import { element } from "../dom.js";

/** Returns an entry that is a link, if `target` has an `href`, and otherwise a button with that `onclick`. */
export function item(target, heading, ...details) {
  const properties = target.href ? { ariaCurrent: target.href === location.hash.split("&")[0] ? "page" : null } : { type: "button" };
  const lines = details.filter(Boolean).map((detail) => element("small", {}, detail));
  return element(target.href ? "a" : "button", { className: "item", ...properties, ...target }, heading, ...lines);
}

export const contains = (search, ...texts) => texts.join("\n").toLowerCase().includes(search.toLowerCase());
