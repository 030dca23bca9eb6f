# Sites that left together took the last copies of answers with them

**Fixed.** Lost data. It was D11 in the review of f9e5d496.

**How it showed.** One file of expulsions reduced a pact of 48 to 8. No disk was lost, but some IDs could never be fetched again.

**Cause.** A departure had no handover. Links to a departed site close within a second, and repair takes 20 to 60 s.

**Fix.** Before a peer publishes resignations or expulsions, `Departures` has each leaving site offer its copies to the members that will be their replicas, and waits until a majority of those hold them. After 5 s half will do, so that one of two cannot keep a site in the pact. That also serves departures in quick succession, and founders that retire from a pact that has just grown.
A site that is itself leaving says so and is passed over, which serves resignations at several peers at once. Successors delete no spare copy on the receipt of a site that has handed copies over, and sites that could be a new answer's only holders decline it. After 15 s the file is refused with a 503 while the copying goes on, unless all that is unfinished is one expelled site that says it has no last copy, or shows no sign of handing over. A site that is silent for 3 s is not waited for, since removing it is the word that it is gone. The simulator now closes a departed site's links.
A leaving site offers the publishing peer whatever all its successors decline. It says every 5 s how far it has got, so a lone expulsion is held back while its last copies are on their way, or find no room.
A peer that publishes its own expulsion has no such exception, since it need not distrust itself.
A site that pretends to be handing over looks just like one that is slow. So the operator decides: `muster pact publish --skip-handover` removes it at once.
A handover also used to count as finished when every successor was out of reach, though they could be back in time to take the resignation. It no longer does.

**Test.** `DeparturesTest`. Nine of its tests fail without the fix, and the others hold that a departure cannot be blocked. `theAnswerOutlastsExpulsionsOneByOneWhileThoseWhoStayHaveNoRoom` and `thePublisherTakesWhatNoSuccessorOfAnExpelledSiteHasRoomFor` fail without the publisher's part.
`theLastHolderIsNotExpelledAtItsOwnPeerWhileThoseWhoStayHaveNoRoom` fails if a peer lets itself go unfinished.
`theAnswerOutlastsExpulsionsOneByOneThatAreQuickerThanItsCopying` and `aHandoverIsNotFinishedWhileEverySuccessorIsOutOfReach` fail without the last two parts, and `JoiningIT.anOperatorCanSkipAHandoverThatDoesNotFinish` tests the way out.
The second of those replaces a test's demand that the handover in a pact of two be finished while the other site is down, which is that very bug. The resignation itself never went through without the other site.
One test demanded that a site with the last copy of an answer could resign from a full pact, which loses that answer. Its replacements demand that it can if others have its answers, or once its peer is stopped.

**Cost.** Three reasoned costs. Publishing a departure takes up to 15 s longer, in which an expelled site knows what is coming and is still a member. A large
archive needs several attempts. For a minute after a handover by most of a pact, new answers may be refused. There are two new calls, `hand-over` and `take-over`. A
running site of an earlier build does not answer them, so it must resign at its own peer, or be expelled by itself.
An expulsion at the expelled site's own peer waits as long as a resignation would.
A running site cannot resign while most of its successors lack some of its answers and have no room, and a successor that has declined a site's copies tries again only after a minute to an hour.
A hostile site can hold back its expulsion until the operator adds `--skip-handover`. The expulsion of a single silent site takes 3 s longer. A reply has a new field.

**Attempt to break it.** In the simulator, resignations finished in pacts of one, two and three, also with another site down. Three attacks worked, and are mended: holders resigned one by one from a full pact, a member that stalled kept another in a pact of three, and a member that called `take-over` again and again kept spare copies from being deleted.

**Another attempt**, by an independent tester of the core, on cb597307. Five of seven real peers resigned at once, under questions and a flapping cut, and all
41 answers survived, as did 40 whose last holder resigned just as a cut healed. Two attacks worked: in a pact of two, a site resigned with the last sound copies
of 20 answers, whose files had rotted unnoticed at the other, and two single expulsions from a pact of three lost all 8 answers while the third site was
fetching them over a thin line.

**Another attempt**, by an independent tester, on c2c25f2e. With a full disk at the one site that stayed, the last holder's expulsion was held back there, and
went through without loss once room was made. Published at the expelled site's own peer, it went through and lost the answers. That is mended.

**Another attempt**, by a further independent tester. On a27610ec, with a full disk at the one site that stayed, the last holder's expulsion at its own peer was
held back, and so was its resignation. Stopping that site, or stalling it before or during the publication, lost no answer.

**Another attempt**, by an independent tester, on 57565583. A real pact of five shrank to one by two resignations and the expulsions of a running and a dead
site, and an answer from before its upgrade could still be fetched. Thin links and full disks were not tried again.
