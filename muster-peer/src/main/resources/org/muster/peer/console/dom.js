// Every node of the console is made here, and strings only ever become text nodes.
// So nothing from a log or from another site can be taken for markup.

export const byId = (id) => document.getElementById(id);

export function element(tag, properties = {}, ...children) {
  const node = Object.assign(document.createElement(tag), properties);
  node.append(...children);
  return node;
}

export function shape(tag, attributes, ...children) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => node.setAttribute(name, value));
  node.append(...children);
  return node;
}

export const count = (number) => number.toLocaleString("en");

/** Rounded down, so that only the whole reads as 100%. */
export const percent = (part, whole) => Math.floor((1000 * part) / whole) / 10;

export const share = (part, whole) => `${count(part)} of ${count(whole)} sites (${percent(part, whole)}%)`;

export function showDialog(heading, ...content) {
  byId("dialog-heading").textContent = heading;
  byId("dialog-body").replaceChildren(...content);
  byId("dialog").showModal();
}
