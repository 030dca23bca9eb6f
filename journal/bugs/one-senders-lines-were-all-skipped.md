# One sender's lines were all skipped in silence

**Fixed.** Lost data. A model tester found it, at 4152a8b68.

**How it showed.** One of two firewalls on a port had rsyslog forward its log under the tag `ufw-log`. None of its 1,000 lines was stored, and there was no gap or problem.

**Cause.** Another program's tag makes a line a quotation, since sshd logs what strangers choose. Skipped lines were counted only for the whole port.

**Fix.** [The senders' records](../senders-records.md) count them. A sender with five such lines and no row has the gap `malformed`. An address with 20 lines of any kind and no row is a problem, as a token already was.

**Test.** `RelayHistoriesTest`, and `ExportersTest.anAddressWhoseLinesGiveNoRowIsNamedUntilOneDoes`.

**Cost.** A stranger who has such text logged five times, by a host that logs no packets, causes a gap. He causes no row.
