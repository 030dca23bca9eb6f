// Asks the question in the editor, opens what a link names, and cancels either.

import { drawMap, fillMap, fillMapWithAllBut, learnMembers } from "../answer/map.js";
import { hideOutcome, showAnswer, showRefusal, showVerdict } from "../answer/outcome.js";
import { ask, fetchAnswer, get, getIfAny, savedQuestionPath } from "../api.js";
import { button, byId, element, emit, on, paragraph } from "../dom.js";
import { share } from "../format.js";
import { keep, kept } from "../kept.js";
import { addEntry, amendEntry, enterAnswer, entry, fragment } from "../navigation.js";
import { showDialog } from "../widgets.js";
import { confinedTo, currentAddressees, showFields, sitesAddressed, suggestAddressees } from "./addressees.js";
import { editor } from "./editor.js";
import { bodyOf, fillForm, readForm } from "./form.js";
import { attachedLists, keepLists, listsNamedIn, listsReadBy, namedLists } from "./lists.js";
import { withParameters } from "./parameters.js";
import { addsUpOverSites } from "./reach.js";

/** @typedef {import("./form.js").Question} Question */

/** A peer replies within a second of the deadline. The rest is for a large answer on a slow link. */
const PATIENCE_MILLIS = 15_000;

/** A peer that has not even listed the members by then has no answer on its way. */
const FIRST_REPLY_MILLIS = 2000;

const FIRST_ROWS_PIXELS = 160;

/** Takes a fixed instant off a question. */
const PRESENT = { as_of: undefined, until_as_of: undefined };

/** Aborts whatever is being asked or fetched. Only the newest of these may change the page. */
let newest = new AbortController();

/** The answer on the screen and its question, from which every follow-up starts. */
let shown = null;

/** The terms that have been typed since the last asking. They are meant for the next, whatever that is. */
let typed = {};

/** Whether the newest asking was of our own logs. */
let isLocal = false;

/** While an address is being opened, the form still holds the question of another. */
let isOpening = true;

export function startAsking() {
  byId("question").onsubmit = (event) => {
    event.preventDefault();
    withParameters(readForm(), askDraft);
  };
  byId("coverage").oninput = () => (typed.min_coverage = readForm().min_coverage);
  byId("deadline").oninput = () => (typed.deadline_ms = readForm().deadline_ms);
  byId("question").oninput = byId("question").onchange = keepDraft;
  byId("cancel").onclick = cancel;
  byId("explain").onclick = explain;
  byId("whom").onchange = () => {
    showFields();
    get("/v1/members").then(({ members }) => suggestAddressees(members), () => {});
  };
  document.onkeydown = ({ key, ctrlKey, metaKey, defaultPrevented }) => {
    if (byId("dialog").open || byId("menu").matches(":popover-open")) return;
    if (key === "Enter" && (ctrlKey || metaKey)) byId("question").requestSubmit();
    if (key === "Escape" && !defaultPrevented) cancel();
  };
  window.onpopstate = followLocation;
  document.onclick = reopen;
  on("edited", keepDraft);
  on("reword", (sql) => fillForm({ ...readForm(), sql }));
  on("follow-up", (changes) => followUp({ ...shown.question, origin: undefined, ...changes }, sameInstant()));
  on("ask-missing", askMissing);
  on("ask-over", (sql) => {
    const question = { ...readForm(), sql, ...PRESENT };
    if (shown?.question.sql === editor.text()) followUp(question);
    else if (byId("question").reportValidity()) withParameters(question, askDraft);
  });
  on("search-pact", (sql) => askPact({ ...readForm(), sql, local: undefined, ...PRESENT, origin: undefined }));
  on("new-question", (sql) => {
    supersede();
    hideOutcome();
    addEntry();
    typed = {};
    fillForm({ sql, ...currentAddressees() });
    editor.focus();
  });
}

/**
 * The browser stays in the present entry for a link to the present address, and that entry has the edits.
 *
 * @param {MouseEvent} event
 */
function reopen(event) {
  const { answered, opened } = entry();
  const isEdited = editor.text() !== (answered ?? opened)?.sql;
  if (event.ctrlKey || event.metaKey || event.target.closest("a")?.href !== location.href || !isEdited) return;
  event.preventDefault();
  history.pushState(null, "", location.href);
  followLocation();
}

const keepDraft = () => void (isOpening || amendEntry({ draft: readForm() }));

/** With this, "the last hour" is the answer's hour: it has a record at its very start, and none from after its end. */
const sameInstant = () => ({ as_of: shown.answer.as_of, until_as_of: true });

/**
 * A site that has left the pact since cannot be addressed. If the answers would not add up, as under a threshold, the
 * missing sites alone could give a false all-clear, so the others are asked again with them.
 */
