// The dialog, the menu and the tabs, which several parts of the console use.

import { button, byId, element, paragraph } from "./dom.js";

const RENEWAL_MILLIS = 2000;
const MARGIN_PIXELS = 8;
/** A menu may gain a line once a look-up returns. */
const ROOM_TO_GROW_PIXELS = 40;

export function showDialog(heading, ...content) {
  byId("dialog-heading").textContent = heading;
  byId("dialog-body").replaceChildren(...content);
  byId("dialog").showModal();
}

/**
 * Returns a node for the dialog, whose content is made afresh for as long as it is shown.
 *
 * @param {() => Promise<(Node | string)[]>} content
 */
export async function live(content) {
  const node = element("div", {}, ...(await content()));
  let text = node.textContent;
  async function renew() {
    if (!node.isConnected || !byId("dialog").open) return;
    const failure = paragraph("problem");
    const fresh = element("div", {}, ...(await content().catch((error) => (failure.append(error.message), [failure]))));
    const isFiltered = [...node.querySelectorAll("input")].some((input) => input.value || input.matches(":focus"));
    if (fresh.textContent !== text && (!isFiltered || failure.parentNode)) {
      text = fresh.textContent;
      node.replaceChildren(...fresh.childNodes);
    }
    setTimeout(renew, RENEWAL_MILLIS);
  }
  setTimeout(renew, RENEWAL_MILLIS);
  return node;
}

export const closeDialog = () => byId("dialog").close();

/** Returns a form for a dialog. The dialog closes once `submit` has succeeded, and shows the error if it throws. */
export function dialogForm(submitLabel, submit, ...fields) {
  const problem = element("p", { role: "alert" });
  const confirm = element("button", { id: "confirm", className: "primary" }, submitLabel);
  const onsubmit = async (event) => {
    event.preventDefault();
    confirm.disabled = true;
    try {
      await submit();
      if (confirm.isConnected) closeDialog();
    } catch (error) {
      problem.textContent = error.message;
    } finally {
      confirm.disabled = false;
    }
  };
  return element("form", { className: "fields", autocomplete: "off", onsubmit }, ...fields, problem, confirm);
}

export const field = (label, input, hint = "") =>
  element("label", {}, element("b", {}, label), input, hint && element("span", { className: "faint" }, hint));

/** Returns a listener that runs an action, and reports its failure in the dialog. */
export const reportingFailure = (heading, action) => () =>
  action().catch((error) => showDialog(heading, paragraph("problem", error.message)));

/** Opens the menu below its anchor, or above it if it fits better there. */
export function showMenu(anchor, ...content) {
  const menu = byId("menu");
  menu.replaceChildren(...content);
  menu.style.cssText = "";
  menu.showPopover();
  const { left, top, bottom } = anchor.getBoundingClientRect();
  const { clientWidth, clientHeight } = document.documentElement;
  const isBelow = clientHeight - bottom > Math.min(top, menu.offsetHeight + ROOM_TO_GROW_PIXELS);
  Object.assign(menu.style, {
    left: "0",
    top: isBelow ? `${bottom + 4}px` : "auto",
    bottom: isBelow ? "auto" : `${clientHeight - top + 4}px`,
    maxHeight: `${(isBelow ? clientHeight - bottom : top) - MARGIN_PIXELS}px`,
  });
  menu.style.left = `${Math.max(0, Math.min(left, clientWidth - menu.offsetWidth - MARGIN_PIXELS))}px`;
  menu.querySelector("button")?.focus({ preventScroll: true });
}

export const closeMenu = () => byId("menu").hidePopover();

export function menuItem(label, action) {
  const choose = () => {
    closeMenu();
    action();
  };
  return button(label, choose, { className: "menu-item" });
}

/** Fills a tab list, and returns a function that chooses a tab by its name. */
export function tabs(list, names, onChoice) {
  const choose = (name) => {
    [...list.children].forEach((tab) => (tab.ariaSelected = tab.textContent === name));
    onChoice(name);
  };
  list.replaceChildren(
    ...names.map((name) => button(name, () => choose(name), { id: `tab-${name.toLowerCase()}`, role: "tab" })),
  );
  return choose;
}

/** Returns a small label for something that goes with the question, with a button that takes it off. */
export const chip = (label, title, remove) =>
  element("span", { className: "chip", title }, label, button("×", remove, { ariaLabel: `Remove ${label}` }));
