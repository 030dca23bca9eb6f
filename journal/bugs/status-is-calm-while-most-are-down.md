# The status is calm while most members are down

**Fixed.** A false all-clear. A model tester showed it at 4152a8b68.

**How it showed.** Six of eight peers were frozen for 45 s. `muster status` said "Nothing is wrong.", and the console's header was as ever.

**Cause.** `HealthReport` names a problem only if no member can be reached, or while the site waits for a roll call.

**Fix.** A ready site reports `no_majority` while over half of its neighbours are silent. Those are chosen without regard to who is alive, so they are a fair sample at any size.

**Test.** `HealthReportTest.aReadySiteThatReachesOneOfSevenOthersHasAProblem`, and `WholeQuestionsIT.theHeaderAsksForALookWhileMostOfThePactIsSilent`, which freezes four of six peers and so reaches the count of silent neighbours.

**Cost.** None.

**Attempt to break it.** A model tester froze six of eight peers. The problem showed after 15 s, and cleared when they woke. No large pact was tried.
