# Refused questions cost a token nothing

**Open.** A broken promise. A model tester showed it at 4152a8b68.

**How it showed.** One site of three was down, so a look-up was refused. The site that had its 800 rows charged each try. In 32 tries, a token with a share of 10% took 98% of the budget there.

**Cause.** `TokenShares.ask` and `StandingPact.ask` tell `Meters.stop` that a question without an answer had no rows.

**Likeliest fix.** Have each site report what it charged, in refusals too. Until then, charge such a question by its plan's bound.

**Test.** `OthersBudgetsIT.aTokenIsHeldToItsShareThoughItsQuestionsAreRefused`, which is expected to fail.
