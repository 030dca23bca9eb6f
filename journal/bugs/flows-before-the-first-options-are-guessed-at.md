# Flows before an exporter's first options are misdated, and lack their rate

**Fixed.** Wrong answer. An independent model reviewer of the known limits showed that it has a fix, at 6c7137c4.

**How it shows.** A flow was dated five minutes late, and had no `sampling`. The options came 5 s later.

**Cause.** `ExporterOptions` awaited options only from an address that had sent some.

**Fix.** `FirstOptions` holds a flow as `missing_options` during its exporter's first hour, if it has uptimes and no boot time, or names a sampler that has no rate.
Any options from that address have it read again, and so does the end of the hour. The hour is saved, so a restart does not begin it anew, and exporters that 0.2.0 knew have had theirs.
An import reads each file ahead, and awaits only options that will come, so no file is held for this.

A running total is counted as it comes, and what it adds is held with its record. So it can be read again, and is right too if the operator stores it. Its later reports get the corrected time.
An import takes a port's first options from further on in its file, unless it has restarted by then. They hold for all its earlier flows, however many, and for those that name no sampler.

**Test.** `FirstOptionsTest`, `NetflowCollectorTest.runningTotalsGetTheFirstOptionsThatComeAfterThem`, `LookAlikesTest.aFlowWithUptimesAwaitsItsExportersFirstBootTime` and `OverlappingImportsTest.aFlowGetsTheOptionsThatFollowItAndIsStoredOnceIfItsFileGrowsThem`.

**Cost.** Such an exporter that sends no options is an hour late, once. If flows were imported without their options, a second import of their file reports other values, and exits with 1, until `--replace` corrects them.

**What remained at first.** These are still stored as if their exporter had no options:

- A collector's flows beyond the first 200,000. A full held area would lose the flows of a busy exporter that has none, and stop the followers.
  `FirstOptionsTest.aCollectorGuessesNoTimeHoweverManyFlowsComeFirst` was expected to fail.
- In a file whose options come from another port or domain: running totals, and flows beyond the first 50,000.
- A collector's flows with dates that name no sampler. Nothing tells them from an unsampled exporter's, and their `sampling` is NULL, which means unknown.

**Attempt to break it**, by an independent model tester of the fixes. An exporter that fell silent left its flows held. The collector's clock now ends the hour too: `aSilentExportersWaitEndsByTheCollectorsClock`.

**Attempt to break it**, by an independent model tester of the fixes. An import dated a flow by a later boot, if a hole hid the restart or the newer file came first.
Across missing messages, a boot time after a flow's export is now refused, and the flow is held. Nor is the rate of such a later run taken from further on in a file.
In `FirstOptionsTest`, `aFilesFlowGetsNoOptionsFromAfterARestartThatAHoleHides` and `anOlderFileIsNotDatedByTheBootInANewerOne`.

## The last fix

Now [the operator states what an exporter does not](../exporter-settings.md), with `times` and `sampling`. Without them, each of those flows is a doubt, or stops an import.
`FirstOptionsTest.aFlowThatFindsNoRoomToAwaitItsBootTimeIsStoredWithADoubt` and `ExporterOptionsTest.flowsThatWereStoredBeforeAnExportersFirstRateComeIntoDoubtAlsoAfterARestart`.
