# Questions kept erased rows on the disk

**Fixed.** A broken promise. A model tester found it, with no fault.

**How it showed.** A peer of 1g held three million old flows, and two analysts repeated a local ranking. An erased row was still in its files after the promised five minutes at four of five such sites, with the problem `deletion_failing`. Idle sites took under two minutes.

**Cause.** The purge shares the store's 64 MB with questions. They were made to wait only if they had kept a checkpoint from running. If they had left too little memory, the purge failed, and did the same a minute later. That failure also skipped the limit on size.

**Fix.** After a lack of memory, `Purge` makes new readings wait, lets the running ones end, and goes on. It does not first wait three minutes, as it does for a checkpoint, since each failed try can cost the running questions their database.

**Test.** `CrowdedPurgeTest`. With the tester's script the row had gone after 61 and 91 s at the two sites that were asked, and after 71 s at the idle one.

**Cost.** At such a site, questions that read the store wait for the length of one purge.

**Not explained.** In those runs the ranking itself now and then failed for lack of memory, though it was mostly answered. Once, before the fix, a peer gave no reply to `/v1/health`, and its log was not kept.

**Attempt to break it.** For another model tester the rows left the disk in 51 s under questions and batches, and no batch waited over 2.1 s. Whether the pause ran was not shown. 20 of 101 questions were turned down, one because the database had been closed.
