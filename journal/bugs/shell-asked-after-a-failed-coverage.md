# The shell asked after a failed `\coverage`, and a failed script exited with 0

**Fixed.** Wrong terms. An independent model tester of the connectors found it.

**How it showed.** After `\coverage 95%`, which is an error, the next question was answered under the default 0.9. A piped script whose statements failed exited with 0.
While local, a mistyped `\lcoal` advised giving `\local` again, which switched to the whole pact.

**Cause.** Only a failed change of scope held questions back. Nothing remembered a failure. `\local` is a switch, and whoever is told that the scope is in doubt cannot know which way it will turn.

**Fix.** A failed or misspelt change of the coverage holds questions back too, until `\coverage` succeeds. While the scope is in doubt, `\local` always means this site's own logs, and the advice names `\only` for the pact.
Without a terminal, the shell exits with 1 if anything failed. It still goes on after a failure, as it did. A failed `\deadline` holds nothing back, since no deadline lets a worse answer pass.

**Test.** `ShellIT.nothingIsAskedAfterACoverageThatFailedUntilItIsGivenAgain`, `followingTheAdviceAfterAMistypedLocalNeverWidensTheScope` and `aScriptFailsIfAnyOfItsStatementsDoes`.

**Cost.** A script that counted on exit status 0 after a failure now gets 1.
