# The simulator's operators acted only in the order of their sites

**Fixed.** Owed answer. It was found by seed 111 of `./muster simulate mixed` on 29cbc3e3. The fault was in the simulator's check, and the peers did what they should.

**How it showed.** Three of 31 sites were destroyed and seven lost their disks. site-0004, one of the seven, was not ready a minute after the pact had been mended.

**Cause.** site-0004 needed 20 members that vouch for their copies of answers. Of the 21 with whole disks, two were still waiting for destroyed witnesses, and so could not yet vouch for their disks.
Both waits are needed. A site cannot tell a destroyed witness from one that is cut off with the only note of a batch, and [replicas that may have lost copies](wiped-replicas-vouched-for-each-other.md) must not count each other.
The [guide](../../docs/ingest.md#a-full-disk-or-a-lost-one) tells the operator of a site whose witnesses are gone for good to run `muster site accept-loss`, and `Progress` did so.
But it did so only for the first site that was not ready. It never got past site-0004 to the two that this one was waiting for.

**Fix.** `Progress` lets the operator of each site act. The condition for acting, the moment and the limit of a minute are unchanged.

**Test.** `CatchingUpOnAnswersTest.theCheckOfProgressLetsEachOperatorActWithoutWaitingForAnother`, which fails without the fix. With it, seed 111 passes on 29cbc3e3.

**Cost.** None, since no peer changed.

**Attempt to break it**, by an independent tester of the witnesses. A tester who did not write the change read it, and found the old check wrong and the new one
as strict: the condition for an operator to act, the moment and the limit are the same, and only the order of the sites no longer matters.
