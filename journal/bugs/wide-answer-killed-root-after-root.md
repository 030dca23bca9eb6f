# An answer that was too large killed its root, and then each successor

**Fixed.** Crash or hang. It was X3 in the review of f9e5d496.

**How it showed.** Forty columns of `repeat('x', 10000)` over 20,000 rows exhausted the root's heap. The query then went to the next
owner, until eight of eight peers were dead.

**Cause.** `JsonRows` compared the answer's size with its limit only after a whole run of rows. A run holds a repeated text once, so a
small run was written out as gigabytes.

**Fix.** The size is checked after every value and every element of an array, and a long text is measured before it is written. An
array's elements are no longer all unpacked at once. The outputs of one replay share one limit, where each had its own. The rows that
leave DuckDB were limited for each column, and now are for all columns together.

**Test.** `RuinousQuestionsTest.anAnswerIsMeasuredWhileItIsWritten`, which runs out of heap without the fix.

**Cost.** A text of over 65,536 characters is encoded twice (reasoned). A replay shows at most 48 MB of rows in all.

**Attempt to break it.** Up to 1,600 columns that repeat a list's cell of 7 MB, long arrays and aggregates, and sixteen oversized answers at
once were run against a real peer with a heap of 682 MB. Each question ended with an error, and the peer lived.
