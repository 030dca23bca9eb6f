# Both ends of a cut had to find it, one after the other

**Partly fixed.** Owed answer. An independent model tester of the fixes found it. The site is named as missing, so no row is wrong.

**How it showed.** An asker was cut off from three of six sites. Seven seconds later it asked for itself and one of those, with a deadline of 3 s. One answer of nine lacked that site.
On idle links the simulator showed it in all 20 seeds, even with round trips of 20 ms.

**Cause.** The asker needed 0.8 s to suspect the site, and waited as long again before it tried several relays. The site then led the query, but sent its own calls into the cut link,
until it too had timed out and found a relay.

**Fix.** A second look tries its relays as soon as its dial is overdue. A peer that gets a site's calls through a relay, while their link has been quiet for a second, takes that relay too. It probes the link, and goes back to it if that works.

**Test.** `ScopedAnswersTest.evenWithAShortDeadline`.

| seeds of 20 that cover the site, by longest round trip and deadline | 20 ms, 3 s | 80 ms, 3 s | 250 ms, 3 s | 250 ms, 4 s | 250 ms, 5 s |
| --- | --- | --- | --- | --- | --- |
| before | 0 | 0 | 0 | 0 | 4 |
| relays at once | 0 | 0 | 0 | 0 | 8 |
| and the far end probes its link, and then tries that relay | 20 | 4 | | 14 | 20 |
| or takes that relay at once | 20 | 20 | 6 | 19 | 20 |
| **the same, with relays once the dial is overdue** | 20 | 13 | 3 | 14 | 20 |

Relays at once failed `HealingTest`: a relay replied before the dial, so nobody learnt that the cut had healed.

**Cost.** A relay that one end took needlessly carries the other's frames for a round trip.

**Still open.** With round trips of up to 250 ms, a relayed one takes up to 500. After the first timeout, 3 s are then too few for the query's own steps: `ScopedAnswersTest.evenIfTheCutIsNewsToBothEnds`.
Waiting for the other root until nine tenths of the time covered no more seeds, when it was tried with the second row. The cut would have to be found before the question, by probing idle links more often.

Seven seconds after the cut, all of 100 seeds now cover the site, with or without [the watch on links](../one-lease.md). We think that the witnesses' calls find the cut first, but did not trace it.
Half a second after the cut, the question must find it:

| seeds of 100 that cover the site | 80 ms, 3 s | 250 ms, 3 s | 250 ms, 4 s |
| --- | --- | --- | --- |
| a role's first probe after 150 ms | 83 | 20 | 78 |
| **at once, if its link has been silent** | 97 | 19 | 72 |
| and three relays at the timeout, if TCP is backing off | 97 | 26 | 84 |

The last row was not worth a further rule.

The tester's case ran twice with the fix, on cores that other checks filled. While the machine's disk stalled, 11 of 18 questions failed, with `late` sites or unstored answers. With the state in memory, 2 of 18 lacked the site.
One of those was answered in 0.24 s. We guess that the asker already suspected the site, and took its own answer during the second look. The simulator did not bear that out, so nothing was changed for it.

**Checked.** An independent model tester ran ten sites under cuts, kills and pauses, with deadlines of 5 s. All 440 answers were exact.
