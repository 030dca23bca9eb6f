# Starved peers still got roles, and held up rounds until the deadline

**Fixed.** Owed answer. No answer was wrong.

**How it showed.** An outside fault run of 34 sites on a wide-area network got "The query could not be finished by the deadline" after 2.8 s, with 25 sound sites and none of them missing.
Its record was lost. By the order of its faults, three peers were probably starved then, one of them since its start. So the causes below are proved in simulation, and only inferred for that run.

**Causes.**

1. A peer that is starved as it starts said so before it had most of its links, and not again for 10 s. Meanwhile the others made it their root, aggregator or reducer.
2. A starved peer that is the last of its cell must aggregate. The root waited for it until the time to choose, and then began a round over a seal that one more stall kept from the reducers.
   The peer was seldom silent for long enough to be suspected, so the root gave backups to the healthy reducers, and each new round needed the same seal.
3. Such a peer was also chosen to coordinate the replicas of answers that fall in its cell.

**Fix.** A peer that has just said that it is starved also tells each new link. And a group that only starved peers can aggregate gets as long as any slow site, which is until the time to seal.
Then the root runs a round without its undelivered seals, if they cover only starved sites and the terms allow it. The earlier round goes on, and may still win.
Last, the asker places the copies itself rather than have a starved peer do it.

**Numbers.** The simulated pact had that run's 34 names and so its cells, with two sites expelled, two absent and three outbound-only. Each seed asked 60 questions with a shuffle and a deadline of 3 s, from 5 s after the faults began.
A loss is a refusal, or an answer without a healthy site.

| Faults | Questions | Losses before | With the first part | With the first two |
|---|---|---|---|---|
| Three starved peers, drawn at random | 6,000 | 66 | 44 | 4 |
| The two sets of three that the run probably starved | 4,800 | 19 | not run | 0 |

With the third part, the four seeds that were left lose nothing.

**Wrong guesses.** Kills and pauses cost none of 4,200 questions, and the return of two long-absent sites none of 1,800.

**Test.** In `OwedAnswersTest`, `peersThatAreStarvedAsTheyStartCostNoHealthySiteAndNoAnswer`, `aStarvedPeerThatIsTheLastOfItsCellCoordinatesNoReplicas` and `aStarvedPeerThatIsTheLastOfItsCellCostsNoAnswer` fail without the fix.
`aStarvedPeerThatIsTheLastOfItsCellIsCoveredIfThereIsTime` shows that such a peer is still waited for.

**Cost.** One more frame on each new link of a starved peer. With a short deadline, a starved site that is alone in its cell is more often missing as late.
