# Skipped ticks hid a standing question's failure

**Fixed.** A lost alert, from the fix of [missed ticks](standing-question-lost-news-while-down.md). It was found by an independent model tester of the fixes.

**How it showed.** A question began to fail while its peer was down. Its only event was `skipped`, for a span that had ended, although every later tick failed.

**Cause.** `skipped` counted as the one report of an outage.

**Fix.** The first failure after it is reported too. That note is kept in memory, so a restart between the two events can still lose the second.

**Test.** `StandingQuestionTest.skippedTicksDoNotHideAFailure`.
