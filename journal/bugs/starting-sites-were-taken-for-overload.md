# Starting sites were taken for overload

**Fixed.** Owed answer. `RestartsTest` found it, once [a change to the witnesses](slow-disk-multiplied-its-own-work.md) had shifted its random draws.

**How it showed.** Just after a whole pact had restarted, a question got a 429 with 4.2 s to spare.

**Cause.** A root counted each silent group as a late site, even while the role only went round members that said they were starting. Two roots reported that many were late, which cut the pact's credit.

**Fix.** Such a group counts no site as late. A first version spared only silent groups, and the test still failed: their first reports name the others as late.

**Test.** `RestartsTest.noQuestionIsRefusedOnceEnoughSitesHaveBeenReadyForAMoment`, unchanged, on seed 7.

**Cost.** A real overload is noticed later in cells that are starting.
