# A followed ASA log stored outbound connections as inbound after a failure, a rotation or a restart

**Fixed.** Wrong answer. An independent model tester of the connectors found it, at 045c16adf.

**How it showed.** 52 outbound connections were built, and the disk was then full for 6 s. 51 teardowns were stored with the server as their
source.

**Cause.** The connections were in the parser, and each opening of a file made a new one.

**Fix.** A followed source has one memory of connections for all its files, as a syslog source has. It is saved before a bookmark moves, and
has the closed connections too, since their rows may have been refused.

**Test.** `PatternFollowerTest.anAsasConnectionsOutlastTheReadingOfAFile`.

**Cost.** One more write, of up to 1.2 MB, with each batch of an ASA's log. A syslog source's or shipper's saved memory may be twice as
large.
