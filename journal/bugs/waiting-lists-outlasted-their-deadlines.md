# Questions with long lists waited past their deadlines

**Fixed.** Broken promise. `checks/crowds` found it in its first full run.

Of 200 questions with 11 MB of lists each, the last got its reply after 91 s, though the deadline was 20. Another 26 got a 503 that called healthy sites `late`.

**Cause.** Such requests are read in turn, and each was read however long it had waited. It was then asked with whatever time was left.

**Fix.** One that has queued for 10 s gets a 429 unread. So does one that turns out to have waited for over half of its own time.

**Test.** `checks/crowds 'POST /v1/queries'`. `LateRepliesIT` has the second rule.

**Cost.** The 10 s fitted only the usual deadline, and [have been replaced](long-lists-got-a-late-reply.md).
