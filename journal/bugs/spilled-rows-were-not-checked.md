# Spilled rows were never checked, so a failing disk gave a wrong answer, a 422, or a crash

**Fixed.** Wrong answer. It was V1 in the review of f9e5d496.

**How it showed.** Two sites spilled to a volume whose writes fail, and were short of memory. On XFS, 2 of 1,330 answers were wrong, and 127
sound questions got a 422. On ext4 the peers ended with `SIGBUS`.

**Cause.** Spilled rows were read through a mapping, with no checksum. A page that was never written came back as zeros, and a failed read was a signal.
Rows were signed after they had been read back, and rows that did not parse were blamed on the query or on their sender.

**Fix.** `SpilledBytes` keeps a checksum of every 32 KB that is spilled. Whatever computes on spilled rows, hashes them or sends them reads them from
the file, off the loop, and checks them then. That covers the relatives: a site's own large contribution, and a reducer's output. A mismatch or an error
is a `PeerFault`, so an aggregator or reducer resigns, and a site is missing as `failed`. A spilled contribution is no longer cached for later queries.
Nothing is synced, since the checksums show a lost write as well.

**Test.** `SpoolTest.rowsThatTheDiskHasLostAreThisPeersFaultAndAreNeverRead`, which fails without the fix.
On the failing volumes, 173 of 173 answers were then exact, and no peer ended. Two earlier runs are void, since the machine had run out of memory:
one had 97 exact answers and four timeouts, and the other could not be set up.

**Cost.** Reasoned: each reading of spilled rows takes a copy and a CRC-32C. Pieces now share files of 16 MB, which stay open until all their rows
are unused. No format or message changes.

**Attempt to break it.** While six clients asked four real peers, the open spill files of two were zeroed in places or cut short 1,154 times. All 97 answers were exact, and no peer ended.
In 21 of them one of those two sites was missing, mostly as `unreachable` and not as `failed`. By reading, nothing in the engine or the dataflow reads spilled rows except through `SpilledBytes`.
