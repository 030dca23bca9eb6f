# 3,000 sites do not carry 200 analysts

**Open.** Owed answer. An independent model reviewer listed it in an audit of 6c7137c4, from the project's own runs.

**How it shows.** In [the last run at that size](../does-the-corner-predict.md), 91% of the surge's questions got no answer.

**Cause.** An answer takes 64 to 82 s of CPU across the pact, where 55 would be needed. The surge gave under half of the answers that even this cost allows.

**Test.** `SurgeTest.norOnTheCoresThatALargePactHasOnOneMachine` gives 48 simulated sites the same share of a machine. Only a run at full size can show the bug to be gone.

**Still open.** It needs a faster engine and protocol.
