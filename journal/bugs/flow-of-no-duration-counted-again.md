# A running total that follows a flow of no duration is taken for a new flow

**Fixed.** Wrong answer. It was left by [counting running totals under one key](../running-totals.md). An independent model reviewer of the known limits showed that it has a fix: 6,000 bytes were stored for 4,500, after twenty flows had shown that the starts move.

**How it shows.** An exporter of running totals reports a flow of no duration, which is usually one packet, with no flow ID and no reason. If it reports
that flow again, and its start has moved or is not given, the first report is counted twice. Nothing is held or reported. 3acf31bf stored the same rows, and called them ambiguous.

**Cause.** Each pair of reports was judged by itself.

**Fix.** `VagueExporters` remembers, in the store, each exporter that has moved a flow's start, or has repeated a long idle flow without one. From then on
such a pair is in doubt: its growth is stored, and the rest is held as `running_total`.

A batch that shows this is counted a second time, so the proof also holds for its earlier pairs. And at any exporter a pair is in doubt if the second flow
ran on both sides of the first one's report, or began before it at the same interface. A retry begins only after the first try has left the exporter's cache.

**Cost.** At vague exporters, a true retry or poll is held too. Elsewhere that takes an exporter that forgets a flow within a second, reports it over two seconds after the retry, and gives no reason.
Each batch of totals takes one more look-up.

**What remains** is a pair that a retry explains, in a batch before any long flow has shown this. A flow of 60 bytes begins, ends and is reported at second 0. A minute later the same connection is reported as beginning at second 1.

1. A SYN was exported and forgotten, and its retry a second later began a new flow. Both count.
2. It is one flow, whose start the exporter works out anew for each report. Only the second total counts.

Likewise for two equal records, a minute apart, that have a duration of 0 and no start:

1. An NTP client polls from a fixed port, and each packet is a flow.
2. One packet's flow is still in the exporter's cache, and is reported again.

The datagrams are the same, byte for byte. The first histories are everyday traffic, so to hold these would hold
ordinary exporters' retries and polls for good. A flow ID (element 148) tells the two apart.

**A third case is held.** A flow is reported as idle, and then again with the same start, on another route, and with a later end. Two places that see
one connection see it end together, so this can be held without holding them, if the flow had lasted over two seconds and the ends are over two seconds apart.
Otherwise it counts as two flows.

**Test.** In `RunningTotalsTest`, `aShortFlowWhoseStartMayHaveMovedIsHeld` and `equalFlowsThatHaveOnlyADurationAreHeldWhereIdleFlowsAreRepeated` show the fix.
So do `aShortFlowCountsOnceBeforeItsExporterHasShownThatStartsMove`, `aFlowThatBeginsBeforeAShortOneInItsPlaceIsNoRetry` and `aBatchThatShowsThatStartsMoveDoubtsItsEarlierPairsToo`.
`aShortFlowThatIsReportedAtOnceCountsOnceIfALaterBatchShowsThatStartsMove` was expected to fail.
`anIdleFlowThatMayHaveResumedOnAnotherRouteIsHeld` and `aConnectionThatEndsOnTwoInterfacesAtOnceCountsForEach` show the third case and its ordinary twin.

**The attempt to break it.** An independent model tester of the fixes found that [one connection that was metered twice got true retries held](retries-held-after-one-doubtful-pair.md).

**Doubting before any proof was tried, and is worse.** A trial build held the first total wherever a lasting flow followed it at the same interface, which spares polls and unanswered retries. The expected failure then passed.
But each retry that succeeded had its first packet held, at ordinary exporters and for good: two cases of `aRetryCountsInFullWhereStartsDoNotMove` stored 1,000 bytes for 1,060.

## The last fix

Now [the operator states what an exporter does not](../exporter-settings.md). Such a pair is always held, unless `exact_starts` is set, and `VagueExporters` is gone.
`aShortFlowThatIsReportedAtOnceCountsOnceIfALaterBatchShowsThatStartsMove` passes.
