# Peers differ on the sign of a zero, and a liar can change it

**Fixed.** A false accusation, and a wrong answer. A model tester found it, in an attempt to break [the same rows with any memory](honest-members-were-proved-liars.md).

**How it showed.** Three unchanged peers of 700m, 1g and 2g held 360,000 flows. The column `z` was `(bytes % 3 - 1)::float8 * 0`, and three questions cast `min(z)` or `lag(z)` to text, in a stage with a rank over all the rows. Nine askings gave 12 disputes, with evidence against each of the three. All were answered. With `bytes % 3`, which gives no -0, nine gave none.

A patched peer wrote -0 for each 0 in its steps' rows. Its checkers confirmed them, and a later cast to text gave `-0` for `0` in 3 of 4 answers.

**Cause.** `RowDigests` takes 0 and -0 for one value, since the engines may pick either. That relies on the two being shown alike, as they are in JSON. But [a cast to text keeps the sign](rounded-double-lost-the-sign-of-zero.md), as PostgreSQL's does. By reading, the honest peers differed because only some had room to run the stage in memory, and DuckDB picks another zero in its sorts and extremes.

**Fix.** After the sites' stage, a cast of a double to text adds 0 to each column of doubles that it reads. So the sign that an engine or a liar chose is never shown. A zero that the cast's own operand computes, as in `round(-0.2 * n)::text`, keeps its sign, which is the same at every peer.
That changes what the cast means, so it is plan version 2.

| other options | why not |
| --- | --- |
| Drop the sign of the whole operand (027c6942c) | It undid the earlier fix for `round`, as `numbers.test` showed |
| Compare the sign (not built) | It would accuse honest members of more, until DuckDB's sorts, windows, groups and extremes all keep the zero that the engine in memory keeps |
| Have the planner add the 0 (not built) | It needs no plan version. But an asker that left it out could still have honest members accuse each other |

**A wrong guess.** This fix was built once (9e0877216) and undone, since a new plan version seemed to need new questions in every test of mixed versions. It needed none: their older sites now run the oldest version, and no longer the one before the current.

**Test.** `TotalFunctionTest.noTextOfACheckedStepHasTheSignOfAZero` and `unlessTheCastItselfComputesThatZero`. They replace an expected failure of `RowDigestsTest`, which demanded the option that lost. At 9e0877216 the tester's script found no dispute in six askings.

**Cost.** `min(z)::text` is `0` where PostgreSQL, depending on the order of its rows, gives `-0`. docs/sql.md says so. The recording of the new version takes 570 kB.

**Attempt to break it.** A model tester had peers of 700m, 1g and 2g answer 33 such questions over 360,000 flows, with no dispute. Four answers of 0.4.0 with such casts verified, and replayed as matching. A cast that runs at the sites keeps the sign, which the manual had denied. No lying peer was tried.
