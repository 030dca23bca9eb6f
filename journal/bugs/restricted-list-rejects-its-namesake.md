# A restricted list turns down a question that does not read it

**Open.** A needless refusal. A model tester showed it at 4152a8b68.

**How it showed.** Once an amber list `scanners` was added, a question with a `WITH` query or a column of that name got a 400. A running standing question became `invalid_query`.

**Cause.** `NamedLists.readBy` goes by words.

**Likeliest fix.** Check the labels of the lists that the bound plan reads.

**Test.** `NamedListsTest.aRestrictedListLetsAQuestionBeThatOnlySharesItsName`, which is expected to fail.
