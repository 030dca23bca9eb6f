# An FTD's file of 0.4.0 is held when it is imported again

**Open.** A needless hold. Nothing is lost or doubled.

**How it shows.** Release 0.4.0 imported a file, and skipped its events. The file is imported again, and its teardowns are held as `repeated_records`.

**Cause.** Events are records now, so the teardowns between them have other numbers, and the two readings do not agree line for line.

**Not built.** Giving an import's events a log of their own. A follower's are numbered with the other lines, so importing a followed file would be held in its place.

**Test.** `OtherFormatTest.aFileWhoseEventsWereOnceSkippedHoldsNothing`, which is expected to fail.
