# Sites that joined together vouched for each other, and were ready without their answers

**A limit.** Lost data. It was found by an independent tester of the core.

**How it showed.** Five sites joined three that held 86 MB of answers, on lines of 5 Mbit/s. One was ready with 24 of 100 answers, and an old site with an empty disk was ready with none.
When the three old disks were then replaced in turn, each only after every site had said that it was ready, 195 of 250 answers were lost.

**Cause.** A newcomer has lost nothing, so its empty offer counts in the read quorum, which is taken over the new roster. The newcomers alone were a quorum, and 20 s later a peer stopped waiting for the real holders, whose copies were still coming.

**Fix.** A disk that began empty records that until it has held its share, through restarts and while it is full. Unless the site is a founder, its offers then say that it is a newcomer.
A peer with a new, empty or older disk needs a second quorum, among the filled replicas. If newcomers have crowded those out, it [seeks them in the whole pact](../one-electorate.md). It also goes on waiting for a holder from which it is fetching copies, until that falls silent or the operator accepts a loss.
A replica that asks for an offer is now given its ranges even if the holder suspects it. That gap was found by reading, and one attempt to provoke it in the simulator failed, so no test shows it.

A silent member may be a newcomer too, so many sites that join while a few of them are down may never have the second quorum. After half a minute a newcomer is therefore ready without it,
in a pact of up to 64 only if it has heard half of the senior members. But it stays a newcomer until it has had that quorum, so no other site relies on it. A site that knows that it lost its disk never settles.

**Test.** In `CatchingUpOnAnswersTest`, `sitesThatJoinTogetherAreNotReadyWhileTheirAnswersAreStillComing`, `norWhileThoseWhoHoldTheirAnswersAreAway` and `norAfterARestartInTheMiddleOfTheCopying` fail without the fix.
`manyThatJoinTogetherGetReadyThoughAMinorityIsDown` guards the way out, `norDoTheySettleForAMemberThatMissedAnAnswer` its condition, and `aCrowdOfNewcomersFindsTheFormerReplicasWhereverTheyRank` the search.
`aNewcomerThatIsReadyWithoutAnAnswerOfSilentJuniorsStaysUnfilledUntilItHasIt` demands the safe outcome of what is left, which is [a limit](../../docs/fault-model.md#when-a-site-must-wait). `newcomersDoNotVouchForAnAnswerOfSilentJuniors` shows that it loses nothing. With the fix, replacing the disks in turn lost none of the 250 answers.

**Cost.** Reasoned: such a peer is ready only when the copying has ended, and half a minute later if many newcomers are silent. While no established member of a small pact is in reach, a newcomer is not ready.
A member that sends it copies very slowly, or keeps making up answers for it, can draw that out until the operator runs `muster site accept-loss`, or the member is expelled. An offer and the saved state each gained a field.

**The two histories.** A site joins while some members are silent who are enough for a write quorum: any twelve in a large pact, or as many lately admitted ones as there are others. Either they stored an answer among themselves, or they did not.
All that the newcomer hears is the same, and a site must be able to join while others are down. So it can be ready without that answer. It gives a 503 for the ID until a holder returns. Nothing is lost by it: a holder whose disk is replaced still waits for the other holders.

**Never letting a newcomer settle** was tried. The open test then passes, and `manyThatJoinTogetherGetReadyThoughAMinorityIsDown` fails, so it was not kept.

**Attempt to break it.** The first fix only waited for copies that were coming. A second developer restarted a newcomer during the copying while the holders were away, and a newcomer was ready without its answers. That led to the second quorum.

**Another attempt**, by an independent tester of catching up, on adfba3ea. A tester tried joins beside dead, expelled and wiped founders, restarts while
joining, and a rolling upgrade with joins, and no answer was lost. Two regressions showed: a site that joined with a full disk stayed a newcomer after a holder
died, which kept a wiped site from getting ready, and a newcomer was not ready while the only members in reach still checked their disks.

**Verdict of an independent model reader.** The proof holds. While every holder is down, no newcomer can have the answer, so the open test can pass only if it is not ready, and a site must be able to join then.
Telling the seniors each ID would let it know what it lacks, but gives it the same choice. What is left is a refusal, and no loss.
