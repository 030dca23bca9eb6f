# Two numberings on one port gave false losses

**Fixed.** Wrong gaps and a wrong `lost_datagrams`. A model developer followed up a lead.

**How it showed.** The numbers 100, 300, 101, 301, 102 and 302 gave three gaps of 199 messages each, in version 9 and in IPFIX.

**Cause.** `Numbering` had one stream for each port. Each step up was a loss, and each step down a restart, which also voided the boot time.

**Fix.** `Runs` already finds the row that a message goes on from, so `Numbering` asks it, and keeps a stream for each of up to five rows.
A message that lies in a hole, but was sent after the numbers had passed it, shows that the hole was no loss.

**Test.** `SequenceNumbersTest.twoNumberingsOfOnePortLackOnlyWhatEachHasLost`.

**Cost.** None. The first step up still leaves one gap if the lower row is then silent for two seconds, since a true loss looks the same.

**Attempt to break it**, by an independent model tester of the fixes. After a restart, a loss that ended at the old run's next number left no gap, since the old run's stream was taken up again.
That now takes a step back to exactly where a row left off, too. So the cost above also holds if the higher row comes first. `SequenceNumbersTest.aLossThatEndsAtTheNextNumberOfAnEarlierRunIsAGap`.
