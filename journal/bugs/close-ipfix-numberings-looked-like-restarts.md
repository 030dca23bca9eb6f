# Two close IPFIX numberings on one port looked like restarts

**Fixed.** Lost data, with a gap. A model developer noted it while fixing [the same for version 9](two-numberings-taken-for-reboots.md). It was never released.

**How it showed.** Two rows of sequence numbers, 163 apart, took turns. Of 114 flows, 2 were stored, and the rest waited for a template.

**Cause.** IPFIX numbers records, so a header does not show which number comes next. `Runs` saw only headers, and forgot each place that the numbers had passed.

**Fix.** Each place now knows how many records its last message had, and the very next number goes on from it. A rebooted exporter may reach its old next number by chance,
so only a step back to the other row takes a restart back. From then on both rows survive losses. The number 0 never goes on from anywhere.

**Test.** `RebootsTest.closeNumberingsOfIpfixNeedNoFreshTemplate`. `aRebootedIpfixExporterThatPassesItsOldNumbersGetsNoOldTemplate` guards the other side.

**Cost.** If the higher row comes first, data waits until each row has had one more turn. A loss just then leaves it waiting for the next template.
