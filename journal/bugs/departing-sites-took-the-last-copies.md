# Sites that left together took the last copies of answers with them

**Partly fixed.** Lost data. It was D11 in the review of f9e5d496.

**How it showed.** One file of expulsions reduced a pact of 48 to 8. No disk was lost, but some IDs could never be fetched again.

**Cause.** A departure had no handover. Links to a departed site close within a second, and repair takes 20 to 60 s.

**Fix.** Before a peer publishes resignations or expulsions, `Departures` has each leaving site offer its copies to the members that will be their
replicas, and waits until a majority of those hold them. That also serves departures in quick succession, and founders that retire from a pact that has just grown.
A site that is itself leaving says so and is passed over, which serves resignations at several peers at once. Successors put off deleting spare copies,
and sites that could be a new answer's only holders decline it. After 15 s the file is refused with a 503 while the copying goes on, unless all that is unfinished is one
expelled site. A site that is silent is not waited for, since expelling it is the word that it is gone. The simulator now closes a departed site's links.

**Test.** `DeparturesTest`. Five of its tests fail without the fix, and two hold that a departure cannot be blocked.
`theAnswerOutlastsDeparturesOneByOneWhileThoseWhoStayHaveNoRoom` and `aMemberThatStallsCannotKeepASiteInAPactOfThree` show what is open.

**Cost.** Three reasoned costs. Publishing a departure takes up to 15 s longer, in which an expelled site knows what is coming and is still a member. A large
archive needs several attempts. For a minute after a handover by most of a pact, new answers may be refused. There are two new calls, `hand-over` and `take-over`. A
running site of an earlier build does not answer them, so it must resign at its own peer, or be expelled by itself.

**Still open.** A site that leaves alone is let go even if nobody has room for its copies, so if every holder of an answer leaves in turn while the other
disks are full, the answer is lost. In a pact of three, a member that stays connected but never takes copies over keeps another from resigning.

**Attempt to break it.** In the simulator, resignations finished in pacts of one, two and three, also with another site down. The two cases above broke the
fix; they are not mended, because the plain cure for each makes the other kind of harm (a lost answer, or a site that cannot leave) more likely.
By reading only: `hand-over` needs signed proof of the departure, but any member can call `take-over` again and again, and so keep spare copies from being deleted.
