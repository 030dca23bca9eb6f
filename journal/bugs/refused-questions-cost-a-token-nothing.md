# Refused questions cost a token nothing

**Fixed.** A broken promise. A model tester showed it at 4152a8b68.

**How it showed.** One site of three was down, so a look-up was refused. The site that had its 800 rows charged each try. In 32 tries, a token with a share of 10% took 98% of the budget there.

**Cause.** `TokenShares.ask` and `StandingPact.ask` tell `Meters.stop` that a question without an answer had no rows.

**Fix.** [Sites report their charges](../reported-charges.md), and only those are metered. A report does not wait for the result, so a question that is cancelled counts too.

**Test.** `OthersBudgetsIT.aTokenIsHeldToItsShareThoughItsQuestionsAreRefused`, which had been expected to fail.

**Cost.** See that entry.