async function askMissing() {
  const from = shown;
  const { answer, question } = from;
  if (currentAddressees().local) return showNothingAsked(new Error("The form is set to our own logs."));
  if (!addsUpOverSites(answer.sql)) return followUp({ ...question, origin: undefined }, sameInstant());
  const { members } = await get("/v1/members").catch(() => ({ members: answer.manifest.missing }));
  if (from !== shown) return;
  const present = new Set(members.map(({ site }) => site));
  const names = answer.manifest.missing.map(({ site }) => site).filter((site) => present.has(site));
  if (!names.length) return showNothingAsked(new Error("The missing sites have left the pact."));
  const require_sites = question.require_sites?.filter((site) => names.includes(site));
  const once = { ...sameInstant(), earlierLists: answer.lists };
  followUp({ ...question, sites: { names }, require_sites, origin: undefined }, once);
}

/** Only an answer shows which version of a named list the peer has added. */
function checkSameLists(answer, earlierLists = []) {
  const hashes = new Map(answer.lists?.map(({ name, sha256 }) => [name, sha256]));
  const changed = earlierLists.find(({ name, sha256 }) => hashes.has(name) && hashes.get(name) !== sha256);
  if (changed) throw new Error(`The list ${changed.name} has changed since that answer, so ask all sites again.`);
}

/**
 * Asks with the very lists that the answer on the screen read, or not at all.
 *
 * @param {Question} question
 * @param {object} once terms that hold for this asking alone
 */
async function followUp(question, once = {}) {
  const from = shown;
  try {
    const needed = listsNamedIn(question.sql, from.question.lists);
    const lacksSome = Object.values(needed).includes("");
    const lists = lacksSome ? listsNamedIn(question.sql, await listsReadBy(from.answer)) : needed;
    const lacking = Object.keys(lists).filter((name) => !lists[name]);
    if (lacking.length)
      throw new Error(`This browser lacks the list ${lacking.join(", ")} that the answer read. Attach the same file.`);
    if (from === shown) askPact(asTheFormAllows({ ...question, lists }), once);
  } catch (error) {
    showNothingAsked(error);
  }
}

/**
 * A question that is made from an earlier one goes to no site, and takes no list, that the form has since left out.
 * A list that has lost its name to another is left out, though it is still attached under a new one.
 *
 * @param {Question} question
 * @returns {Question}
 */
function asTheFormAllows(question) {
  const attached = attachedLists();
  const removed = Object.entries(question.lists ?? {}).find(([name, key]) => attached[name] !== key);
  if (removed) throw new Error(`The list ${removed[0]} has been removed or replaced. Attach it again, or press Ask.`);
  return confinedTo({ ...question, ...typed }, currentAddressees());
}

/** @param {Error} error */
const showNothingAsked = (error) => showDialog("Nothing was asked", paragraph("problem", error.message));

/** Shows what the page's address names: an answer, a saved question or a draft. It never asks the pact. */
export async function followLocation() {
  const signal = supersede();
  const place = fragment();
  const { draft, answered } = entry();
  hideOutcome();
  isOpening = true;
  try {
    if (draft) fillForm({ ...draft, ...(answered && !draft.origin ? typed : (typed = {})) });
    if (place.has("answer")) {
      showVerdict("", "Fetching …");
      const answer = await fetchAnswer(place.get("answer"), signal);
      const question = answered ?? kept(answer.id) ?? (await questionOf(answer, place.get("saved"), signal));
      signal.throwIfAborted();
      amendEntry({ answered: question });
      if (!draft) fillForm({ ...question, ...(question.origin ? (typed = {}) : typed) });
      shown = { answer, question };
      showAnswer(answer);
    } else if (place.has("saved")) {
      const saved = fromSaved(await get(savedQuestionPath(place.get("saved")), signal));
      // An attached list would hide a named one that the question reads, so it has to give up its name.
      saved.lists = { ...listsNamedIn(saved.sql, await namedLists(signal)), ...saved.lists };
      // A draft that was never changed gives way to what is saved now.
      if (JSON.stringify(draft) === JSON.stringify(entry().opened)) {
        typed = {};
        fillForm(saved);
        amendEntry({ opened: readForm() });
      }
      editor.focus();
    }
  } catch (error) {
    if (!signal.aborted) showVerdict("failed", "This link cannot be opened", paragraph("", messageOf(error)));
  }
  if (signal.aborted) return;
  isOpening = false;
  if (draft || shown || entry().opened || !place.size) keepDraft();
}

/** @returns {Question} */
const fromSaved = ({ name, question: { tables, ...question } }) => ({
  ...question,
  lists: keepLists(tables ?? {}),
  origin: { name, sql: question.sql },
});

/**
 * Returns the question of an answer that was asked elsewhere. Its terms are known only if it is a saved question's.
 *
 * @returns {Promise<Question>}
 */
async function questionOf(answer, savedName, signal) {
  const saved = savedName && (await getIfAny(savedQuestionPath(savedName), signal));
  return { ...(saved && fromSaved(saved)), sql: answer.sql, sites: answer.sites, lists: await listsReadBy(answer) };
}

/** Aborts what is under way, and returns the signal for what follows it. */
function supersede() {
  newest.abort();
  newest = new AbortController();
  shown = null;
  isOpening = false;
  byId("cancel").hidden = true;
  return newest.signal;
}

