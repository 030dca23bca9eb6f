# A misspelt mapping of an optional column gave NULL in silence

**Known limit.** Wrong answer. The mistake is now reported with the first batch. Rows that come before it is corrected still lack the column.

**How it showed.** A shipper sent JSON lines with `rule=polcy` in its map. It got a plain 200, each row's `rule` was NULL, and the source had no trouble. A followed file did the same.
Some columns fare worse: without `packets` a flow has 0, and without `reply_bytes` and `reply_packets` it has no reply. A record without its `action` [is refused](missing-action-made-a-denial-a-flow.md).

**Cause.** CSV and Parquet have a header, and a name that it lacks stops the import. JSON has none, so its parser notes which fields it has met. Only `muster import` asked it.

**Fix.** Shippers and followers ask too, after each batch. A mapping whose field no record has had since the peer started is logged, and is the source's trouble, which raises `source_failing`.
That ends with the first record that has the field, or the first batch under another map. Each token is judged by itself, so a sound shipper does not hide another's mistake.
A shipper's 200 also names the mappings that found nothing in that batch.

| option | verdict |
| --- | --- |
| Refuse a batch in which no record has the field | A shipper drops what gets a 400, so a batch of pings would be lost for having no ports |
| Hold such records until one has the field | Sound records would be in no answer meanwhile, and after each restart |
| Report only after so many records or minutes | Any figure is too late for one source, and too early for another |
| **Store, and report at once** | Chosen. A rare field raises the problem too, until it comes or its map says `field\|:` |

**Test.** `ShippersIT.aShippersMappingThatFindsNothingIsReportedAndItsRecordsAreStored` and `aFollowedFilesMappingIsReportedUntilARecordHasItsField` fail without the fix.
`SourceStatusTest.oneShippersMatchDoesNotHideAnothersMistake` has two senders.

**What cannot be told.** With `rule=polcy`, these two histories begin with the same batch, whose records have `policy` and no `polcy`:

1. The operator meant `policy`. The right `rule` is its value.
2. `policy` is something else, and the device writes `polcy` only when a rule has matched. The right `rule` is NULL, and the rows are owed at once.

Muster stores the second and reports the first, which both tests of `ShippersIT` pin. A site keeps rows and not lines, so [withdraw](../../docs/corrections.md) the batches that came too early, and import their records.
As in an import, a misspelt name is not reported if it has an alternative that matches, or a constant.
