# Signing out left the last analyst's questions and rows

**Fixed.** Security. An independent model tester of the console found it in Chromium, at 6c7137c4.

**How it showed.** Local questions stayed in the editor and the browser's history, and a second tab kept unmasked rows.

**Cause.** Drafts were in the history's entries, which a page cannot erase. Other tabs were not told.

**Fix.** Those entries hold only keys to the tab's storage, which is erased whenever the token goes or changes. Every tab signs out. A local answer's columns stay out of the page's title.

**Test.** `MishapsIT.signingOutLeavesNoQuestionBehind`, `signingOutClearsTheOtherTabs` and `anotherTokenFindsNoneOfTheFormersWork`.

**Cost.** An analyst who changes tokens loses unsaved drafts.
