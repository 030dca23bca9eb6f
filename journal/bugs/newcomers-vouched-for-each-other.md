# Sites that joined together vouched for each other, and were ready without their answers

**Partly fixed.** Owed answer. It was found by an independent tester of the core.

**How it showed.** Five sites joined three that held 86 MB of answers, on lines of 5 Mbit/s. One was ready with 24 of 100 answers, and an old site with an empty disk was ready with none.

**Cause.** A newcomer has lost nothing, so its empty offer counts in the read quorum, which is taken over the new roster. The newcomers alone were a quorum, and 20 s later a peer stopped waiting for the real holders, whose copies were still coming.

**Fix.** A peer with a new, empty or older disk goes on waiting for a holder from which it is fetching copies, until that falls silent or the operator accepts a loss.
A first version waited only while a copy came every 20 s. The bug still showed with it on those slow lines, where many copies travel at once.

**Test.** `CatchingUpOnAnswersTest.sitesThatJoinTogetherAreNotReadyWhileTheirAnswersAreStillComing`, which fails without the fix. `norWhileThoseWhoHoldTheirAnswersAreAway` shows what is open.

**Cost.** Reasoned: such a peer is ready only when the copying has ended. A member that sends it copies very slowly, or keeps making up answers for it, can draw that out until the operator runs `muster site accept-loss`, or the member is expelled.

**Still open.** If more sites join at once than the pact had, and the earlier members fall silent or a newcomer restarts while the answers are being copied, a site can be ready without its copies. It then gives a 503 for such an answer while its holders are away. Repair brings the copies when they return.

**Left to try.** A disk that has never finished catching up could count in no quorum, like one that was lost. That has not been tried. It changes the first start of every pact, whose founders are all new.
