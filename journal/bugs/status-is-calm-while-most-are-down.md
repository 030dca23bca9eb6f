# The status is calm while most members are down

**Open.** A false all-clear. A model tester showed it at 4152a8b68.

**How it showed.** Six of eight peers were frozen for 45 s. `muster status` said "Nothing is wrong.", and the console's header was as ever.

**Cause.** `HealthReport` names a problem only if no member can be reached, or while the site waits for a roll call.

**Likeliest fix.** Report a problem when most of the members that the site should be linked to are silent.

**Test.** `HealthReportTest.aReadySiteThatReachesOneOfSevenOthersHasAProblem`, which is expected to fail.
