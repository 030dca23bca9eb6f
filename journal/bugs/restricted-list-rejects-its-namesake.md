# A restricted list turns down a question that does not read it

**Fixed.** A needless refusal. A model tester showed it at 4152a8b68.

**How it showed.** Once an amber list `scanners` was added, a question with a `WITH` query or a column of that name got a 400. A running standing question became `invalid_query`.

**Cause.** `NamedLists.readBy` goes by words.

**Fix.** The words only say which lists to offer the planner. One that the question's sites may not see is offered as *barred*, without its rows, and the binder rejects the question where a name resolves to it.
To bind the SQL once more before attaching lost on paper, since that would parse on the thread of the HTTP port.

**Test.** `NamedListsTest.aRestrictedListLetsAQuestionBeThatOnlySharesItsName`, which had been expected to fail. It and the tests of the labels now plan the question.

**Cost.** A question that does read such a list is rejected only once it is planned, and so appears in the log of questions.

**Attempt to break it.** A model tester had a red list rejected in every form that reads it.
