# A few starved peers got healthy sites left out, and questions refused

**Open.** Owed answer. It was P8 in the review of f9e5d496.

**How it showed.** Three of 24 peers ran for a sixth of the time. Of 200 questions with a deadline of 3 s, 15 were refused, and the answers left out 63 of 3,885 healthy sites.
With longer deadlines nothing was lost.

**Cause.** This is inferred. A peer that runs now and then clears the failure detector's suspicion each time, so it goes on being chosen as a root, an aggregator or the coordinator of an answer's replicas.
Each step that it holds up costs most of a second, and a short deadline does not allow for several.

**Fix.** None yet. One was tried in the simulator: `Dht.penalty` counted against a site for 15 s after a suspicion of it had been cleared, and weighed that above not holding the slot.
No question was refused then, but one answer of 200 still lacked four healthy sites. It was not kept: it moves roles to peers that must dial every cell, and its effect on a large or busy pact was not measured.

**Test.** `OwedAnswersTest.aFewStarvedPeersCostNoHealthySiteAndNoAnswer` is expected to fail. It first checks that the same pact loses nothing while no peer is starved.

**Cost.** None.

**Still open.** While some members' machines are so overcommitted that their peers run only now and then, a question with a deadline of about 3 s can be refused, or can leave out healthy sites. The default deadline was not affected.
