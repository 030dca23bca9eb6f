# An older answer's manifest passed for the fetched one's

**Fixed.** Wrong answer. An independent model tester of the clients found it, at 6c7137c4. 3acf31bf has it too.

**How it showed.** After `SELECT * FROM muster_answer('ID')`, `muster_manifest()` named no missing site, though that answer lacked one. It described the connection's earlier question.

**Cause.** Only asking set the connection's last answer. A question that was rejected for its `muster_coverage()` also left the old one in place.

**Fix.** Showing an answer makes it the last one, even if its fetch fails. A question clears the last answer before anything can reject it.

**Test.** `PostgresServerTest.anAnswerThatIsShownBecomesTheLastOne`.

**Cost.** None.
