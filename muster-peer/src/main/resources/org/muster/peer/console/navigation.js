// The page's address and the browser's history.
//
// Every answer has an entry of its own, `#answer=ID`, so Back and Forward go from answer to answer. A saved question
// is at `#saved=NAME`. An entry with no fragment is a draft or a local question. The browser's history cannot be erased,
// so it holds only a key to what this tab keeps.

import { keep, kept, newKey } from "./kept.js";

export const fragment = () => new URLSearchParams(location.hash.slice(1));

export const answerLink = (id, saved) => `#${new URLSearchParams({ answer: id, ...(saved && { saved }) })}`;

export const savedLink = (name) => `#${new URLSearchParams({ saved: name })}`;

/**
 * @typedef {import("./question/form.js").Question} Question
 * @typedef {{draft?: Question, opened?: Question, answered?: Question}} Entry
 *   what is in the form, the saved question that was opened here, and the question that was answered here
 */

/** @returns {Entry} */
export const entry = () => kept(history.state?.key) ?? {};

/** @param {Entry} changes */
export function amendEntry(changes) {
  if (!history.state?.key) history.replaceState({ key: newKey() }, "");
  keep(history.state.key, { ...entry(), ...changes });
}

export const addEntry = () => history.pushState(null, "", "/");

/** Turns the present draft's entry into that of its answer. */
export const enterAnswer = (id) => history.replaceState(history.state, "", answerLink(id));
