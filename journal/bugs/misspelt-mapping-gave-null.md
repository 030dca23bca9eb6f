# A misspelt mapping of an optional column gave NULL in silence

**Fixed.** Wrong answer. An independent model reviewer of the known limits showed that it has a fix, at 6c7137c4.

**How it showed.** A shipper sent JSON lines with `rule=polcy` in its map. It got a plain 200, each row's `rule` was NULL, and the source had no trouble. A followed file did the same.
Some columns fare worse: without `packets` a flow has 0, and without `reply_bytes` and `reply_packets` it has no reply. A record without its `action` [is refused](missing-action-made-a-denial-a-flow.md).

**Cause.** CSV and Parquet have a header, and a name that it lacks stops the import. JSON has none, so its parser notes which fields it has met. Only `muster import` asked it.

**Fix.** While a map names a field that no record of its token or source has had since the peer started, the source reports it, and `UnmappedRecords` holds its records.
A `Settlement` releases them once that very map has matched. After a correction they stay held, as a gap, until the operator [drops them and delivers them again](../../docs/formats.md#correcting-a-map).
Dropping them forgets the hashes of the file's batches that had nothing else, or the import would call them stored.
A pattern's files are judged together. A shipper's 200 also names the mappings that found nothing in that batch.

| option | verdict |
| --- | --- |
| Refuse a batch in which no record has the field | A shipper drops it, or sends it for ever, so one batch of pings would be lost or stop the rest |
| Store, and report at once | 0.2.0 did. Answers were wrong meanwhile, with no warning, and a site keeps no lines to mend the rows from |
| Hold, and parse again under a corrected map | Built and deleted. An independent model tester of the fixes broke it: another log on the same token passed for the correction, which gave 100 packets of 1,100, and a field that came after 5,000 records released nothing |
| **Hold, and release under the same map only** | Chosen. Answers warn of held records, and a field that is only rare can be marked with `field\|:` |

**Test.** `ShipmentTest.onlyTheVerySameMapReleasesRecordsThatAwaitAField` and `recordsUnderAMisspeltMapCanBeDroppedAndShippedAgain`, `SourcesTest.aFileUnderAMisspeltMapIsHeldAndCanBeDroppedAndImported` and `aRareFieldReleasesTheRecordsThatAwaitedIt`, and two tests of `ShippersIT`.

**Cost.** A correction needs the original records. Released rows [cannot be replaced, and take two withdrawals](withdrawn-released-rows-count-as-stored.md).
With a rare field that lacks `|:`, records are held after each start until it comes. A mistake that is left for a million records fills the held area, and sources that must hold then wait.
An import is unchanged: it stores the rows, exits with 1, and names `--replace`. A misspelt name is not noticed if it has an alternative that matches, or a constant.
