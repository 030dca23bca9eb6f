// The analyst's work in this tab. It outlasts a reload, and is erased by signing out.

/** @type {Map<string, string>} */
const withoutRoom = new Map();

/**
 * The browser keeps a new value under this key at each sign-out, and each tab keeps the one that its work was done
 * under. So a tab also learns of a sign-out that happened while it was closed, or at another page.
 */
const SIGN_OUT = "last-sign-out";

/** @type {string | null} */
let lastSignOut = null;

/**
 * Erases the work that was done before the last sign-out. Call it before anything is read.
 *
 * @param {() => void} onSignOut is called when another tab signs out
 */
export function followSignOuts(onSignOut) {
  lastSignOut = localStorage.getItem(SIGN_OUT);
  if (sessionStorage.getItem(SIGN_OUT) !== lastSignOut) forgetAll();
  addEventListener("storage", () => localStorage.getItem(SIGN_OUT) !== lastSignOut && onSignOut());
}

export const announceSignOut = () => localStorage.setItem(SIGN_OUT, newKey());

/** Marks what this tab keeps from now on as later than the last sign-out. */
export const beginSession = () => lastSignOut && sessionStorage.setItem(SIGN_OUT, lastSignOut);

// The modules that only compute import this one, and can be tested without a browser.
globalThis.addEventListener?.("beforeunload", (event) => withoutRoom.size && event.preventDefault());

/**
 * If the browser has no room, the value stays in memory, and the browser asks before it leaves the page.
 *
 * @param {string} key
 * @param {unknown} value
 */
export function keep(key, value) {
  const json = JSON.stringify(value);
  try {
    sessionStorage.setItem(key, json);
    withoutRoom.delete(key);
  } catch {
    sessionStorage.removeItem(key);
    withoutRoom.set(key, json);
  }
}

/** @param {string} key */
export const kept = (key) => JSON.parse(withoutRoom.get(key) ?? sessionStorage.getItem(key) ?? "null");

export const newKey = () => crypto.getRandomValues(new Uint32Array(3)).join("-");

export function forgetAll() {
  withoutRoom.clear();
  sessionStorage.clear();
}
