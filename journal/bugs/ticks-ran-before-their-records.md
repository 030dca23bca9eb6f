# A standing question lost the news of records that were stored late

**Fixed.** Wrong answer. An independent model tester of the connectors found it, at 045c16adf.

**How it showed.** A peer was stopped for 40 s while its followed log got 400,000 lines. All 40 planted keys were stored, but 4 to 8 were
never reported.

**Cause.** Each tick was asked once, whether or not the sites had stored its records.

**Fix.** At first the question went back once a site's `not_stored` gap had closed. Making ticks wait was rejected: one site's unreadable file would hold up the news of all.

**Test.** `StandingQuestionTest.ticksAreAskedAgainOnceASiteHasStoredTheirRecords`.

**Attempt to break it**, by an independent model tester of the fixes. A late record that leaves no gap was still missed. [The fix for that](standing-question-missed-late-records.md) replaced this rule, and has the cost.
