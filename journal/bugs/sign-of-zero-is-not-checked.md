# Peers differ on the sign of a zero, and a liar can change it

**Open.** A false accusation, and a wrong answer. A model tester found it, in an attempt to break [the same rows with any memory](honest-members-were-proved-liars.md).

**How it showed.** Three unchanged peers of 700m, 1g and 2g held 360,000 flows. The column `z` was `(bytes % 3 - 1)::float8 * 0`, and three questions cast `min(z)` or `lag(z)` to text, in a stage with a rank over all the rows. Nine askings gave 12 disputes, with evidence against each of the three. All were answered. With `bytes % 3`, which gives no -0, nine gave none.

A patched peer wrote -0 for each 0 in its steps' rows. Its checkers confirmed them, and a later cast to text gave `-0` for `0` in 3 of 4 answers.

**Cause.** `RowDigests` takes 0 and -0 for one value, since the engines may pick either. That relies on the two being shown alike, as they are in JSON. But [a cast to text keeps the sign](rounded-double-lost-the-sign-of-zero.md), as PostgreSQL's does. By reading, the honest peers differed because only some had room to run the stage in memory, and DuckDB picks another zero in its sorts and extremes.

**Why it is open.** Two fixes were built, and undone.

| fix | result |
| --- | --- |
| After the sites' stage, the cast drops the sign (027c6942c) | It undid the earlier fix for `round`, as `numbers.test` showed |
| After the sites' stage, the cast drops the sign of the columns that it reads (9e0877216) | The tester's script found no dispute in six askings. But it changes what the cast means, as `PlanMeaningsTest` showed. So it needs plan version 2, and new questions in every test and check of mixed versions |
| Compare the sign (not built) | It would accuse honest members of more, until DuckDB's sorts, windows, groups and extremes all keep the zero that the engine in memory keeps |

The second, with that plan version, is the next step.

**Test.** `RowDigestsTest.theSignOfAZeroIsADifference`, which is expected to fail. The honest peers' dispute has no test yet.
