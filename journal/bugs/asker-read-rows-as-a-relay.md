# The asker relayed, and could read, all of another site's rows

**Fixed.** Security. An independent model tester of the guards found it, at 6c7137c4.

**How it showed.** Of six sites, two had their link cut. Their relay asked those two and itself a question with a one-row answer. All 20,000 records of one site were then in its memory, for the price of two rows, and that site's log did not name it.

**Cause.** Routes are chosen below the policy. Only `Delivery` asked about a relay, and only before its first chunk. A site that was its own aggregator pushed its rows on by any route.

**Fix.** Relayed requests and replies are [encrypted end to end](../encrypting-relayed-frames.md). On the way to a peer of 0.2.0, each sending of rows asks whether the log names the relay. The asker is never allowed merged rows, and pays for all of a contribution.

**Test.** `LoggedReadersTest`, `CallsTest.aRelayCanReadNeitherARequestNorItsReply`.

**Cost.** About 80 bytes and one encryption for each relayed frame, and one round trip before two peers' first relayed call. Rows for a reducer of 0.2.0 wait while the only known way to it is through the asker.
