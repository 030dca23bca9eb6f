# The roster's records, and its keys

## Records that converge without a log

There is nobody to put records in order, and some depend on others: a move is signed by a key that a
later record may replace. If a record's validity depended on what a peer had seen, peers would differ.

So the unit is one site's records together, at most one of each kind, and they are judged against the
charter alone. Two such sets merge by keeping the higher admission, with only the move and the
resignation that belong to it, and any expulsion. Order cannot matter, and one site's records do not grow
with its history. The roster itself does grow, by every site that has left: see [few-founders.md](few-founders.md).

We considered letting a site sign its own next key. A thief could do the same, and a lost key needs
stewards anyway, so there is only one way: a new admission. That also lets a resigned site return.
Generations come from the clock, at least one above the last, so that a site which has lost its files
still makes a record that wins. A clock that is behind can only make a record lose.

Founders are written into the charter and have no records. A charter without founders would have been
neater, but two newcomers could then each take themselves for the whole pact.

## Thousands of rosters in one process

The simulator holds 10,000 peers, and each sees every join. A roster is 64 immutable buckets, so a
change copies one. Buckets, rosters and checked records are interned by digest, so peers that agree
share one object, and a signature is checked once in a process. With 10,000 founders and 200 joins,
taken in differing orders, a change cost each peer 0.6 µs. We did not build the plain version that
copies everything.

Records on a peer's own disk are trusted behind a checksum. For 3,000 admitted sites (510 bytes each),
checking the signatures takes 410 ms of CPU, and reading them without that takes 18 ms.

## Which library signs

Every query is verified at every site, and every contribution is signed and verified, so this is on
the query path. Thread CPU for a 200-byte message, on a shared and busy machine:

| Ed25519 | sign | verify | first use |
| --- | --- | --- | --- |
| Amazon Corretto's native provider | 10 µs | 42 µs | 220 ms |
| Bouncy Castle | 36 µs | 85 µs | small |

An earlier trial had put the JDK's own at about 800 µs for either, so it was not tried again. From that
trial we expected the native library to verify three times as fast as Bouncy Castle, and it is twice.
Its loading time is repaid after about 2,000 queries. It is built for one platform, so Bouncy Castle
stays as the fallback, and a test holds the two to the same signatures.
