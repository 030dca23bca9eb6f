# One liar changed an answer through carries that its checker did not compare

**Fixed.** Wrong answer. A model tester found it, in an attempt to break [the checking of every step](one-liar-changed-large-answers.md).

**How it showed.** One patched peer among six gave its steps' true rows, but packed a carry, which is the upper half of a number of 128 bits, beside NULLs, texts and doubles. A sum of 14,997,343,942 became 6.9 times 10^27, a top three had other networks, and sorted rows came out of order. Each answer said that all its steps were checked, and nobody disputed them.

**Cause.** If the bytes differ, a checker compares the rows. `RowDigests` hashed a carry only beside a whole number that was not NULL, while later steps add, sort and group by any carry. Screening rejects such carries, but only in sites' contributions.

**Fix.** The digest has the carry of every value, and so all that `BatchReader` gives a later step, except [the sign of a zero](sign-of-zero-is-not-checked.md).

**Test.** `RowDigestsTest.aCarryIsADifferenceWhereverItStands`. With the same liar, real peers now give no wrong answer, and name it. It can still make a sum overflow before its step is checked, and so fail the question.

**Cost.** Eight more bytes are hashed for a NULL, a text or a double, and only when the bytes differ.
