# A site that was restored with an earlier key, and admitted again with it, was counted without its later batches

**Fixed.** Lost data. It was found by an independent tester of the operator's tools.

**How it showed.** A site was backed up, replaced its key, and confirmed 300 more rows. Its machine was lost, and the backup brought back the earlier key, with which the stewards admitted it again.
It reported no problem, and was counted with 100 of its 400 rows. One member still had a note from the time of the earlier key, as a former witness does in any pact that has grown.

**Cause.** The roster forgets a replaced key, so a site takes its witnesses' word for older notes once after its key has changed. It told that by comparing its key with the one of its last check, which was the same again.
So it dropped every note that the key in between had signed, and the one stale note kept it from finding that nobody remembered it.

**Fix.** The site records the generation of its admission at its last check, and no longer the key. Every admission raises that.

**Test.** `RecoveryTest.soDoesOneThatIsRestoredAndAdmittedAgainWithAnEarlierKey`, which fails without the fix.

**Cost.** Reasoned: a site that is admitted again with the same key, or is upgraded after it has had a new one, takes its witnesses' word once more. A witness that lies then can cost its operator one `muster site accept-loss`.

**Attempt to break it**, by an independent tester of the witnesses. A real site was restored with its earlier key, and its new admission was published at
another member, so that it learnt of it only after its start; it was recovering, and never counted. A site that had changed its key under f9e5d496 raised no
false alarm in a rolling upgrade.
