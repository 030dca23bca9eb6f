# The console ignored a saved question's parameters

**Fixed.** Wrong answer. An independent model tester of the console found it in Chromium, at 6c7137c4.

**How it showed.** The field was blank, and the question ran with `''`. Watch accepted a `$1` without a value.

**Cause.** Values belonged to one asking, and not to the question.

**Fix.** They are offered, and saved with it. Neither the console nor the peer watches a question that lacks one.

**Test.** `SavedWorkIT.anEditKeepsTheTermsAndTheValuesThroughAReload`, `aBlankParameterIsNotWatched` and `whatNoTickCouldAskIsNeitherWatchedNorSavedOverAWatch`.

**Cost.** None.
