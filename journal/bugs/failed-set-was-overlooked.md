# Some failed changes of scope still sent the next question to every site

**Fixed.** Disclosure, and a needless refusal. A model tester found it while trying [the first fix](failed-set-widened-the-next-question.md), on three real peers.

**How it showed.** After each of these the next question went to all sites:

- `RESET muster.sites; SET muster.sites = 'a' 'b'`, in one request;
- a failing `SET` with a `--` comment before its name, or with the name in other quotes, or `SET kind = 'hospital'`;
- a `SET LOCAL` that `ROLLBACK TO` undid, followed by `ROLLBACK`;
- in the shell, `\x \local`, which psql would take, and `SET muster.local = on;`.

The other way round, a mistyped question got every later one an `MU004` if it had `-- SET muster.local = on` in a comment, or `'reset sites'` in a string or a parameter.

**Cause.** `TermAttempts` matched raw text, and so had its own idea of comments and none of strings. It kept one mark for each term, which the first success removed. The end of a transaction forgot what a savepoint had undone. The shell looked only at a command's first word.

**Fix.** The text is cut by `Lexeme` first, unless a quote is left open. Changes are counted. A rollback keeps the doubt about a savepoint's `SET LOCAL`. The shell looks at every command on a line that failed, and at a `SET` of a scope.

**Test.** New cases of `PostgresServerTest.aTermThatCouldNotBeSetMustBeGivenAgain` and `noRollbackLowersTheCoverage`, `aCommentOrAStringInAFailedRequestLeavesNoDoubt`, and `ShellIT.nothingIsAskedAfterAScopeThatWasGivenAsInPsql`.

**Cost.** A request that contains `set` is cut into pieces once more. A statement without the word, such as `SETT …` or the shell's `/local`, [was still an ordinary error](mistyped-verb-left-the-scope-wide.md) that left no doubt. `\d \only a`, which names no table, still is.
