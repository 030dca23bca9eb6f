# An alarm behind the accounts

[The accounts](memory-accounts.md) count only what their users report. Holes in them had been closed one by one twice, and model testers then found a dozen more.
Each ended a peer, and three ended every site at once.

## Whatever runs can be stopped

| option | outcome |
| --- | --- |
| Catch `OutOfMemoryError` in the job | Not tried. The error can strike the event loop instead, in the middle of a change |
| A listener for collections | In a reviewing model's trial it missed a statement that filled the heap while it was planned |
| Read the live heap after each collection, in `Interruption.check` | In that trial it saved the peer from four questions. But the young generation is a fifth of the heap, so one collection can leave 82% and the next 100% |
| Look at the used heap in `Interruption.check`, collect at 94%, and ring above 88% | **Chosen.** By itself it saved the peer from the three questions that we tried, in one run each |

The alarm judges only after a full collection, so garbage cannot ring it, and the accounts grant at most 85%. It reads the real heap, so sites that share a process need no
allowance. All running jobs fail, since the one that notices need not be the one that hoards. A look costs a reading of the clock at every eighth check.

It cannot stop one allocation of more than the last 6%, nor code that never checks. So operators still reserve first. A peer that does run out of heap runs no more Java code,
so the accounts are logged when the alarm rings, and the housekeeping thread looks every 2 s.

## Whatever waits owns its room

Room used to end with a method, while the bytes waited in queues that counted tasks. Now a fetched answer is read inside its room, `OpenQuestions` counts a question until its verdict,
and `HeldQueries` counts it in its roles. A cache of answers' lists alone would not have done, since distinct IDs defeat it.

Parsing takes about ten times the text. Each pool of threads allowed one large parse, and together they could pass the heap, so all share one `ReadingRoom`.
It makes work wait and does not refuse by that estimate, which is too high for most lists and would have lowered the documented limits.
