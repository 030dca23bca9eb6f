// What a column of an answer is for, and how its values sort.

import { Numeral } from "../api.js";

/** These numbers name something rather than measure it, so they are neither charted nor given commas. */
const IDENTIFIERS = /(^|_)(port|proto|protocol|asn|flags|place|rank|year|hour|minute|sequence)$/;

export const isNumber = (value) => value instanceof Numeral || typeof value === "number";

export const isAddress = ({ type }) => type === "inet" || type === "cidr";

export const isTimestamp = ({ type }) => type === "timestamp";

export const isMeasure = ({ name, type }) =>
  /^(integer|bigint|numeric|double precision)$/.test(type) && !IDENTIFIERS.test(name);

/** Whether an address stands for a host that its site has masked. Such addresses are in `e000::/4`. */
export const isPseudonym = (address) => /^e[0-9a-f]{3}:/.test(address);

/** Returns a value that sorts, with `<`, as the given one does in SQL. */
export function sortKey(value, column) {
  if (value instanceof Numeral) return /^-?\d+$/.test(value.text) ? BigInt(value.text) : Number(value);
  if (value === null) return null;
  if (column.type === "interval") return intervalKey(value);
  return isAddress(column) ? addressKey(value) : value;
}

/** Returns the microseconds in an interval such as `-1 days +02:03:04.5`. */
function intervalKey(text) {
  const [, days = 0] = /(-?\d+) day/.exec(text) ?? [];
  const [, sign, hours = 0, minutes = 0, seconds = 0, fraction = ""] = /(-?)(\d+):(\d+):(\d+)\.?(\d*)/.exec(text) ?? [];
  const wholeSeconds = (BigInt(hours) * 60n + BigInt(minutes)) * 60n + BigInt(seconds);
  const time = wholeSeconds * 1_000_000n + BigInt(fraction.padEnd(6, "0"));
  return BigInt(days) * 86_400_000_000n + (sign ? -time : time);
}

/** Returns text that sorts as addresses do: by number, and IPv4 first. */
function addressKey(text) {
  const [address, bits = ""] = text.split("/");
  const padded = (parts) => [...parts, bits].map((part) => part.padStart(4, "0")).join("");
  if (!address.includes(":")) return "4" + padded(address.split("."));
  const [head, tail = []] = address.split("::").map((half) => half.split(":").filter(Boolean));
  return "6" + padded([...head, ...Array(8 - head.length - tail.length).fill("0"), ...tail]);
}
