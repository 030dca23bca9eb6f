# Records that waited in a socket during a pause were no gap

**Fixed.** A wrong answer. An independent model tester of the connectors found it.

**How it showed.** A peer was paused for 40 s while IPFIX arrived. A standing question made up its ticks in the second before the records were stored, and never reported some of them.

**Cause.** A listener had a `not_stored` gap only for records that it had read, and that ended as soon as a round of commits began.

**Fix.** A listener notes when its sockets were last empty. If that is over five seconds ago, the time since is a gap, until a round that began after they were emptied is stored. Datagrams are read without blocking, which shows when the socket is empty. Connections are looked at twice a second.

**Test.** `UnstoredRecordsTest.linesThatWaitInASocketAreAGapWhichStaysIfTheyHaveNoTime`.

**Cost.** One more thread for each syslog source. A sender that keeps a socket full for five seconds makes a gap for as long as it does.
