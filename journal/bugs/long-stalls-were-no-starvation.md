# Peers that kept stalling for over two seconds did not count as starved

**Fixed.** Owed answer. An independent tester of the core suspected it, in an attempt to break [the fix for starved peers](starved-peers-cost-healthy-sites.md).

**How it showed.** In simulation, three of 24 peers ran for a tenth of a second between pauses of 2 to 2.5 s. Of 200 questions with a deadline of 3 s, 39 were refused or left out a healthy site.

**Cause.** A peer said that it was starved after three stalls within 4 s, and the stalls' own length counted towards those 4 s. So the peers that were worst off never said so, and were still given roles.

**Fix.** The 4 s count only the time in which the peer runs, so the verdict follows the share of time that is lost. This was first tried in 3f1473b5, and undone because
[two seeds of the simulator failed](../two-seeds-that-failed.md), which was not its fault. On real peers with one stalling site, that build answered 94 of 94 questions, where 8 of 62 had been refused.

The failure of the attempt below was then traced, by trying every pair of six peers in simulation. It comes just when the two are all of the asker's cell-mates. The asker aggregates only as a last resort,
and the two woke often enough to prevent that, but not to collect its rows. So a role that only starved peers hold now gets a backup at once, and the root prefers the seals with the most sites that are not starved.

**Test.** `OwedAnswersTest.aFewPeersThatKeepStallingForSecondsCostNoHealthySiteAndNoAnswer` and `StarvationTest.longStallsWithLittleRunningBetweenThemAreStarvation` fail without the fix.
`TwoStarvedPeersTest` fails without its second part.

**Cost.** None in time. An answer in a pact of six needs five copies, so with one of the 15 pairs, 8 of 60 questions with a deadline of 4 s were still refused as not safely stored.

**Attempt to break it**, by an independent tester, on 29cbc3e3. Of six real peers on a busy machine, one ran only briefly between pauses of 2.3 or 3 s, and 73
of 73 questions with a deadline of 4 s covered every healthy site. With two such peers, 16 of 77 questions left out a healthy site and named it as late, and one
was refused; the cause was not traced. Every answer was exact for the sites that it covered.
