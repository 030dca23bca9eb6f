// Whom a question is for: every site, some sites, or this site's own logs.
import { byId, element } from "../dom.js";

/** @typedef {{local?: boolean, sites?: Record<string, string[]>}} Addressees */

/** The lists of a question's `sites`, each with the property of a member that it tests. */
const LISTS = Object.entries({ names: "site", kinds: "kind", regions: "region" });

const input = (/** @type {string} */ id) => /** @type {HTMLInputElement} */ (byId(id));

/** @returns {Addressees} */
export function currentAddressees() {
  if (input("whom").value !== "some") return input("whom").value === "local" ? { local: true } : {};
  const given = LISTS.flatMap(([list]) => {
    const words = input(`site-${list}`).value.match(/[^,\s]+/g);
    return words ? [[list, [...words]]] : [];
  });
  // With nothing filled in, the peer turns the question down, and it does not go to everyone.
  return { sites: given.length ? Object.fromEntries(given) : { names: [] } };
}

/** @param {Addressees} whom a question or an answer */
export function setAddressees({ local, sites }) {
  const some = LISTS.some(([list]) => sites?.[list]) ? "some" : "all";
  input("whom").value = local ? "local" : some;
  for (const [list] of LISTS) input(`site-${list}`).value = sites?.[list]?.join(", ") ?? "";
  showFields();
}

export function showFields() {
  input("some-sites").hidden = input("whom").value !== "some";
}

/** @param {Record<string, string>[]} members */
export function suggestAddressees(members) {
  for (const [list, property] of LISTS) {
    const known = [...new Set(members.map((member) => member[property]))].sort();
    input(`known-${list}`).replaceChildren(...known.map((value) => element("option", { value })));
  }
}

/**
 * @param {Record<string, string>[]} members
 * @param {Addressees} whom
 */
export const sitesAddressed = (members, { sites }) =>
  members
    .filter((member) => LISTS.every(([list, property]) => sites?.[list]?.includes(member[property]) ?? true))
    .map(({ site }) => site);
