// The analyst's work in this tab. It outlasts a reload, and is erased by signing out.

/** @type {Map<string, string>} */
const withoutRoom = new Map();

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
