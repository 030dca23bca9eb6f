# The ID of a large answer could not be fetched over a thin link, though every replica was up

**Fixed.** Owed answer. It was D4 in the review of f9e5d496.

**How it showed.** At a site with 20 Mbit/s, each fetch of a copy of 4 MB got a 503 after 8 s, in which the site was sent 30 MB.

**Cause.** A look-up asked more replicas every 300 ms, even while bytes were arriving. All 16 then sent whole copies over the one link, and none
arrived within the fixed 8 s. Repair had 16 whole copies in flight, with a fixed 120 s for each.

**Fix.** A holder now only describes a copy of over 64 KB, also in a search of its cell. `Fetching` and `RepairFetcher` then take the file from that one
holder in parts, which it reads straight from its disk. There is no time limit: a holder is given up after 15 s without a part, or 3 s if it is suspected.
The 8 s apply only to the search. A fetch also leaves its first four holders if they are slow, so that one which trickles cannot hold it.

**Test.** `LargeAnswersTest.aLargeAnswerIsFetchedOnceOverALinkOnWhichItTakesLong` and `aWipedSiteCatchesUpOnCopiesThatTakeMinutesOnItsLink`, which
fail without the fix, and `aFetchGoesOnWithAnotherHolderIfOneIsDamagedAndOneStopsMidway`.

**Cost.** Measured: the fetch above takes 2.7 s, and 4 MB. Reasoned: a copy of over 64 KB takes at least one more round trip. Below about 0.7 Mbit/s a fetch
loses 12 s to its first four holders. A holder does not check a large file as it serves it, so it finds damage only when it next scrubs that file.
The request and the reply have new fields. A holder of an earlier build still sends the copy whole.

**Attempt to break it.** Real peers of f9e5d496 and new ones fetched copies that they lacked in one pact, and got the same bytes. In the simulator, a holder that overstated
a copy and sent it slowly held the fetch up: see [that bug](slow-sender-held-the-room-for-answers.md).
