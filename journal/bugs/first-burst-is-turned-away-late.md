# The excess of a first burst is turned away late

**Open.** Broken promise. An independent model reviewer listed it in an audit of 6c7137c4, from the project's own runs.

**How it shows.** An overloaded pact should say 429 promptly. The excess of a burst hears after 7 s or more, or is refused at its deadline.

**Cause.** Up to 256 questions are [admitted on trust](../admission-credit.md), since a cold pact cannot be told from a slow one.

**Test.** `SlowestSiteTest.analystsWhomThePactCannotCarryAreToldAtOnce`. `WindowTest` has the limits of 0.1.0 again, which had been loosened to fit the present rule.
Two of them fail: a flood's first questions wait 18 s where 12 are allowed, or are lost late on a slow pact, and a burst's excess is cut after 43% of its time where 27% is allowed.

**Still open.** A peer could remember the rate of the last surge, and trust no more than that. That has not been tried, and would not help a pact's very first burst.
In one run of `chaos overload`, 140 of about 240 late misses were asked in a flood's first 20 s, so it would not mend the others. That pact's rate also grew from 2 to 14 answers a second as it warmed up, which a remembered rate would have misjudged.
