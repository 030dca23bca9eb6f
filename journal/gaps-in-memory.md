# Gaps are read once for each change

**Problem.** Each contribution asked DuckDB for the gaps of its window, with the held records among them. With 900,000 held records that sorted all of them for every question: 1.1 s of CPU, against 0.08 s without.
At seven look-ups a second the site was in 0 of 140 answers. Doubts make this the usual case, since an exporter without a stated rate has a gap for as long as it sends.

**Options.**

| | for a question | for a change | verdict |
| --- | --- | --- | --- |
| As it was: one statement with two window functions | 1.1 s | nothing | |
| Group the held records by second in that statement | a scan of all of them | nothing | Not built. It still grows with the held records, and costs a statement |
| Keep an index up to date with each commit | a loop | little | Not built. Nine kinds of change take gaps away, and each would need its own code |
| **Read them at the first question after a change** | a loop over at most 4,096 | one scan, and only if somebody asks | Chosen |

**Result.** The same load on a real peer with 1 GB, on a busy machine: 140 of 140 answers, with a median wait of 0.08 s for 2.9 s.

**Beyond 4,096 gaps** neighbours are joined by the second, and then by 10 s, 5 minutes and a day, until they fit. A window can then show a gap that ends just outside it. None is ever hidden.
The first idea was 4,096 equal buckets between the oldest and the newest. One record dated 1970 would have put all others into one bucket.

**A lasting doubt is one row.** A live source's doubt without a count widens the stored one that it continues. A week then takes one row, and not 604,800.
The row belongs to several batches, so no withdrawal takes it. It was first filed under batch 0, and the test failed: every withdrawal's list of batches begins with a 0, so that it is never empty.
Rounding each doubt up to the minute would have saved the update, but it claims times that have not come yet, and withdrawing one batch would have hidden a minute of doubt.

**A trap beside it.** A head with an unstored gap is never reused, since a later batch may take that gap over. The gap of a reboot is unstored for a week, so a rebooted site would have lost the reuse of snapshots, and with it the one snapshot for both passes of a question.
Gaps that no batch will ever have are now kept apart.

**Cost.** About 120 lines, and up to 300 kB of heap at a site that has thousands of gaps.

## An independent attempt

An independent model tester held, stored and dropped records, and added and withdrew gaps, at a real peer while three clients kept asking. In 1,223 answers no held record lacked its gap, and the first questions after each change showed just the gaps that it left.
One surprise is as old as 0.3.0: a shipped batch with a malformed line takes two numbers, and its reply gives the second. Withdrawing that takes the gap, and none of the rows.
