# Running totals without a fixed start were counted again, or taken from another flow

**Partly fixed.** Wrong answer. Part was admitted by the author of [an earlier fix](running-totals-counted-again.md), and the rest was found
by an independent tester of the connectors.

**How it showed.** A record with neither a start nor a reason for its end counted in full each time. So did one whose stated start had moved
a little, and, after a crash, one with only a reason. Totals of 1,000 and 1,200 without a start gave 2,200 when two commands imported them.
A long flow that followed a short one on its ports within a second lost the bytes of the short one.

**Cause.** The decoder knew a flow by its exact start, and the site by the row's time, which for such records depends on when they were
sent.

**Fix.** The first three mendings, whose history is below, told flows apart by the times between their reports. Each choice of limits broke
another case. `Kinship` now goes by what the records state: interfaces, direction, flow ID, the reason for the report, and the sequence
numbers, which show whether a message was lost (`Numbering`). A record that comes again with its sequence number is a copy. The collector
saves which flows without a start are unfinished, so that they are not counted again however long after a crash they return. An import keeps
a log for each direction and pair of interfaces, and notes whether it left a flow open that its start will not identify. An imported start from a
version 9 header gets the milliseconds of the flow's uptime, which tell flows apart. A start that is worked out from a duration is sought an
hour around. If an imported total may as well be another flow, the import is refused until the operator decides, or says that it is
`ambiguous`.

**What cannot be told.** These pairs of histories give the very same datagrams, and need different sums.

- Two records name no interface, have equal totals, and have starts 3 ms apart. They are one quiet flow whose start has moved, or one
  connection on two interfaces.
- A record without a start says that 1,000 bytes have passed and that the flow goes on. Datagrams are lost. Then a record says 1,200. The
  lost ones held that flow's end and this is the next flow, or they held its further reports.
- Two records have only a duration and totals, and are equal. They are two flows on fixed ports, or one quiet flow that is reported twice.
- Two records have one start, but other output interfaces or flow IDs. They are two flows, or one whose exporter has changed that field.

So no rule can be exact for both. In the first two cases Muster counts nothing twice, and in the third it counts both. In the fourth it takes
them for one flow if the totals have grown and half a minute has passed. It counts each such record as `ambiguous`, and raises `source_failing`
for a week, with the fields that the exporter should add.

**Test.** The cases about running totals in `NetflowDecoderTest` and `ImportedFlowsTest`, and `SourcesTest.anAmbiguousRunningTotalIsTrouble`.
Among those that fail without the last mending are `aFlowThatTwoInterfacesReportCountsForEach`, `aFlowWhoseStartMovesIsQuietOrOftenReported`,
`aDatagramThatArrivesTwiceAddsNothingThoughTheStartMoves`, `aTotalWithoutAStartAfterLostMessagesCountsOnceAndIsAmbiguous`,
`aFlowWithoutAStartIsNotCountedAgainHoursAfterACrash`, `eachInterfaceHasItsOwnTotals` and
`aFlowWithoutAStartThatAnImportLeftOpenMayGoOnHoursLater`.

**Cost.** Reasoned, and only for exporters that send nothing but totals. In the first two cases above, a second flow is undercounted, and reported,
where a guess was sometimes right. An exporter that does not number its messages always seems to have lost some. One that changes the
interface where it sees a flow in mid-life, against RFC 7012, has that flow counted again. Without a start, the first report of each flow is `ambiguous` for an
hour after a crash, consecutive files must be imported in one command, and the collector writes up to 16 KB a second. An import sends a batch
for each pair of interfaces. The totals take about twice the memory, up to 25 MB. Their saved form has changed, so the upgrade counts as a
crash.

**Attempt to break it.** A second tester found that one flow's reports from two interfaces were merged, and that hourly reports counted in
full. Both are mended (`NetflowDecoderTest.aFlowThatTwoInterfacesReportCountsForEach` and `aFlowThatSaysThatItGoesOnMayPauseForAnHour`, and
`ImportedFlowsTest.aSecondInterfacesReportInTheNextFileIsNotTakenForTheFirsts`).

**Another attempt**, by an independent tester, on 8635c537. Version 9 totals were right in any order and when imported twice. But two interfaces' flows that
began 3 ms apart were merged if they were reported two seconds apart or in two files, and a flow without a start that was reported hourly counted in full each
time.

**Another attempt**, by an independent tester, on 7e09e0ba. Totals with a fixed start were exact by collector and import. With a start that moved by
milliseconds, a quiet flow's reports and reports five seconds apart each counted in full, and a repeated import was refused; without a start, a lost last report
made a flow eight hours later count too little.

**What came of it.** All four were caused by the mending for two interfaces and hourly reports, whose limits were then changed. An import is
refused for a moved start only if the stored flow has one row and the same end (`ImportedFlowsTest.aStatedStartMayMoveALittle` and
`aLastReportWithAMovedStartMayEndSoonAfterTheOneBefore`).

**Another attempt**, by an independent tester, on a27610ec. Quiet flows, reports three or five seconds apart, late reports, two interfaces up to three seconds
apart, and a lost last report were exact by collector and import. Without a start, one lost hourly report made the next count in full, and with a moving start
the collector counted a duplicated datagram again.

**What came of it.** The limits gave way to the fix above.

**Another attempt**, by an independent tester, on dbdd33bf. A flow that began at the same uptime as one of an earlier boot was silently taken off
that. A SYN's retry, and flows on fixed ports without a start, were undercounted and reported. A flow whose output interface or flow ID changed
was counted again. All had been exact before.

**What came of it.** Starts by uptime are of two boots if their times differ by more than that uptime. The guess that an exporter still held a
short flow is gone, unless it says so. A flow with a duration that began after the last report is a new one. Without a reason, a flow is awaited
for an hour, as before. The output interface is part of the place only for a flow that was seen as it left. In `NetflowDecoderTest`,
`aFlowIsNotTakenOffOneThatBeganAtTheSameUptimeOfAnEarlierBoot`, `aRetryThatIsReportedLaterIsAnotherFlow`,
`flowsWithoutAStartThatFollowEachOtherCountInFull` and `aFlowWhoseRouteOrIdChangesIsNotCountedAgain` fail without these changes.

**Still open.** An exporter that sends only running totals can be miscounted where one flow and two give the same records, mostly if it leaves
out the start, the interfaces or the direction. Most such records are counted as `ambiguous`. These are not: a flow without a start that is
reported again after an hour of silence (four if it said that it goes on and a message was lost), which counts anew; a flow that begins at
exactly the uptime of an unfinished one of an earlier boot; two equal records in one second from an exporter that does not number its messages; a
quiet flow whose route or flow ID changes; and, in separate imported files, flows that differ only in those two fields. Deltas avoid all of this.

`NetflowDecoderTest.aConnectionOnTwoInterfacesThatAreNotNamedCountsForEach` and `aQuietFlowThatHasOnlyADurationIsNotCountedAgain` show it.
