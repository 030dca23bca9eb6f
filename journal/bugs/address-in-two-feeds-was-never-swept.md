# An address that two feeds list was never swept

**Fixed.** A false all-clear.

**Found by** a model tester, on real processes.

**How it showed.** A watch matched either of two feeds, and both listed an address that a host had met. Both sweeps succeeded, and neither reported it.

**Cause.** Each sweep left out what the question found without its list, as though that had been reported. So each cancelled the other.

**Fix.** A sweep gives the other lists only the entries that have been swept. What it finds without its own list has then truly been reported. The first sweep leaves nothing out.

**Test.** `AlarmsTest`, whose feeds overlap, and `OwnWatchIT.aLaterSweepReportsOnlyWhatItsEntriesGive`.

**Cost.** A question with `dst_port = 4444 OR …` now reports that port's old rows once, in its first sweep.
