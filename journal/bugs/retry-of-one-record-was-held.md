# A shipper's retry of one record was held

**Fixed.** A broken promise. An independent model tester of the fixes found it. It came with [the fix for equal batches](shipped-records-counted-wrongly.md), and was never released.

**How it showed.** Without an `Idempotency-Key`, the retry of a batch of one record got another reply, and left a held record. A quiet site's batches are mostly such.

**Cause.** Every batch within one instant was taken for a possible flood.

**Fix.** An equal batch of one instant is judged by what it shows:

| the batch | is |
| --- | --- |
| has equal records in it, as a flood has | held |
| has offsets, or its shipper's stamps in microseconds | a retry |
| has only whole seconds, or no time | held |
| comes on a connection that has carried its 200, so that its sender has no cause for a retry | held |
| has fractions of a second, and comes on another connection | a retry, as in a file |

**Test.** `ShipmentTest.theRetryOfOneWrappedLineGetsTheFirstReply` and `oneBareLineThatComesAgainIsHeldOnlyIfItsClockCountsSeconds`. `ShippersIT.eachShippersBatchOfOneInstantIsStoredOnceHoweverOftenItIsSent` and `aFloodThatIsSentLineByLineIsNoRetry`.

**Cost.** Two equal bare lines of one millisecond count once if each is sent alone, on a connection of its own. Those are the very requests of a retry. The manual's syslog-ng, Vector and Fluent Bit stamp each line, so they cannot send them.

**Attempt to break it**, by an independent model tester of the fixes. A stamp that was padded with zeros, or any member named `received`, passed for microseconds, so an acknowledged equal line was dropped. Now the digits after the millisecond must be neither 000 nor 999: `ShipmentTest.aCoarseStampDoesNotMakeAnEqualLineARetry`. So up to one true retry in 500 is held.

**What remained at first.** The two bare lines: `ShipmentTest.twoEqualBareLinesOfOneMillisecondAreBothKept` was expected to fail. Keeping the second means holding every such retry too, which was this bug.
Holding it while giving the first batch's reply was built too. Both lines were then kept, but a true retry again left a held record, and so a false gap (`oneBareLineThatComesAgainIsHeldOnlyIfItsClockCountsSeconds`),
and the reply no longer told of what was held. The two histories have the same requests on the same connections, so only the sender can tell them apart, by an `Idempotency-Key` or an offset.

## The last fix

[Such text is now held](../text-with-two-meanings.md), whatever its fractions or its connection, and it gets the first reply. In `ShipmentTest`: `twoEqualBareLinesOfOneMillisecondAreBothKept` and `oneBareLineThatComesAgainIsHeldAndGetsTheFirstReply`.
