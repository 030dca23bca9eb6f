// The question: writing it, asking it, watching it, and cancelling it.

import { ask, get } from "./api.js";
import { byId, element, share, showDialog } from "./dom.js";
import { drawMap, fillMap, learnMembers } from "./map.js";
import { showAnswer, showRefusal, showVerdict } from "./outcome.js";

const sql = byId("sql");
let running = null;

export async function startEditor() {
  byId("question").onsubmit = (event) => {
    event.preventDefault();
    run();
  };
  byId("cancel").onclick = cancel;
  byId("explain").onclick = explain;
  document.onkeydown = ({ key, ctrlKey, metaKey }) => {
    if (byId("dialog").open) return;
    if (key === "Enter" && (ctrlKey || metaKey)) byId("question").requestSubmit();
    if (key === "Escape") cancel();
  };
  await offerCookbook();
  sql.focus();
}

export function cancel() {
  running?.abort();
}

async function run() {
  cancel();
  const mine = (running = new AbortController());
  const question = {
    sql: sql.value,
    min_coverage: byId("coverage").valueAsNumber / 100,
    deadline_ms: Math.round(byId("deadline").valueAsNumber * 1000),
  };
  const start = performance.now();
  const seconds = () => (performance.now() - start) / 1000;
  const reached = new Set();
  const onProgress = (progress) => {
    progress.newly_reached.forEach((site) => reached.add(site));
    fillMap(reached, progress.missing);
    const left = Math.max(0, Math.ceil(question.deadline_ms / 1000 - seconds()));
    showVerdict("", `Reached ${share(progress.reached, progress.members)}; ${left} s left`);
  };

  showVerdict("", "Asking …");
  history.replaceState(null, "", "/");
  byId("cancel").hidden = false;
  try {
    learnMembers((await get("/v1/members")).members);
    drawMap();
    const answer = await ask(question, mine.signal, onProgress);
    showAnswer(answer, ` in ${seconds().toFixed(2)} s`);
    history.pushState(null, "", `#answer=${answer.id}`);
  } catch (error) {
    if (running === mine) showFailure(error, reached);
  } finally {
    if (running === mine) byId("cancel").hidden = true;
  }
}

function showFailure(error, reached) {
  if (error.name === "AbortError") {
    showVerdict("", "Cancelled across the pact");
  } else if (error.details?.code === "refused") {
    fillMap(reached, error.details.missing);
    showRefusal(error.details, (percent) => {
      byId("coverage").value = percent;
      run();
    });
  } else if (error.details?.code === "too_expensive") {
    const button = element("button", { id: "show-estimates", type: "button", onclick: explain }, "Show the estimates");
    showVerdict("failed", "Too expensive: the pact was not asked", element("p", {}, error.message), button);
  } else {
    const message = error.details ? error.message : "The peer cannot be reached. Any other peer will do.";
    showVerdict("failed", "No answer", element("p", {}, message));
    if (error.details?.line) pointAt(error.details);
  }
}

function pointAt({ line, column }) {
  const start = sql.value.split("\n").slice(0, line - 1).reduce((at, text) => at + text.length + 1, column - 1);
  sql.focus();
  sql.setSelectionRange(start, start + sql.value.slice(start).match(/^\w+|.?/)[0].length);
}

async function explain() {
  const plan = element("pre", { id: "plan" }, "Planning …");
  showDialog("The plan, its cost, and what leaves each site", plan);
  try {
    const { rows } = await ask({ sql: `EXPLAIN ${sql.value}`, min_coverage: 0 });
    plan.textContent = rows.map((row) => row.join("  ")).join("\n");
  } catch (error) {
    plan.textContent = error.message;
  }
}

/** Each SQL block of the cookbook, under the heading above it. */
async function offerCookbook() {
  const text = await (await fetch("/console/cookbook.md")).text();
  const recipes = [...text.matchAll(/^#+ (.*)\n(?:(?!#|```).*\n)*```sql\n([^]*?)\n```/gm)];
  const choice = byId("cookbook");
  choice.append(...recipes.map(([, title, value]) => element("option", { value }, title)));
  choice.onchange = () => (sql.value = choice.value || sql.value);
  sql.value ||= recipes[0]?.[2] ?? "";
}
