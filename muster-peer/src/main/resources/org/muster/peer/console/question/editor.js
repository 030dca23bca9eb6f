// The SQL editor, which is CodeMirror.

import { acceptCompletion, autocompletion, closeCompletion, moveCompletionSelection } from "@codemirror/autocomplete";
import { defaultKeymap, history, historyKeymap, invertedEffects, isolateHistory } from "@codemirror/commands";
import { bracketMatching, HighlightStyle, syntaxHighlighting } from "@codemirror/language";
import { StateEffect, StateField } from "@codemirror/state";
import { Decoration, EditorView, keymap, lineNumbers } from "@codemirror/view";
import { tags } from "@lezer/highlight";
import { byId, emit } from "../dom.js";
import { language } from "./sql.js";

// The colours are variables of console.css, so they follow the theme.
const highlighting = HighlightStyle.define([
  { tag: tags.keyword, color: "var(--keyword)", fontWeight: "600" },
  { tag: tags.string, color: "var(--good)" },
  { tag: tags.number, color: "var(--partial)" },
  { tag: tags.macroName, color: "var(--link)" },
  { tag: tags.comment, color: "var(--faint)", fontStyle: "italic" },
]);

const theme = EditorView.theme({
  "&": { flex: "auto", minHeight: 0 },
  "&.cm-focused": { outline: "none" },
  ".cm-scroller": { flex: "auto", font: "12.5px/1.55 var(--mono)", overflow: "auto" },
  ".cm-content": { padding: "8px 0", caretColor: "var(--text)" },
  ".cm-gutters": { border: "none", background: "none", color: "var(--faint)" },
  ".cm-tooltip": { border: "1px solid var(--line)", borderRadius: "6px", background: "var(--card)" },
  ".cm-tooltip.cm-tooltip-autocomplete > ul": { fontFamily: "var(--mono)", fontSize: "12.5px", maxHeight: "16em" },
  ".cm-tooltip.cm-tooltip-autocomplete > ul > li": { padding: "3px 8px" },
  ".cm-tooltip-autocomplete ul li[aria-selected]": { background: "var(--good)", color: "var(--card)" },
  ".mistake": { textDecoration: "underline wavy var(--bad)", textUnderlineOffset: "3px" },
});

/** The place of an error that the peer has reported. It is underlined until the next edit. */
const markMistake = StateEffect.define();
const mistake = StateField.define({
  create: () => Decoration.none,
  update(marks, { effects, docChanged }) {
    const place = effects.find((effect) => effect.is(markMistake))?.value;
    if (place) return Decoration.set(Decoration.mark({ class: "mistake" }).range(place.from, place.to));
    return docChanged ? Decoration.none : marks;
  },
  provide: (field) => EditorView.decorations.from(field),
});

const acceptChosenOrFirst = (target) =>
  acceptCompletion(target) || (moveCompletionSelection(true)(target) && acceptCompletion(target));

/** Marks a step from one question to another. In the undo history, it holds the question to go back to. */
const otherQuestion = StateEffect.define();

let view;

export const editor = {
  /**
   * @param {string} text
   * @param {() => object} read returns the whole question
   * @param {(question: object) => void} restore puts back all of it but its text
   */
  start(text, read, restore) {
    view = new EditorView({
      doc: text,
      // In a shadow tree CodeMirror adopts its style sheet, whereas in the page it would add an inline one, which the
      // content security policy forbids.
      parent: byId("editor").attachShadow({ mode: "open" }),
      extensions: [
        language,
        syntaxHighlighting(highlighting),
        // Nothing is chosen at first, so Enter after an alias makes a new line instead of completing it.
        autocompletion({ icons: false, selectOnOpen: false, interactionDelay: 0 }),
        bracketMatching(),
        history(),
        lineNumbers(),
        mistake,
        theme,
        // Ctrl+Enter asks the question, wherever the focus is.
        keymap.of([
          { key: "Tab", run: acceptChosenOrFirst },
          { key: "Mod-Enter", run: (target) => closeCompletion(target) || true },
          ...defaultKeymap,
          ...historyKeymap,
        ]),
        EditorView.lineWrapping,
        EditorView.contentAttributes.of({ "aria-label": "The question, in SQL" }),
        invertedEffects.of(({ effects }) =>
          effects.some((effect) => effect.is(otherQuestion)) ? [otherQuestion.of(read())] : [],
        ),
        EditorView.updateListener.of(({ docChanged, transactions }) => {
          const step = transactions.flatMap(({ effects }) => effects).findLast((effect) => effect.is(otherQuestion));
          if (step?.value) restore(step.value);
          else if (docChanged && !step) emit("edited");
        }),
      ],
    });
    view.focus();
  },

  text: () => view.state.doc.toString(),

  /** Begins another question. Ctrl+Z brings back the present one, whole. */
  setText(text) {
    view.dispatch({
      changes: { from: 0, to: view.state.doc.length, insert: text },
      effects: otherQuestion.of(null),
      annotations: isolateHistory.of("full"),
    });
  },

  insert(text) {
    view.dispatch(view.state.replaceSelection(text));
    view.focus();
  },

  focus: () => view.focus(),

  /** Underlines the word at a line and column, which count from 1, and puts the cursor there. */
  pointAt({ line, column }) {
    const { doc } = view.state;
    if (doc.length === 0) return;
    const { from: start, text } = doc.line(Math.min(line, doc.lines));
    const from = Math.min(start + [...text].slice(0, column - 1).join("").length, doc.length - 1);
    const to = Math.max(view.state.wordAt(from)?.to ?? 0, from + 1);
    view.dispatch({ selection: { anchor: from }, effects: markMistake.of({ from, to }), scrollIntoView: true });
    view.focus();
  },
};
