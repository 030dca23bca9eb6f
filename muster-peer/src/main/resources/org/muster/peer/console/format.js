// How numbers and times are written.

export const SECOND = 1000;
export const MINUTE = 60 * SECOND;
export const HOUR = 60 * MINUTE;
export const DAY = 24 * HOUR;

/** The units of time, from the longest, in milliseconds. */
export const UNITS = { day: DAY, hour: HOUR, minute: MINUTE, second: SECOND };

export const count = (number) => number.toLocaleString("en");

export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

/** Rounds down, so that only the whole reads as 100%. */
export const percent = (part, whole) => Math.floor((1000 * part) / whole) / 10;

export const share = (part, whole) => `${count(part)} of ${count(whole)} sites (${percent(part, whole)}%)`;

/** Writes a duration in the longest unit that divides it, as in `15 minutes`. SQL reads that as an interval. */
export function duration(millis) {
  const [unit, length] = Object.entries(UNITS).find(([, length]) => millis % length === 0) ?? ["second", SECOND];
  return `${millis / length} ${unit}${millis === length ? "" : "s"}`;
}

/**
 * Writes a duration in whole units of the longest kind that fits.
 *
 * @param {number} millis
 */
export function roughly(millis) {
  const [unit, length] = Object.entries(UNITS).find(([, length]) => millis >= length) ?? ["second", SECOND];
  return plural(Math.max(0, Math.floor(millis / length)), unit);
}

export const LOCAL_ZONE = Intl.DateTimeFormat().resolvedOptions().timeZone;

/** The zone in which times are shown, which is UTC or the browser's own. Questions and exports are always in UTC. */
export const zone = {
  get: () => (localStorage.getItem("zone") === LOCAL_ZONE ? LOCAL_ZONE : "UTC"),
  set: (name) => localStorage.setItem("zone", name),
};

/** Returns how far the chosen zone is ahead of UTC at that instant. */
export const zoneOffset = (millis) => (zone.get() === "UTC" ? 0 : -new Date(millis).getTimezoneOffset() * MINUTE);

/** Writes an instant in the chosen zone, as in `2027-01-04 13:00:00.000`. */
export const preciseTime = (millis) =>
  new Date(millis + zoneOffset(millis)).toISOString().replace("T", " ").replace("Z", "");

/** Writes an instant, in milliseconds or in ISO 8601, to the second. */
export const time = (instant) => preciseTime(new Date(instant).getTime()).slice(0, -4);

/** Reads the value of a `datetime-local` input as a time in the chosen zone. */
export const parseTime = (text) => Date.parse(zone.get() === "UTC" ? `${text}Z` : text);

export function timeSpan(from, to) {
  const [start, end] = [time(from), time(to)];
  const day = start.slice(0, 11);
  return `${start} to ${end.replace(day, "")}`;
}

/** @param {string[]} words */
export const someOf = (words) => words.slice(0, 8).join(", ") + (words.length > 8 ? " and more" : "");
