# On the PostgreSQL port, preparing a question did not count against its deadline

**Fixed.** Broken promise. An independent model tester of the core saw it with seed 7368 of the check of promises.

**How it showed.** While 34 sites started on full cores, three 503s came 1.4 to 2.4 s after their deadlines. All were asked on the PostgreSQL port. The peers' own logs count 0.6 to 1.6 s less than the clients did.

**Cause.** The deadline began when the question was handed to the pact. Reading it was not counted, and describing and binding each had a whole deadline of their own. Describing waited for an earlier answer without regard to any.

**Fix.** One stopwatch runs while a statement's messages are handled, and each step gets what is left. It stands still between messages, since a client may prepare long before it executes.

**Test.** Two cases of `PostgresServerTest`, with a slow fetch. The run itself was not repeated, so [how much of its delay this removes is unknown](../unexplained-failures.md).

**Cost.** A question that is slow to prepare has less time in the pact. A pause of the process during that work can be taken off twice, by at most a second.

**Checked.** An independent model tester tried late execution, slow readers, COPY, pipelines, cursors and a frozen site, and found nothing. Slow preparing was not provoked.
