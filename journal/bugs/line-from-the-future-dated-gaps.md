# One line from the future made a gap of years

**Fixed.** A needless gap. A model tester found it, at 4152a8b68.

**How it showed.** A followed file had one line that was dated nine years ahead, and later a malformed one. Its gap lasted until 2036.

**Cause.** Gaps were dated from the highest time so far, in the parser and in the file's bookmark.

**Fix.** A time over 26 hours ahead of the peer's clock no longer counts as the highest, unless there is no other. The file's last change was not used, since a copy can give it any value.

**Test.** `LossesTest.aLineFromTheFutureDatesNoGap`.

**Cost.** None.
