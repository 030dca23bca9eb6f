# An image lost acknowledged old records without a gap

**Fixed.** Lost data. It was a documented limit, which two independent model testers showed at 4152a8b68.

**How it showed.** A site that reached no member imported 500 flows of two days ago, and the command exited with 0. The machine was set back to an image. An answer counted 0 of 500, with no gap.

**Cause.** Witnesses that knew of no lost batch shortened the gap `rebooted` to the hour before the last write. They did so even when their notes showed that the disk was an image, as they do once the site has restarted or stored anything for others since. And the importer and shippers were told that unnoted records were safe.

**Fix.** A disk that is known to have gone back keeps a gap with no start. The edition in its notes shows that, but only ten seconds after it rises, and the tester's case still failed. So the disk also lists its last runs, and a note of any other confirms nothing. Records from over an hour ago are still stored at once, but a shipper gets a 503 for them and an import exits with 1, unless they are noted within ten seconds. A shipper's retry of such a batch is not held as a repeat.

**What stays.** These two histories leave the same bytes everywhere. In one, a machine loses power. In the other, it is imaged at that moment, is cut off before it writes anything that a witness hears of, takes old records, and is set back. A post to `/v1/tables` cannot be refused once it is stored, since its repeat may have no key. Its reply has `Batch-Noted: false`. A followed file is read again.

**Test.** `RecoveryTest.anImageThatItsWitnessesKnowToBeOneHasAGapWithNoStart` and `RebootsIT.oldRecordsOfAnImportOrAShipperAreSafeOnlyOnceTheyAreNoted`.

**Cost.** At a site that is cut off, a shipper stalls at its first old batch, and keeps what follows in its own buffer. Each start writes the incarnation once.

**Attempt to break it.** A model tester shipped old records in a pact of one, before it opened, during a loss, and with the only witness down, also regrouped and across a restart. None was acknowledged unnoted, and none counted twice. An import of fresh records also exits with 1 while any earlier batch is unnoted that may have old ones. No image was tried.
