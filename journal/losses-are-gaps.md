# Counting a loss and recording its gap are one act

**The problem.** [Held](bugs/held-records-gave-an-all-clear.md) and [malformed](bugs/malformed-records-left-no-gap.md) records were counted for the operator, and an analyst saw
"0, covers 100%". Each decoder had to remember a second call to make a gap, and few did.

**The rule.** Each record that a site has received is stored, is known to be irrelevant, or lies in a gap. The sinks make the gap, so a new parser cannot forget it.

The options were reasoned through, and only the chosen ones were built, but for the last.

| question | chosen | rejected |
| --- | --- | --- |
| Showing held records | A cause of gaps, read from the held area for each question | A new field and warning. Peers of 0.2.0 could not check its signature, and would not warn |
| A malformed line of a file | Its gap goes with the next good record, so it is stored as often as that: once | A record of its own, with a hash. A mended file would then differ from the stored one, and be held |
| Those after the last good record | A follower commits how far they have a gap. An import's are compared with its file's earlier gaps | Waiting for the next record, which may never come |
| `last message repeated 40 times` | A gap of 40 | Storing the line before 40 times. After a lost datagram, or with two senders, that is another message |
| How far a gap reaches back | An hour at least, if it is dated by arrival or by neighbours | The same for every restart. That was built, and taken out: it would warn of an hour that was heard |

**A wrong guess.** The limit of 1,000 repeats looked like a guard of the heap. Equal rows can be one object, so it guards only the disk.

A manifest may have twelve gaps for a site, and each cause may need one. So there can be no more than twelve causes while peers of 0.2.0 take part.
