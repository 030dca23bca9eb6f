# The console's lists and drafts vanished

**Fixed.** Lost work. An independent model tester of the console found it in Chromium, at 6c7137c4.

**How it showed.** A reload dropped every list and a draft's terms, so a copy was saved without its list. A second list replaced the first in silence. Back skipped drafts and local questions.

**Cause.** They lived only in the page's memory.

**Fix.** Each has an entry in the tab's storage. If that is full, the browser asks before it leaves the page. A displaced list is renamed.

**Test.** `WholeQuestionsIT.aReloadKeepsADraftsListsAndTerms` and `SavedWorkIT.aCopyHasItsListAfterAReloadButNeitherItsDescriptionNorItsWatch`.

**Cost.** Lists stay in the browser's storage until the tab closes or the analyst signs out.
