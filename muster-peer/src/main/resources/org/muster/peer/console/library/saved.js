// Saved questions, which the peer keeps for all of this site's analysts.

import { get, getIfAny, savedQuestionPath, send } from "../api.js";
import { button, byId, element, emit, paragraph } from "../dom.js";
import { time } from "../format.js";
import { savedLink } from "../navigation.js";
import { confinedTo } from "../question/addressees.js";
import { bodyOf, markSaved, readForm } from "../question/form.js";
import { keepLists, listsNamedIn, namedLists } from "../question/lists.js";
import { dialogForm, field, showDialog } from "../widgets.js";
import { contains, item } from "./item.js";

/** The terms that guard an answer, each with what the form has unless another is chosen. */
const GUARDS = {
  min_coverage: 0.9,
  deadline_ms: 20_000,
  require_sites: undefined,
  max_lag_ms: undefined,
  checks: undefined,
};

export function startSaving() {
  byId("save").onclick = () => {
    if (!byId("question").reportValidity()) return;
    const { fields, save } = savingFields(readForm());
    const submit = () => save().then(() => emit("library", "Saved"));
    showDialog("Save this question", dialogForm("Save", submit, ...fields));
  };
}

const allSaved = async () => (await get("/v1/saved-questions")).saved_questions;

/**
 * Returns the fields that name the question, and a function that saves it and returns the name.
 *
 * @param {import("../question/form.js").Question} question
 * @param {boolean} isForWatch a watch that is edited keeps its name, and must not be a draft
 */
export function savingFields(question, isForWatch = false) {
  const { origin } = question;
  const name = element("input", {
    id: "saved-name",
    required: true,
    maxLength: 80,
    autofocus: true,
    value: origin && (isForWatch || origin.sql === question.sql) ? origin.name : "",
  });
  const description = element("input", { id: "saved-description" });
  const replacing = paragraph("notice");
  const existing = allSaved().catch(() => []);
  let isDescribed = false;
  description.oninput = () => (isDescribed = true);
  name.oninput = async () => {
    const other = (await existing).find((entry) => entry.name === name.value.trim());
    const terms = Object.keys(termsToKeep(question, other)).join(", ");
    replacing.replaceChildren(
      other ? `This replaces the question that ${other.saved_by} saved at ${time(other.saved_at)}.` : "",
      terms && ` It keeps that one's ${terms}. To change those, open it from Saved.`,
    );
    if (!isDescribed) description.value = other?.description ?? "";
  };
  name.oninput();
  return {
    name,
    fields: [
      field("Name", name, "Everyone at this site can open it, with its terms and its lists."),
      replacing,
      field("Description", description),
    ],
    async save() {
      const path = savedQuestionPath(name.value.trim());
      const earlier = await getIfAny(path);
      const named = earlier?.question.tables ? await namedLists() : {};
      const left = Object.entries(earlier?.question.tables ?? {}).filter(([list]) => !(list in named));
      const lists = { ...keepLists(Object.fromEntries(left)), ...question.lists };
      const whole = { ...question, ...termsToKeep(question, earlier), lists };
      // A list that the analyst has not attached goes to no site that it was not saved for.
      const takesOverAList = Object.keys(listsNamedIn(question.sql, lists)).some((list) => !question.lists?.[list]);
      const body = bodyOf(takesOverAList ? confinedTo(whole, earlier.question) : whole);
      const saved = await send("PUT", path, { description: description.value, question: body, to_watch: isForWatch });
      markSaved({ name: saved.name, sql: question.sql });
      return saved.name;
    },
  };
}

/** Returns the terms of a saved question that the analyst has neither been shown nor chosen anew. */
function termsToKeep(question, earlier) {
  if (!earlier || earlier.name === question.origin?.name) return {};
  const guards = question.local || question.sites ? GUARDS : { ...GUARDS, sites: undefined, local: undefined };
  const isUnseen = ([term, value]) =>
    term in guards && value !== null && value !== false && value !== guards[term] && question[term] === guards[term];
  return Object.fromEntries(Object.entries(earlier.question).filter(isUnseen));
}

export async function savedItems(search) {
  const found = (await allSaved()).filter(({ name, description, question }) =>
    contains(search, name, description, question.sql),
  );
  return found.map(({ name, description, saved_by, saved_at, question }) => {
    const link = item(
      { href: savedLink(name), title: question.sql },
      name,
      description,
      `${time(saved_at)} · ${saved_by}`,
    );
    const remove = button("×", () => confirmDeletion(name), { className: "quiet", ariaLabel: `Delete ${name}` });
    return element("div", { className: "removable" }, link, remove);
  });
}

function confirmDeletion(name) {
  const remove = () => send("DELETE", savedQuestionPath(name)).then(() => emit("library"));
  const consequence = paragraph(
    "",
    "It is deleted for everyone at this site, and stops if it is standing. Its answers stay.",
  );
  showDialog(`Delete “${name}”?`, dialogForm("Delete", remove, consequence));
}
