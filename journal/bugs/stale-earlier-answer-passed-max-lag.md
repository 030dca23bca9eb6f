# A stale earlier answer passed `max_lag_ms`

**Fixed.** Wrong answer. A model tester found it.

**How it showed.** A site's logs had stopped 40 minutes before, and one record was dated five hours ahead. A question that allowed five minutes was refused. One that read an earlier answer of that site was answered, with a count of 0.

**Cause.** The site judged itself by its newest timely record. All others had only the manifest's `newest_record`, which counts every record.

**Fix.** Where the two differ, the site signs `newest_timely_record` too. `Snapshots` judges by it, for aggregators, roots, askers and earlier answers alike.

**What stays.** An answer of 0.4.0 does not have that time. Its newest record may lie after its `as_of` for honest reasons, since an analyst can choose any `as_of`. So it is still judged by `newest_record`.

**Test.** `SignedAnswersIT.aRecordThatIsDatedAheadDoesNotMakeAnEarlierAnswerFresh`. The tester's script passes.

**Cost.** One more field, at such sites only.
