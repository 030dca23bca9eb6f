// Calls to the peer that served this page.

import { emit } from "./dom.js";
import { forgetAll } from "./kept.js";

/** A frozen peer accepts calls and never replies. This leaves time for a saved question's lists on a slow link. */
const PATIENCE_MILLIS = 45_000;

/** The peer's own sentence is for programs, which send the token themselves. */
export const TOKEN_REFUSED = "This token has been revoked, or has expired";

/** An error that the peer has replied with. `details` is the error object of its reply. */
class PeerError extends Error {
  constructor(details) {
    super(details.message);
    this.details = details;
  }
}

/** A number in an answer's rows. It keeps its digits, since a sum can be too long for JavaScript. */
export class Numeral {
  constructor(text) {
    this.text = text;
  }
  toString() {
    return this.text;
  }
  valueOf() {
    return Number(this.text);
  }
  /** A saved question's list is sent back as it came. Its digits go as text, which no browser rounds. */
  toJSON() {
    return this.text;
  }
}

const storedToken = () => sessionStorage.getItem("token") ?? localStorage.getItem("token");

/** The work in a tab goes with the token under which it was done, and the tab calls with no other. */
export const token = {
  get: () => sessionStorage.getItem("owner") ?? storedToken(),
  claimTab: () => sessionStorage.setItem("owner", token.get()),
  /** Whether another tab has replaced or forgotten the remembered token with which this one began. */
  isSuperseded: () => token.get() !== storedToken(),
  set(value, remember) {
    if (value !== token.get()) forgetAll();
    sessionStorage.removeItem("token");
    (remember ? localStorage : sessionStorage).setItem("token", value);
  },
  /** The peer has refused this tab's token. A remembered one that differs may be at work in other tabs. */
  discard() {
    if (localStorage.getItem("token") === token.get()) localStorage.removeItem("token");
    forgetAll();
  },
  forget() {
    localStorage.removeItem("token");
    forgetAll();
  },
};

/** Makes a call with the token, and returns its response. Any status but a success throws a PeerError. */
export async function call(path, options = {}) {
  const headers = { Authorization: `Bearer ${token.get()}`, ...options.headers };
  const response = await fetch(path, { ...options, headers }).catch((error) => {
    if (error.name === "AbortError") throw error;
    throw new Error(`The peer ${error.name === "TimeoutError" ? "has not replied in time" : "cannot be reached"}.`);
  });
  if (response.ok) return response;
  const { error } = await response.json();
  if (error.code !== "unauthorized") throw new PeerError(error);
  emit("unauthorized");
  throw new PeerError({ ...error, message: TOKEN_REFUSED });
}

export const get = async (path, signal = AbortSignal.timeout(PATIENCE_MILLIS)) =>
  parse(await (await call(path, { signal })).text());

/** Returns null if there is no such thing. */
export const getIfAny = (path, signal) =>
  get(path, signal).catch((error) => (error.details?.code === "not_found" ? null : Promise.reject(error)));

export const send = async (method, path, body, patienceMillis = PATIENCE_MILLIS) =>
  (await call(path, { method, body: JSON.stringify(body), signal: AbortSignal.timeout(patienceMillis) })).json();

export const savedQuestionPath = (name) => `/v1/saved-questions/${encodeURIComponent(name)}`;

export const answerId = (idOrLink) => /\banswer(?:=|\s+)([^&\s]*)/.exec(idOrLink)?.[1] ?? idOrLink.trim();

export async function fetchAnswer(id, signal) {
  return parseAnswer(await (await call(`/v1/answers/${encodeURIComponent(id)}`, { signal })).text());
}

/** @param {string} name as a local answer's `next_page` gives it */
export const fetchPage = async (name) => parseAnswer(await (await call(`/v1/pages/${name}`)).text());

/** Aborting through the signal hangs up, which cancels the query across the pact. */
export async function ask(question, signal, onProgress = () => {}) {
  const headers = { Accept: "text/event-stream", "Content-Type": "application/json" };
  const response = await call("/v1/queries", { method: "POST", body: JSON.stringify(question), headers, signal });
  for await (const [name, data] of events(response)) {
    if (name === "progress") onProgress(JSON.parse(data));
    if (name === "answer") return parseAnswer(data);
    if (name === "error") throw new PeerError(JSON.parse(data).error);
  }
  throw new Error("The peer hung up without an answer.");
}

// EventSource can send neither a body nor a token.
async function* events(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let pending = "";
  for (let part = await reader.read(); !part.done; part = await reader.read()) {
    const blocks = (pending + part.value).split("\n\n");
    pending = blocks.pop();
    for (const block of blocks) yield block.match(/^event: (.*?)\ndata: (.*)$/s).slice(1);
  }
}

const parseAnswer = (json) => ({ ...parse(json), json });

/** A parameter goes back as the number that it was, unless JavaScript would round it. */
const asParameter = (value) => (value instanceof Numeral && Number.isSafeInteger(+value) ? +value : value);

/** Parses JSON, and makes a Numeral of each number in an array, which is where rows have their values. */
function parse(json) {
  return JSON.parse(json, function (key, value, context) {
    if (key === "parameters") return value?.map(asParameter) ?? null;
    if (typeof value !== "number" || !Array.isArray(this)) return value;
    // An older browser gives no source text, and may have rounded.
    return new Numeral(context?.source ?? (Math.abs(value) > Number.MAX_SAFE_INTEGER ? "≈" : "") + value);
  });
}
