# A shipper's equal batches counted once, and its records twice if it cut them anew

**Known limit.** Wrong answer.

**Cause.** A retry was known only by its batch's content. A flood of equal lines gives equal batches, and all but the first were dropped. A shipper that
restarts sends its unconfirmed records in other batches, and all were stored.

**Fix.** Each record's hash is kept, as for files (`ShippedRecords`). A record that repeats one of the same sender is held. So is an equal batch,
unless a clock moves on within it, or counts fractions of a second. Three tests in `ShippersIT` show this.

**The limit.** In each row, the two histories give the same requests at the same times.

| one history | the other | taken for |
| --- | --- | --- |
| A reply is lost, and the batch is sent again | Equal events happen in one millisecond, or at two nameless devices that share a token, and fill equal batches | A retry. Otherwise every retry would be held |
| A line without a time is sent again in another batch | The same packet comes again later, as a poll does | New, if it is bare and comes in a later second. Otherwise every poll would be held |
| A restarted shipper reads a line again, and stamps it anew | The shipper reads an equal line that follows it | New. Otherwise a stamp would not keep retried packets apart |

A wrapped line without a time is sought only in the last hour. That bound is one of cost: the hashes have no index, and a search of all would take two seconds
a batch for each 100 million.

`ShippersIT.anEqualBatchOfOneMillisecondIsTakenForARetryAndALineWithoutATimeForANewOne` pins the first two rows, and `aShippersOwnStampTellsEqualLinesWithoutATimeApart` the third.
