# A token passes its share by asking other sites

**Fixed.** A broken promise. A model tester showed it at 4152a8b68.

**How it showed.** A token with a share of 10% asked two other sites for a ranking with `HAVING`. It took 92% of the hour's budget there, and the operator's next question was refused.

**Cause.** `Meters` learns of a plan only when the site's own ledger admits it. Otherwise it counts just the answer's rows.

**Fix.** [Sites report their charges](../reported-charges.md), and only those are metered.

**Test.** `OthersBudgetsIT.aTokenIsHeldToItsShareThoughItsOwnSiteIsNotAsked`, which had been expected to fail.

**Cost.** See that entry.

**Attempt to break it.** For a model tester a share of 10% stopped a burst at 10% and abandoned questions at 14%, and outlasted a kill.
