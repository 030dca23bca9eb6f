# An upgraded watch does not make up the sweeps that 0.4.0 missed

**A limit.** A missed alarm.

**Found by** a model tester, on real processes.

**How it showed.** Under 0.4.0, a listed address gained the port of an old contact, and was not swept. That was one of its bugs. After the upgrade the list counted as swept, so the contact was never reported.

**Why it has no fix.** In one history the address had that port from the start, and 0.4.0 reported the contact two hours before the upgrade. In the other it gained the port later, and nothing was reported. 0.4.0 keeps one date for an address, the keys of its last hour, and 20 events, so both can leave the same files. Sweeping again repeats the alarm in the first, and not sweeping misses it in the second.

**What is done.** An upgrade repeats no alarm. The changelog says how to have everything swept once more.

**Test.** `FormerWatchTest.aLocalWatchRepeatsNoAlarmAndSweepsOnlyNewEntries`.
