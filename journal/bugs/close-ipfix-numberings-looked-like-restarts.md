# Two close IPFIX numberings on one port looked like restarts

**Fixed.** Lost data, with a gap. A model developer noted it while fixing [the same for version 9](two-numberings-taken-for-reboots.md). It was never released.

**How it showed.** Two rows of sequence numbers, 163 apart, took turns. Of 114 flows, 2 were stored, and the rest waited for a template.

**Cause.** IPFIX numbers records, so a header does not show which number comes next. `Runs` saw only headers, and forgot each place that the numbers had passed.

**Fix.** Each place now knows how many records its last message had, and the very next number goes on from it. A rebooted exporter may reach its old next number by chance,
so only a step back to the other row takes a restart back. From then on both rows survive losses. The number 0 never goes on from anywhere.

**Test.** `RebootsTest.closeNumberingsOfIpfixNeedNoFreshTemplate`. `aRebootedIpfixExporterThatPassesItsOldNumbersGetsNoOldTemplate` guards the other side.

**Cost.** After the first step back, data waits until each row has had one more turn. A loss just then leaves it waiting for the next template.

**Attempt to break it**, by an independent model tester of the fixes. A rebooted exporter was first heard at a number that its old run had lost, and 57 flows were read by the old template.
Such a step back is now a restart, and a restart forgets the earlier losses. It is taken back only if the numbers step to exactly where the old row ended, and then back to exactly where they left off.
Reboots and losses that match both numbers send the same headers as two rows.
In `RebootsTest`, `aRebootedIpfixExporterThatIsFirstHeardAtALostNumberGetsNoOldTemplate` and `quickAndLossyRebootsOfIpfixGetNoOldTemplate`. Of the latter's 2,000 histories, the first rule alone left 45 wrong, the first two 7, and all three none.
