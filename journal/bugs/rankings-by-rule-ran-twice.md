# Most rankings by `rule` ran twice

**Fixed.** Slow. A model developer found it, while counting what the hunt's questions send.

**How it showed.** `top_rules` sends under 5,000 rows, yet it had the longest median wait of all shapes at 3,000 sites: 12 s, where the median question took 5.4.

**Cause.** For an answer with free text, the asker announced at most 1,600 bytes, whatever the `LIMIT`. Over 57 short rows do not fit. The root withheld the finished answer, and the whole query ran again with its true length.

**Fix.** For a `LIMIT` of up to 200, `AnnouncedBytes` announces at least that many rows with short texts, by the columns' types. That is 44 bytes for a row of `top_rules`, which has 28 at 72 sites. On 768 real sites it was then no longer among the sixteen slowest shapes.

**Test.** `DisclosureTest.aShortAnswerWithFreeTextIsCheap`.

**What it cost.** A ranking that would have fitted in 1,600 bytes can be charged more: a top 50 of rules 2,200, and more still in proportion if it does not fill its `LIMIT`. One that did not fit is charged less, since it pays for one run. Longer texts still take a second run.
