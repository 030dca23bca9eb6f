# A share limits nothing at a site without limits

**Open.** A broken promise. A model tester showed it at 4152a8b68.

**How it showed.** A site with `unlimited = true` gave a token a share of 10%. It took 96% of the hour's budget at the other sites.

**Cause.** `Meters.share` divides by the asking site's own allowance.

**Likeliest fix.** Use the budgets that the others report, or else the default.

**Test.** `MetersTest.aSiteWithoutLimitsStillMetersWhatTheOthersGave`, which is expected to fail.
