# A short LIKE never ended, and a few of them stopped the pact

**Fixed.** Crash or hang. It was X2 and Q2 in the review of f9e5d496.

**How it showed.** 200 letters were matched against `%a%a%a%a%a%a%a%a%a%a%a%a%z`. A thread then spun for good at every site. After
a few such questions no site could compute anything, and none reported a problem.

**Cause.** DuckDB's matcher backtracks exponentially, and DuckDB looks for an interrupt only between vectors of 2,048 rows. `Lanes`
kept a job's place until its thread returned.

**Fix.** `LIKE` is [matched in linear time](long-like-killed-every-peer.md). Its relatives took the product of two lengths for each
of 2,048 rows. `strpos`, `replace`, `split_part`, `trim` and `translate` are now linear, in Java. Regular expressions cannot be made
so, and run in RE2/J, over a text that looks for an interrupt as it is read. A job that runs on for any other reason is noticed
after 10 s: it is the health problem `work_stuck`, it loses its place, and its asker gets no more work done there. `Watchdog` ends the
peer if that lasts. Each peer waits between 5 and 30 minutes, so that such a question could not take the pact down.

**Test.** `RuinousQuestionsTest.aLikeNeverBacktracks` and `aSearchTakesLinearTime`, which time out without the fix.
`PatternsTest.aRegularExpressionCanBeInterruptedWithinOneText`, `LanesTest.aStuckJobIsNoticedAndHoldsUpOnlyItsAsker` and `WatchdogTest`
cover code that is new.

**Cost.** A new library, RE2/J, which is slower than RE2; [long-texts-took-gigabytes.md](long-texts-took-gigabytes.md) has the
figures. A regular expression may have 100,000 characters, and as many steps.

**Attempt to break it.** About 150 ruinous questions were run against a real peer with a heap of 682 MB, with a batch sent during each, and every
batch was stored. `LIKE` and the searches held. [A regular expression](repeats-hid-in-a-character-class.md) killed the peer, and
[joins on inequalities](fruitless-join-could-not-be-stopped.md) ran on after their deadlines; both are fixed.
