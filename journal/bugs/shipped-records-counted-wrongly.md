# A shipper's equal batches counted once, and its records twice if it read them again

**Fixed.** Wrong answer. An independent model reviewer of the known limits showed that it has a fix, at 6c7137c4.

**How it showed.** A shipper that stamped its lines anew after a crash gave 1,600 rows for 1,200 packets. Of three equal batches of one millisecond, two were confirmed and dropped.

**Cause.** At first a retry was known only by its batch's content. Then each record was hashed, but with the shipper's stamp, and a batch with a fraction of a second was taken for a sure retry. Both were called limits, since the other reading looks alike. That overlooked holding.

**Fix.** A record has a second hash, of what lasts: the line and its offset, or the line alone if it has a time, or a JSON record without its unread stamps. It is held if either hash is known, so stored hashes stay good. An equal batch is a sure retry only if a clock moves on within it.

**Test.** `ShipmentTest.aLineThatIsStampedAnewIsHeld`, `aJsonRecordThatIsStampedAnewIsHeld` and `anEqualBatchOfOneMillisecondIsHeld`.

**Cost.** 8 bytes for each wrapped record. A retried packet is held if a batch ends between its equal lines and they have no offset. So is the retry of a one-line batch without a key. A line with neither a time nor an offset is still new if its stamp, or its second of arrival, is: otherwise every poll would be held.
