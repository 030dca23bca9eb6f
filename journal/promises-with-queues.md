# The check of the promises, after the queues, the lease and the group commit

**The problem.** A site's queue, the lease on calls, the group commit and the witnesses' notes were all rewritten. Some of that changes what clients may see, so an independent model tester taught [the check](../checks/promises/PROMISES.md) and ran it.

| change | the check now |
| --- | --- |
| Gateways | No `forwarded` entry of a scoped question may name a site that it does not address, other than the asker |
| A followed log can be `silent_sender` | Takes that gap only after a pause that is unusual by the record. It does not demand it |
| `first_sequence` | Only a shipment may take several numbers. The earlier ones have no rows, and are withdrawn with it |
| `unwatched` after a compression; the webhook's `warnings` | Is unchanged. Its logs are rotated with `delaycompress`, and it has no webhook |

**A wrong bound.** The judge had come to count all of a shipper's pauses towards its usual one. On an earlier record, of seed 9173, that called five sound gaps needless.
A peer learns pauses within one run of its process, saves them every ten seconds, and loses them with its disk. The judge now counts only those. In return, time for which the peer was down no longer excuses a gap. No second reader has checked this.

**Dropped.** A check that no 429 comes within a fifth of the deadline, below 256 open questions, went with [the lines](a-window-for-each-line.md). It failed 48 of 145 and 29 of 194 such replies on two records from before them, and never ran with them.

## The run

Seed 6427 ran once, with the wide-area network, on "Take the lines out again, since they turn away questions that a pact can answer". Two later fixes of the witnesses' notes were not in it.

| | |
| --- | --- |
| Promises | 100 held, and none broke |
| Answers compared with PostgreSQL | 1,423, all exact |
| Starts, losses of power, lost or older disks | 145, 70 and 20 |
| Questions to the pact | 1,064 answered, 954 refused, 110 got a 429, 445 had no reply, and 23 an expected error |
| The burst of 200 | 185 answered, 11 got a 429, and none was refused |

**It says little about time.** The test suite shared its eight cores, which were 4% idle. So only 118 questions were owed an answer, and 11 further misses were excused as slow.
All 124 forged breaches were caught.

**Not reached.** No contribution went through a gateway, and only two waited in a site's queue. No image's lost batches had been noted, so `image noticed` was not tried.

## The upgrade from 0.3.0

`checks/upgrade-from` ran once on the same build, with seed 1, and reported no broken promise. It had 2,400 answers, 1,849 of them in the middle of the upgrade, and left out one healthy site of 22,784.
On the same busy cores, 3,485 questions were refused and 957 got a 429. A time limit around the command hid its exit code.
