# Records without a time were dated at the end of a pause, with no gap

**Fixed.** A wrong answer. An independent model tester of the connectors found it.

**How it showed.** A peer was paused for 40 s while sFlow and undated syslog arrived. A count over those seconds gave 0, with no warning. All the records were dated after the pause.

**Cause.** They get the time at which they are read, and nothing noticed that they had waited.

**Fix.** A record that is given the present time while [a socket is overdue](records-in-a-socket-were-no-gap.md) leaves a `not_listening` gap over the whole wait. It has no cause of its own, since 0.2.0 takes at most twelve gaps from a site. Java's sockets do not give the kernel's time of arrival, and a stream has none for each line.

**Test.** `UnstoredRecordsTest.linesThatWaitInASocketAreAGapWhichStaysIfTheyHaveNoTime`.

**Cost.** Manifests have a new cause of gaps. The records keep the later time.
