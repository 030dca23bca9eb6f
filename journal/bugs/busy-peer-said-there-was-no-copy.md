# A busy peer said that no copy of an answer could be reached

**Fixed.** Broken promise. `checks/crowds` found it, on busy cores.

**How it showed.** Of 200 exports of one large answer, 16 got a 503 after two minutes: "No copy of this answer can be reached". Two of its three holders were up, and one was the asked peer.

**Cause.** A fetch that had found a copy waited two minutes for room, and then ended like one that had found none.

**Fix.** It ends as a 429, which says that the peer is busy. That holds for all that fetch: exports, replays, `muster_answer` and the PostgreSQL port.

**Test.** `LargeAnswersTest.aFetchThatGetsNoRoomDoesNotSayThatThereIsNoCopy`.

**Cost.** None.
