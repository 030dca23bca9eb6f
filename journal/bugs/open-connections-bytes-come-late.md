# An open connection's bytes are in no sum until it ends

**Open.** A sum that is too low, with no doubt. It is what is left of [open connections that were in no answer](open-connection-is-in-no-answer.md).

**How it shows.** A FortiGate reports 5 GB so far. The connection is found, with no bytes. They come with its end, and are dated by its start.

**Two designs that count them were built.** In both, a report gives a row of what it adds, dated from the report before, and the end gives the rest.

The first, 750a7e07d, kept its entries among a collector's running totals, and let just one end close each. A model tester got wrong bytes from it in six ways within 15 minutes:

| what happened | result | cause |
| --- | --- | --- |
| Reports came again after 11 minutes | They counted again | A collector's entries are forgotten |
| A shipped batch was withdrawn, and sent again | 7,000 or 1,000 bytes for 4,000 | A collector's entries outlast a withdrawal |
| An address was erased, and its archive imported | The end came back | No erased row had the end's own time |
| Two pings overlapped | 34,500 for 22,500 | Neither end fitted the joined entry |
| One of two sensors ended a connection early | 15,100 for 7,100 | The other's reports were read back as ended |
| The import of an interim report was undone | 1,000 for 4,000 | The end was known by its hash |

The second, 1bf9bbaa0, keeps one signed balance for each connection. Reports raise it, any end that overlaps lowers it, and each entry is withdrawn with its batch.
It passed the tester's scripts for the last five of those, and 120 seeded histories with overlaps, shuffles and withdrawals. Two of the first 60 had found a further fault in it.

**Why that lost.** No tester had tried it yet, and by reading it can still double bytes: an end is held, an earlier report comes afterwards, and the end is then stored. A sum that is late was judged better than one that may stay wrong.

**Likeliest fix.** That second design, once a held end also settles the balance as it is released.

**Test.** `OpenFlowsTest.anOpenConnectionsBytesAreCounted`, which is expected to fail.
