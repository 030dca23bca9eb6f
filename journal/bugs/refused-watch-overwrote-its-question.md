# A refused Watch overwrote the saved question

**Fixed.** Lost work. An independent model tester of the console found it in Chromium, at 6c7137c4.

**How it showed.** A watched question was made local and watched again. The error showed, and the running watch was `unanswered` from then on.

**Cause.** Saving and watching are two calls, and only the second checked that the question could stand.

**Fix.** The peer makes that check, `Question.whyItCannotStand`, also before it replaces a watched question, whatever the client.

**Test.** `SavedWorkIT.aLocalQuestionIsNotSavedOverAWatchedOne` and `whatNoTickCouldAskIsNeitherWatchedNorSavedOverAWatch`.

**Cost.** A watch must be stopped before its question is made local.
