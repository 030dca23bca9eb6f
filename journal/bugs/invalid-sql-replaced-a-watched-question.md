# Invalid SQL could be saved over a watched question

**Fixed.** Lost work. An independent model tester of the console found it.

**How it showed.** The question was gone, and each tick failed from then on.

**Cause.** Saving planned nothing, so that drafts can be saved.

**Fix.** The peer plans a question before it replaces a watched one.

**Test.** `SavedWorkIT.invalidSqlIsNotSavedOverAWatchedQuestion`.

**Cost.** A draft needs another name.

**Attempt to break it**, by an independent model tester of the fixes. `as_networks` could still be saved at a peer without MMDB files, because the check planned with an empty directory of networks.
It now uses the peer's own, so such a save may take seconds. `StandingQuestionsIT.aQuestionThatNeedsAbsentNetworkFilesIsNotSavedOverIt` shows it.
