# A share limits nothing at a site without limits

**Fixed.** A broken promise. A model tester showed it at 4152a8b68.

**How it showed.** A site with `unlimited = true` gave a token a share of 10%. It took 96% of the hour's budget at the other sites.

**Cause.** `Meters.share` divides by the asking site's own allowance.

**Fix.** [Sites report their charges](../reported-charges.md), and only those are metered. Each site divides by its own allowance, grants included.

**Test.** `OthersBudgetsIT.aTokenAtASiteWithoutLimitsIsHeldToItsShareInAFirstBurstAndAfterARestart`. It replaces a test of the estimate, which had been expected to fail.

**Cost.** See that entry.
