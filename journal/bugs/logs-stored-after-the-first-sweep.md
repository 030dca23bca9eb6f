# Logs that were stored after the first sweep were never searched

**Fixed.** A false all-clear.

**Found by** a model tester, on real processes.

**How it showed.** A watch started, and swept its list. A connection that had been open for 20 minutes, and yesterday's logs, were stored afterwards. Neither was reported.

**Cause.** Late records counted only from the first tick on.

**Fix.** A watch that sweeps owes all times of which its site has stored records since the last batch that it read. A long span is swept with the whole list.

**Test.** `AlarmsTest`, whose records are up to a day late.

**Cost.** While long connections keep ending, each interval has one more question.

**Attempt to break it.** A model tester imported 200,000 old flows under a watch with `HAVING`, on a real peer. Its three matches came once each, and nothing was skipped. A watch with 12,000 keys [repeated alarms](forgotten-keys-are-swept-again.md).
