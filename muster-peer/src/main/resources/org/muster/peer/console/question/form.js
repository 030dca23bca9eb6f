// A question as one value. It is read from the form, and put into it, only as a whole.
import { emit } from "../dom.js";
import { editor } from "./editor.js";
import { attachedLists, attachLists, tablesFor } from "./lists.js";
import { countParameters } from "./parameters.js";
import { currentTerms, setTerms } from "./terms.js";

/**
 * @typedef {{name: string, sql: string}} Origin the saved question from which a question was made
 * @typedef {{sql: string, parameters?: unknown[], lists?: import("./lists.js").Lists, origin?: Origin}
 *   & import("./terms.js").Terms} Question
 */

/** @type {Origin | undefined} */
let presentOrigin;

/** @param {string} sql */
export const startForm = (sql) => editor.start(sql, readForm, (question) => surround(/** @type {Question} */ (question)));

/** @returns {Question} */
export const readForm = () => ({ ...currentTerms(), sql: editor.text(), lists: attachedLists(), origin: presentOrigin });

/** @param {Question} question */
export function fillForm(question) {
  if (JSON.stringify(question) === JSON.stringify(readForm())) return;
  editor.setText(question.sql);
  surround(question);
}

/** @param {Question} question */
function surround(question) {
  presentOrigin = question.origin;
  setTerms(termsOf(question));
  attachLists(question.lists ?? {});
  emit("edited");
}

/** @param {Origin} origin */
export function markSaved(origin) {
  presentOrigin = origin;
  emit("edited");
}

/** @param {Question} question */
function termsOf(question) {
  const values = question.parameters?.slice(0, countParameters(question.sql));
  const all = Object.entries({ ...question, parameters: values?.length ? values : null });
  return Object.fromEntries(
    all.filter(([name, value]) => !["sql", "lists", "origin"].includes(name) && (value ?? null) !== null),
  );
}

/**
 * Returns the body for `POST /v1/queries`, or throws with a sentence for the analyst.
 *
 * @param {Question} question
 */
export function bodyOf(question) {
  if (question.sites?.names?.length === 0) throw new Error("Say which sites to ask: give a kind, a region or a name.");
  const tables = tablesFor(question.sql, question.lists ?? {});
  return { ...termsOf(question), sql: question.sql, ...(Object.keys(tables).length ? { tables } : {}) };
}
