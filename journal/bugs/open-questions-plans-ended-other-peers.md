# Open questions with long plans ended other members' peers

**Fixed.** Crash. An independent model tester of the core found it, at 6c7137c4.

One site was down, and an analyst asked every 2 s for all sites, with 40,000 addresses after `IN`. With 13 to 25 questions open, peers with 1g ended.

**Cause.** Each role parsed and kept its own copy of the plan, and only the number of roles was limited.

**Fix.** `HeldQueries` counts each parsed query once for all the roles of a site, and gives an asker more only while it holds less than is free. Without room a root replies `overloaded`, another role moves on, and a site is missing as `overloaded`. The asking peer counts the plan too.

**Test.** `HeldQueriesTest`.

**Cost.** Three such questions can be open at a peer with 1g. Further ones get a 429.
