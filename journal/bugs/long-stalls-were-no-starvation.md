# Peers that kept stalling for over two seconds did not count as starved

**Open.** Owed answer. An independent tester of the core suspected it, in an attempt to break [the fix for starved peers](starved-peers-cost-healthy-sites.md).

**How it showed.** In simulation, three of 24 peers ran for a tenth of a second between pauses of 2 to 2.5 s. Of 200 questions with a deadline of 3 s, 39 were refused or left out a healthy site.

**Cause.** A peer said that it was starved after three stalls within 4 s, and the stalls' own length counted towards those 4 s. So the peers that were worst off never said so, and were still given roles.

**Fix.** One was tried in 3f1473b5, and undone. It let the 4 s count only the time in which the peer runs. In simulation no question was then lost, and on real peers with one stalling site 94 of 94 were answered, where 8 of 62 had been refused.
But the attempt below found healthy sites left out when two of six peers stalled, which a build without the change did not show in 41 questions. And with this change and [another](stuck-roles-got-no-backup.md), [two seeds of the simulator failed](../two-seeds-that-failed.md).
Neither of those two was its fault.

**Test.** `OwedAnswersTest.aFewPeersThatKeepStallingForSecondsCostNoHealthySiteAndNoAnswer` and `StarvationTest.longStallsWithLittleRunningBetweenThemAreStarvation` are expected to fail.

**Cost.** None, since nothing has changed.

**Still open.** A peer that keeps stalling for over two seconds at a time is still given roles. Questions with short deadlines can then be refused, or leave out healthy sites.

**Attempt to break it**, by an independent tester, on 29cbc3e3. Of six real peers on a busy machine, one ran only briefly between pauses of 2.3 or 3 s, and 73
of 73 questions with a deadline of 4 s covered every healthy site. With two such peers, 16 of 77 questions left out a healthy site and named it as late, and one
was refused; the cause was not traced. Every answer was exact for the sites that it covered.
