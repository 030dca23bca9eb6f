# Losses that the input stated left no gap

**Fixed.** Lost data. A model tester found it, at 4152a8b68.

**How it showed.** A flood passed rsyslog's rate limit, and it said so in the followed file. 201 of 1,001 lines were stored, with no gap. An sFlow agent's 5,000 dropped samples had none either.

**Cause.** Such notices were skipped like any other program's lines, and sFlow's counter was not read.

**Fix.** They are the gap `not_captured`: rsyslog's and journald's notices, unless they name a program that logs no packets, an ASA's 106101, and a rise of an sFlow data source's `drops`.

**Test.** `LossesTest.aDaemonsNoticeOfAFirewallsLostLinesIsAGap` and `SequenceNumbersTest.samplesThatAnSflowAgentSaysItHasDroppedAreAGap`.

**Cost.** rsyslog does not say whose messages an input has dropped, so they may have been no firewall's. The sequence numbers of PAN-OS are still not read.
