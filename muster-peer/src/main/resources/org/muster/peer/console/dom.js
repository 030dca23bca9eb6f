// Making nodes, and passing events between the console's parts.
//
// Every node is made here, and strings only ever become text nodes. So nothing from a log or from another site can be
// taken for markup. The page's content security policy also forbids `innerHTML` and its kin.

export const byId = (id) => document.getElementById(id);

export function element(tag, properties = {}, ...children) {
  const node = Object.assign(document.createElement(tag), properties);
  node.append(...children);
  return node;
}

export const button = (label, onclick, properties = {}) =>
  element("button", { type: "button", onclick, ...properties }, label);

export const paragraph = (className, ...children) => element("p", { className }, ...children);

/** Takes pairs of a value and its label. */
export const select = (choices, properties) =>
  element("select", properties, ...choices.map(([value, label]) => element("option", { value }, label)));

/**
 * Tells the other parts of an event, so that no two modules need to import each other.
 *
 * - `follow-up`, with what differs from the question of the answer on the screen: ask that.
 * - `ask-missing`: ask that answer's question of the sites that it lacks.
 * - `ask-over`, with SQL: ask the form's question over another range of time.
 * - `search-pact`, with SQL: ask other sites, even if the form's question is local.
 * - `reword`, with SQL: change the form's text alone.
 * - `attached`: a list has been attached for the form's question.
 * - `new-question`, with SQL: the analyst begins afresh, under the default terms.
 * - `edited`: the form's question has changed.
 * - `library`, perhaps with the name of a tab to show: the history, or a saved or standing question, has changed.
 * - `unauthorized`: the peer has refused this tab's token.
 * - `silence`: the peer has not replied in time.
 * - `appearance`: the theme or the time zone has changed.
 */
export const emit = (name, detail) => document.dispatchEvent(new CustomEvent(`muster-${name}`, { detail }));

export const on = (name, listener) => document.addEventListener(`muster-${name}`, (event) => listener(event.detail));
