# A watch took its window for longer than it was

**Fixed.** Missed alarms, with no warning.

**Found by** a model tester, on real processes. Three watches with an interval of 25 s each reported 2 of 10 hits.

| question | cause | now |
| --- | --- | --- |
| `ts > (SELECT max(ts) FROM flows) - INTERVAL '5 s'` | It has no `now()`, so it passed for one that reads everything | It has the warning `unknown_window` (`NewestRecord`) |
| First contacts: `src_ip NOT IN (… WHERE ts < now() - INTERVAL '5 s')` | That bound was taken for an end, though it is where the news begins | An end that only some scans have is a start too. That needs no knowledge of negation, so it holds for `EXCEPT` and outer joins |
| A union of a narrow, delayed window and a recent one | Only the latest window was measured | The narrowest is |

**Test.** `SweepTest.noRecordCanFallBetweenTwoTicks` and `aWindowThatCannotBeFoundIsObscure`.

**Cost.** A join in which one table's window ends earlier than the other's is asked at least once in that difference, needed or not.

**Not done.** A negated start acts as an end, as in "seen in the last ten minutes, but not in the last nine". That is not noticed. The same rule for starts would have every join with a few seconds' slack asked every few seconds.
