# The outside check of the promises, after the fixes

**The problem.** The checker was written for 0.2.0, and some fixes change what it demands. On 045c16adf, with seed 8821, it called 37 of 89 promises broken.
One row that its model gets wrong fails every check of exactness, so it could no longer show a real fault.

| it demands | the product now | why we keep that |
| --- | --- | --- |
| A 400 for a shipment with a bad record, and a 507 on a full disk | 200, and 503 | Real shippers stall on the first, and drop their batch on the second |
| No gap at a site without listeners or followed files | Held and malformed records are gaps | They gave false all-clears |
| Erased records are stored if they come again | They stay out | [Standing removals](standing-removals.md) |
| The retry of a batch of one record gets the first reply | It is held, unless it has a key | It may be another record of the same instant |

**What we did.** We taught a copy those four, and ran it on e03e4ab97's merge with seed 9134. It first failed 32: three rows that were erased before a disk was lost had stayed out,
which its model forgot with the disk, and it did not yet know the 503. With those two corrected, the same record passed 88, and no answer was wrong.
The last failure is the checker's own: it missed the forgery "erased lines read again", as the unchanged one had.

**That copy was less strict.** An independent model reader found three ways, which we narrowed:

| it | now |
| --- | --- |
| Excused any gap of held or malformed records at a site with an operator | The entry must count held records, or the site must have been sent a bad record |
| Gave each shipment of one record a key | The workload is the original's, since the product [takes that for a retry again](bugs/retry-of-one-record-was-held.md) |
| Knew an erased record without its ports | It knows a shipped one by its whole text |

With seed 5521, on the merge of 2ffd85940, 87 promises held and none failed.

**A second reader still finds it less strict.** It takes a site's own count of held records on trust, accepts a `malformed` gap at any time after a bad batch, and demands neither gap.
It still accepts a 507 for a shipment, and knows an erased imported row without its ports. The first table's last row no longer holds.

**A second copy** was taught afresh by an independent model tester. It computes and demands both gaps, knows erased rows by their ports, and rejects the 507. Some of its rules were taken from the code after the run.
With seed 4409 on 0433f4c94, 87 promises held, all 838 compared answers were exact, and all 116 forgeries were caught. **Promise 24 broke** for one of 93 owed questions: on saturated cores, a sound site was `unreachable` 1.2 s after a partition had healed.

A third reader found that copy as strict or stricter, but for three things. After a lost disk it excuses the followed lines of any unacknowledged correction. A `held` gap may have any width while held records are being removed. And it trusts a batch's `committed_at`.
