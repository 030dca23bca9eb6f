// The time picker. It shows the range that the question's text has, and changes a range by rewriting that text.

import { byId, element, emit, on, paragraph } from "../dom.js";
import { DAY, duration, HOUR, MINUTE, parseTime, time, timeSpan, zone } from "../format.js";
import { closeMenu, field, menuItem, showMenu } from "../widgets.js";
import { editor } from "./editor.js";
import { boundsOf, readRange, withRange } from "./time-range.js";

const PRESETS = [5 * MINUTE, 15 * MINUTE, 30 * MINUTE, HOUR, 3 * HOUR, 12 * HOUR, DAY, 7 * DAY];

export function startTimePicker() {
  byId("time-range").onclick = open;
  on("edited", showRange);
  on("appearance", showRange);
  showRange();
}

export function describeRange({ last, from, to }) {
  if (last) return `Last ${duration(last).replace(/^1 /, "")}`;
  if (isFinite(from)) return isFinite(to) ? timeSpan(from, to) : `Since ${time(from)}`;
  return isFinite(to) ? `Before ${time(to)}` : "All time";
}

function showRange() {
  const range = readRange(editor.text());
  byId("time-range").textContent = range ? describeRange(range) : "Time range";
}

function open() {
  const range = readRange(editor.text());
  if (!range) {
    const example = element("code", {}, "ts >= now() - INTERVAL '15 minutes'");
    const advice =
      "The picker changes a question that reads one range of time. This one has none, or compares several.";
    showMenu(byId("time-range"), paragraph("", advice), paragraph("faint", "A range looks like this: ", example));
    return;
  }
  const presets = PRESETS.map((last) => menuItem(describeRange({ last }), () => choose({ last })));
  showMenu(
    byId("time-range"),
    element("div", { className: "columns" }, element("div", {}, ...presets), fixedRangeForm(range)),
  );
}

function fixedRangeForm(range) {
  const bounds = boundsOf(range, Date.now());
  const [from, to] = ["from", "to"].map((end) =>
    element("input", { id: `range-${end}`, type: "datetime-local", step: 1, required: true, value: time(bounds[end]) }),
  );
  const chosen = () => ({ from: parseTime(from.value), to: parseTime(to.value) });
  const oninput = () => to.setCustomValidity(chosen().to > chosen().from ? "" : "The end must come after the start.");
  const onsubmit = (event) => {
    event.preventDefault();
    closeMenu();
    choose(chosen());
  };
  return element(
    "form",
    { className: "fields", oninput, onsubmit },
    field("From", from),
    field("To", to, `Times are in ${zone.get()}.`),
    element("button", { id: "range-apply", className: "primary" }, "Ask"),
  );
}

const choose = (range) => emit("ask-over", withRange(editor.text(), range));
