# A scoped answer did not name a ready site

**Fixed.** Wrong answer. An independent model reviewer of the known limits found it, at 6c7137c4.

**How it showed.** A hospital was cut off while another joined, and was asked about hospitals just before the cut healed. It answered "1 of 1", and counted 0 for an address that the newcomer had.

**Cause.** A newcomer is ready once a majority knows it, so an answer that covers most of the pact hears of it. A scope's sites need not include any of that majority.

**Fix.** A question by kind or region looks for its root only after a roll call has read a majority's rosters. Comparing rosters with the answer's replicas is exact only in a small pact. A roll call beside the query would have to start it again, which sites take for a replay. Neither was built.

**Test.** `ScopedAnswersTest.nameASiteThatJoinedWhileTheAskerWasCutOff`.

**Cost.** One roll call before each such question, which every member attends and a stalled one can delay. Questions that come together share a round. Without a majority it is refused. A question that names its sites pays nothing.
