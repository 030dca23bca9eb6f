# A private draft came back addressed to the pact

**Fixed.** Security. An independent model tester of the console found it in Chromium, at 6c7137c4.

**How it showed.** A draft for "our own logs" that Back or Ctrl+Z had recovered went to every site.

**Cause.** The browser's history and the editor's kept the text alone.

**Fix.** Both keep [the whole question](accepted-refusal-asked-another-question.md).

**Test.** `WholeQuestionsIT.aPrivateDraftComesBackPrivate`.

**Cost.** None.
