// Asks for the values of a question's parameters: $1, $2 and so on.
import { element } from "../dom.js";
import { dialogForm, field, showDialog } from "../widgets.js";

const STRINGS_AND_COMMENTS = /'[^']*'|"[^"]*"|\$\$.*?\$\$|--[^\n]*|\/\*.*?\*\//gs;

/** @param {string} sql */
export function countParameters(sql) {
  const found = sql.replace(STRINGS_AND_COMMENTS, " ").match(/(?<=(?<!\w)\$)\d{1,2}\b/g) ?? [];
  return Math.max(0, ...found.map(Number));
}

/**
 * Offers the values that the question has. One that is left as it is keeps its type.
 *
 * @template {{sql: string, parameters?: unknown[]}} Q
 * @param {Q} question
 * @param {(question: Q) => unknown} proceed is not called if the analyst closes the dialog
 * @param {boolean} isForWatch nobody will see a watch's answer, so a blank field is not taken for an empty text
 */
export function withParameters(question, proceed, isForWatch = false) {
  const known = question.parameters ?? [];
  const inputs = Array.from({ length: countParameters(question.sql) }, (_, index) =>
    element("input", {
      id: `parameter-${index + 1}`,
      autofocus: index === 0,
      required: isForWatch && known[index] !== "",
      value: index < known.length ? String(known[index]) : "",
    }),
  );
  if (!inputs.length) {
    proceed(question);
    return;
  }
  const values = () =>
    inputs.map(({ value }, at) => (at < known.length && value === String(known[at]) ? known[at] : value));
  // It waits for this dialog to close, since it may open another.
  const submit = async () => setTimeout(() => proceed({ ...question, parameters: values() }));
  showDialog("Parameters", dialogForm("Go on", submit, ...inputs.map((input, index) => field(`$${index + 1}`, input))));
}
