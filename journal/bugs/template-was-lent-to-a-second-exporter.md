# A second exporter was read with the first one's template

**Fixed.** Wrong answer. A model tester found it, at 4152a8b68.

**How it showed.** Two exporters behind one address had different layouts under the number 256. The second's 100 flows became false rows, with 18 GB for 10 KB, and no gap.

**Cause.** A port without a template borrowed its address's latest, unless its numbers or its uptime were lower.

**Fix.** A port borrows only if its message takes the lender's very next sequence number, or `one_device` is true. Otherwise its data waits for its own template, as the gap `missing_template`. Equal boot times are no proof, since two probes on one host start together.

**Test.** `ExporterOptionsTest.exportersAtOneAddressKeepTheirOwnTemplates`, which had demanded the loan, and `aPortBorrowsATemplateIfItsNumbersOrASettingShowOneDevice`.

**Cost.** An exporter that gets a new port and loses a datagram waits for its next template. One that numbers its templates' port apart needs `one_device`. A second device that happens on the very next number still borrows.

**Attempt to break it.** A model tester ran two pmacctd with different aggregations at one address. With IPFIX and a restart of one, all 900 flows were stored once, with no gap. A peer that started after them stored all that came from then on, in versions 9 and 10. A template that the real 0.4.0 had saved still served.