function cancel() {
  if (byId("cancel").hidden) return;
  supersede();
  showVerdict("", isLocal ? "Cancelled" : "Cancelled across the pact");
}

/** @param {Question} question what is in the form */
const askDraft = (question) => askPact(question, {}, true);

/**
 * Puts the question into the form, and asks it.
 *
 * @param {Question} question
 * @param {object} once terms that hold for this asking alone
 * @param {boolean} isDraft whether it is the present entry's own question, which need not be kept for Back
 */
async function askPact(question, once = {}, isDraft = false) {
  if (!byId("question").reportValidity()) return;
  const signal = supersede();
  const { answered } = entry();
  // An answer's entry gets its own question back, unless it holds other SQL that is yet to be asked.
  if (answered && (isDraft || answered.sql === editor.text())) amendEntry({ draft: answered });
  if (!isDraft || location.hash || answered) addEntry();
  fillForm(question);
  keepDraft();
  question = readForm();
  question.lists = listsNamedIn(question.sql, question.lists);
  typed = {};
  isLocal = Boolean(question.local);
  const start = performance.now();
  const seconds = () => (performance.now() - start) / 1000;
  const reached = new Set();
  const onProgress = (progress) => {
    progress.newly_reached.forEach((site) => reached.add(site));
    fillMap(reached, progress.missing);
    const left = Math.max(0, Math.ceil(question.deadline_ms / 1000 - seconds()));
    const ahead = progress.queued_behind;
    const queued = ahead ? `Queued behind ${ahead}` : "Queued, next in line";
    const stage = ahead === undefined ? `Reached ${share(progress.reached, progress.members)}` : queued;
    showVerdict("", `${stage}; ${left} s left`);
  };

  showVerdict("", "Asking …");
  byId("cancel").hidden = false;
  const giveUp = () => {
    if (signal.aborted) return;
    supersede();
    showVerdict("failed", "No answer", paragraph("", "This site's own peer has not replied by the deadline."));
    emit("silence");
  };
  let overdue = setTimeout(giveUp, question.deadline_ms + FIRST_REPLY_MILLIS);
  try {
    const { earlierLists, ...terms } = once;
    const body = bodyOf({ ...question, ...terms });
    const { members } = await get("/v1/members", signal);
    clearTimeout(overdue);
    overdue = setTimeout(giveUp, question.deadline_ms + PATIENCE_MILLIS);
    learnMembers(members);
    drawMap(sitesAddressed(members, question));
    const answer = await ask(body, signal, onProgress);
    checkSameLists(answer, earlierLists);
    amendEntry({ answered: question });
    if (!answer.local) {
      enterAnswer(answer.id);
      keep(answer.id, question);
    }
    shown = { answer, question };
    showAnswer(answer, ` in ${seconds().toFixed(2)} s`);
    emit("library");
  } catch (error) {
    if (!signal.aborted) showFailure(error, question, once);
  } finally {
    clearTimeout(overdue);
    if (!signal.aborted) byId("cancel").hidden = true;
    if (!signal.aborted) reveal();
  }
}

/** Scrolls only if the first rows would be off the screen, so that a tall window keeps the question in view. */
function reveal() {
  if (byId("verdict").getBoundingClientRect().bottom + FIRST_ROWS_PIXELS > innerHeight)
    byId("outcome").scrollIntoView({ block: "nearest" });
}

function showFailure(error, question, once) {
  if (error.details?.code === "refused") {
    fillMapWithAllBut(error.details.missing);
    showRefusal(error.details, (percent) => {
      try {
        askPact(asTheFormAllows(question), { ...once, min_coverage: percent / 100 }, editor.text() === question.sql);
      } catch (obstacle) {
        showNothingAsked(obstacle);
      }
    });
  } else if (error.details?.code === "too_expensive") {
    const estimates = button("Show the estimates", explain, { id: "show-estimates" });
    showVerdict("failed", "Too expensive: the pact was not asked", paragraph("", error.message), estimates);
  } else {
    showVerdict("failed", "No answer", paragraph("", messageOf(error)));
    if (error.details?.line) editor.pointAt(error.details);
  }
}

const messageOf = (error) =>
  error instanceof TypeError ? `The peer cannot be reached (${error.message}).` : error.message;

const explain = () => withParameters(readForm(), explainWith);

/** @param {Question} draft */
async function explainWith(draft) {
  const plan = element("pre", { id: "plan" }, "Planning …");
  showDialog("The plan, its cost, and what leaves each site", plan);
  try {
    const question = bodyOf(draft);
    const { rows, warnings } = await ask({ ...question, sql: `EXPLAIN ${question.sql}`, min_coverage: 0 });
    plan.textContent = rows.map((row) => row.join("  ")).join("\n");
    plan.before(...warnings.map(({ message }) => paragraph("warning", message)));
  } catch (error) {
    plan.textContent = error.message.replace(/(?<=^line 1, column )\d+/, (column) => column - "EXPLAIN ".length);
  }
}
