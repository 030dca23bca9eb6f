# An administrator's edit took a question from its owner

**Fixed.** Lost work. An independent model tester of the console found it in Chromium, at 6c7137c4.

**How it showed.** Revoking the administrator's token then paused the owner's watch.

**Cause.** Whoever wrote last became the owner.

**Fix.** The owner stays. A watch passes to the administrator only if its owner may no longer ask, or may not use the new webhook.

**Test.** `SavedWorkIT.anAdministratorsEditLeavesAQuestionWithItsOwner`.

**Cost.** `saved_by` does not name the last editor.
