# A standing question lost the news of records that were stored late

**Fixed.** Wrong answer. An independent model tester of the connectors found it, at 045c16adf.

**How it showed.** A peer was stopped for 40 s while its followed log got 400,000 lines. All 40 planted keys were stored, but 4 to 8 were
never reported.

**Cause.** Each tick was asked once, whether or not the sites had stored its records.

**Fix.** For each site with a `not_stored` gap, the question keeps the first tick that had it, and goes back there when the site has caught
up. Making ticks wait was rejected: one site's unreadable file would hold up the news of all.

**Test.** `StandingQuestionTest.ticksAreAskedAgainOnceASiteHasStoredTheirRecords` and
`aGapThatOnlyAnOldTickSeesHasItAskedOnceMoreAndRepeatsNoNews`.

**Cost.** Up to 30 more ticks, which are not paced, whenever a site catches up. If it was behind for several ticks, rows that came or went
meanwhile are reported again.

**Attempt to break it**, by an independent model tester of the fixes. [A late record that leaves no gap is still missed](standing-question-missed-late-records.md). A fix for that replaced this rule, and was undone.
