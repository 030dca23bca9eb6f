# An imported NetFlow version 9 flow counted again if its start by uptime moved

**Fixed.** Wrong answer. It was suspected by an independent tester of the connectors, and shown by the author of the fix.

**How it showed.** A capture had totals of 1,000, 2,000 and 3,000 bytes across the wrap of the exporter's uptime. The collector stored 3,000
bytes, and an import silently stored 6,000.

**Cause.** The wrap was not the cause: with a fixed start, that capture was exact. But its start moved by a millisecond with each report. An
import gives a row the milliseconds of the flow's uptime, to tell flows apart, and took them from each report anew.

**Fix.** They are taken from the flow's first report. Across commands, two long flows that began within two seconds count once, and are
`ambiguous`. If their records do not name the place where they were seen, the import is refused until the operator decides.

**Test.** `ImportedFlowsTest.aStartByUptimeMayMoveAndTheUptimeMayWrap`, whose four cases with a moving start fail without the fix.

**Cost.** Reasoned: where two unnamed interfaces first report one connection in the files of two commands, the second needs `--equal-rows store`.

**Attempt to break it**, by an independent tester of the connectors, before the mends above. On b5c96270, a version 9 flow with a fixed start was exact by
collector and in one or two import commands; a moving start and the wrap were not run. Two interfaces' flows that were split between two commands inside a round
gave 7,020 of 6,020 bytes, and 8,040 at 3c3d73b1.
