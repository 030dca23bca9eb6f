# Does repair keep up with a large archive?

**The problem.** [The manual's arithmetic](../docs/durability.md#disks-lost-all-the-time) loses IDs if disks are lost faster than their shares are fetched again. Only a small archive had been tried, so repair itself might have been the limit.

**The measurement.** Three real peers on two cores stored 6,120 answers of 113 kB. One was killed, lost its state folder, and started again.

| run | first copy | all 694 MB | rate |
| --- | --- | --- | --- |
| 1 | 6.1 s | 29.0 s | 30 MB/s |
| 2 | 6.1 s | 33.5 s | 25 MB/s |

That is what a peer gathers in under three days, at 3,000 sites and seven questions a second. The links were loopback, since the machine could not delay packets. Over a round trip of 100 ms, sixteen fetches at once allow 13 MB/s. That is counted, and not measured.

**What follows.** A link of 20 Mbit/s carries 2.5 MB/s, so the link is the limit, and no change to repair would help. The benchmark's churn, 5% of the sites a minute, loses no ID by this cause: a site that crashes or stalls keeps its disk, one that leaves hands its copies over, and a displaced replica deletes nothing until 14 others have signed for it.
To lose 5% of the *disks* each minute, with months of answers, is more than any scheme of copies survives on such links. So this is a limit, and the manual states it.

**Not tried.** Choosing replicas by region. It would guard against the loss of a region, and move every stored answer.
