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

/**
 * Returns the question, addressed only to those whom the others name too. Our own logs are narrower than any sites.
 * It throws, with a sentence for the analyst, if that leaves nobody.
 *
 * @template {Addressees & {require_sites?: unknown}} Q
 * @param {Q} question
 * @param {Addressees} others
 * @returns {Q}
 */
export function confinedTo(question, others) {
  if (question.local) return question;
  if (others.local) return { ...question, local: true, sites: undefined, require_sites: undefined };
  const lists = LISTS.flatMap(([list]) => {
    const [own, theirs] = [question.sites?.[list], others.sites?.[list]];
    const common = own && theirs ? own.filter((word) => theirs.includes(word)) : (own ?? theirs);
    if (common?.length === 0) throw new Error("That question and the form's choice of sites have no site in common.");
    return common ? [[list, common]] : [];
  });
  return { ...question, sites: lists.length ? Object.fromEntries(lists) : undefined };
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
