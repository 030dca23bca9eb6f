// A question's terms: the form's coverage and deadline, and those for which it has no field, such as `as_of`.

import { byId, emit } from "../dom.js";
import { chip } from "../widgets.js";
import { currentAddressees, setAddressees } from "./addressees.js";

/**
 * @typedef {{min_coverage?: number | null, deadline_ms?: number | null} & import("./addressees.js").Addressees
 *   & Record<string, unknown>} Terms
 */

/** @type {Record<string, unknown>} */
let others = {};

const input = (/** @type {string} */ id) => /** @type {HTMLInputElement} */ (byId(id));

/** @returns {Terms} */
export const currentTerms = () => ({
  ...others,
  ...currentAddressees(),
  min_coverage: input("coverage").valueAsNumber / 100,
  deadline_ms: Math.round(input("deadline").valueAsNumber * 1000),
});

/**
 * Replaces all the terms. Those that are not given go back to their defaults.
 *
 * @param {Terms} terms
 */
export function setTerms({ min_coverage, deadline_ms, local, sites, ...rest }) {
  setAddressees({ local, sites });
  input("coverage").valueAsNumber = Number((100 * (min_coverage ?? 0.9)).toPrecision(12));
  input("deadline").valueAsNumber = (deadline_ms ?? 20_000) / 1000;
  setOthers(rest);
}

/** @param {Record<string, unknown>} terms */
function setOthers(terms) {
  others = terms;
  const chips = Object.entries(terms).map(([name, value]) =>
    chip(name === "as_of" ? `With as_of ${value}` : `With ${name}`, JSON.stringify(value), () => {
      setOthers(Object.fromEntries(Object.entries(terms).filter(([other]) => other !== name)));
      emit("edited");
    }),
  );
  byId("other-terms")?.replaceChildren(...chips);
}
