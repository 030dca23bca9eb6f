# Peers that kept stalling for over two seconds did not count as starved

**Fixed.** Owed answer. An independent tester of the core suspected it, in an attempt to break [the fix for starved peers](starved-peers-cost-healthy-sites.md).

**How it showed.** In simulation, three of 24 peers ran for a tenth of a second between pauses of 2 to 2.5 s. Of 200 questions with a deadline of 3 s, 39 were refused or left out a healthy site.

**Cause.** A peer said that it was starved after three stalls within 4 s, and the stalls' own length counted towards those 4 s. So the peers that were worst off never said so, and were still given roles.

**Fix.** The 4 s now count only the time in which the peer runs (`Starvation`).

**Test.** `OwedAnswersTest.aFewPeersThatKeepStallingForSecondsCostNoHealthySiteAndNoAnswer` and `StarvationTest.longStallsWithLittleRunningBetweenThemAreStarvation`, which fail without the fix.

**Cost.** Somewhat more peers are spared roles, each for 25 s. It still takes three stalls for a peer to know, and questions can meet those. This is reasoned.

**Attempt to break it**, by an independent tester, on 29cbc3e3. Of six real peers on a busy machine, one ran only briefly between pauses of 2.3 or 3 s, and 73
of 73 questions with a deadline of 4 s covered every healthy site. With two such peers, 16 of 77 questions left out a healthy site and named it as late, and one
was refused; the cause was not traced. Every answer was exact for the sites that it covered.
