# A watch took its window for longer than it was

**Fixed.** Missed alarms, with no warning.

**Found by** a model tester, on real processes. Three watches with an interval of 25 s each reported 2 of 10 hits.

| question | cause | now |
| --- | --- | --- |
| `ts > (SELECT max(ts) FROM flows) - INTERVAL '5 s'` | It has no `now()`, so it passed for one that reads everything | It has the warning `unknown_window` (`NewestRecord`) |
| First contacts: `src_ip NOT IN (… WHERE ts < now() - INTERVAL '5 s')` | That bound was taken for an end, though it is where the news begins | An end that only some scans have is a start too. That needs no knowledge of negation, so it holds for `EXCEPT` and outer joins |
| A union of a narrow, delayed window and a recent one | Only the latest window was measured | The narrowest is |

**That fix was too narrow.** It added a case for each form that was shown, and a second model tester got 2 of 10 hits from five more. The reading trusted whatever it did not recognise. Now it is the other way round:

- **A bound is both a start and an end, unless its place proves otherwise** (`MovingTimes.Place`). An end is only an end if every scan of a log stops there. A start is only a start if it filters a scan whose rows can take no others away. That covers `FILTER`, `CASE`, `NOT IN` without an outer window, and a negated start, as in "seen in the last ten minutes, but not in the last nine". These need no warning, since they are asked often enough. A width that varies has the warning, and so has a bound that is moved after a subquery has given it.
- **`NewestRecord` follows every value that comes from a record's time**, whatever its type, through aggregates, windows and limits. Only a record's own time and a minimum are trusted. So it also finds `ORDER BY ts DESC LIMIT 1`, ranks, percentiles, epochs, and `NOT EXISTS` of a later record.

Trying the manual's questions showed a needless warning too: the dates of a time zone's offsets were taken for bounds (`ZoneOffsets`).

**Test.** `SweepTest.noRecordCanFallBetweenTwoTicks` and `aWindowThatCannotBeFoundIsObscure`, of which 20 new cases failed before. `theCookbooksQuestionsNeedNoWarningAndNoShortInterval` guards the other side. On real processes, the tester's six forms with `now()` each report 10 of 10, and the four without it have the warning.

**Options that lost.** Neither was built.

- Taking every start for an end is shorter, but a join with a few seconds' slack would be asked every few seconds.
- A warning for each negated start would hit the cookbook's silent sites, and find no more hits.

**A wrong guess.** Probing 36 further forms by hand showed that the first form of this missed a running count in descending order, a correlated count of later records, and equality with the newest minute.

**Cost.** A question whose scans or measures have different bounds is asked at least once in their difference, needed or not. A question about the last record itself, such as `ts = (SELECT max(ts) …)` or a last `LIMIT`, is taken to ask for the state at each tick, and has no warning.
