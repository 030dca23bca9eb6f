# A site that stalled again took its cell out of a short question

**Fixed.** Lost coverage, and owed answers. No row was wrong. A model met it in `FollowUpsIT`, and had that test pause another site.

**How it showed.** One of six sites was paused during a question of 4 s, resumed, and paused again a few seconds later. Its two healthy cell-mates were then `late`. In the simulator 17 of 96 such questions lost a healthy site or were refused.

**Cause.** On waking, the site answered the probes that had waited for it. Those round trips stretched both the silence before its next probe and that probe's timeout, each to seconds.
So a root or an asker did not notice the second stall of its holder before the question's time was up.

**Fix.** While a peer asks or leads a question of under 15 s, late replies stretch none of its timeouts beyond a fifth of that deadline, and the silence before a probe not beyond a tenth. Neither goes below what a prompt site gets.

| | questions that lost a healthy site or were refused, at six sites and round trips of up to 80 ms |
| --- | --- |
| before | 17 of 96 |
| only the timeout is limited | 5 of 60 |
| **and the silence before a probe** | 0 of 60 |

Giving no role to a site that has lately been late was not built. Two such sites stretch the timeouts of all, so it would have mended only the case of one.

**Test.** `RepeatedStallTest`. `FollowUpsIT` pauses the same site in each of its tests again.

**Cost.** For those seconds, the other questions of the same two peers suspect a busy site sooner too. They still wait for it, by their own rules.

**Wrong guess.** I took the timeout for the whole cause. A trace showed the probe itself leaving 1.4 s late.

**Attempt to break it.** A model tester stalled a site eight times under questions of 4 s, and no healthy site was lost.
