// Asks for the values of a question's parameters: $1, $2 and so on.
import { element } from "../dom.js";
import { dialogForm, field, showDialog } from "../widgets.js";

const STRINGS_AND_COMMENTS = /'[^']*'|"[^"]*"|\$\$.*?\$\$|--[^\n]*|\/\*.*?\*\//gs;

/**
 * @param {string} sql
 * @param {(terms: {parameters?: string[]}) => unknown} proceed is not called if the analyst closes the dialog
 */
export function withParameters(sql, proceed) {
  const found = sql.replace(STRINGS_AND_COMMENTS, " ").match(/(?<=(?<!\w)\$)\d{1,2}\b/g) ?? [];
  const inputs = Array.from({ length: Math.max(0, ...found.map(Number)) }, (_, index) =>
    element("input", { id: `parameter-${index + 1}`, autofocus: index === 0 }),
  );
  if (!inputs.length) {
    proceed({});
    return;
  }
  // It waits for this dialog to close, since it may open another.
  const submit = async () => setTimeout(() => proceed({ parameters: inputs.map((input) => input.value) }));
  showDialog("Parameters", dialogForm("Go on", submit, ...inputs.map((input, index) => field(`$${index + 1}`, input))));
}
