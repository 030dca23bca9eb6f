# A mistyped SET left the next question wide

**Fixed.** Disclosure. It was left over from [the second fix of failed changes of scope](failed-set-was-overlooked.md).

**How it showed.** `SETT muster.local = on`, or `/local` in the shell, failed as an ordinary syntax error. The next question went to every site.

**Cause.** An attempt was known only by the word `SET`, or by a backslash.

**Fix.** A failed statement that names a `muster.` term within its first three words is an attempt, unless it is a `SELECT` or a `SHOW`. The shell also takes another shell's prefix, or none, before `local` and `only`. It now applies one test to statements that failed and to those that it dropped after them.

**Not chosen.** Doubting the scope after every syntax error, or after any that has a word such as `region`: a mistyped question is common, and would cost the next one too.

**Test.** New cases of `PostgresServerTest.aTermThatCouldNotBeSetMustBeGivenAgain`, `aCommentOrAStringInAFailedRequestLeavesNoDoubt` and `ShellIT.nothingIsAskedAfterAScopeThatWasGivenAsInPsql`.

**Cost.** A request that contains `muster.` is cut into pieces once more.
