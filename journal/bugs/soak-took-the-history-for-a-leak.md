# The soak took the history of answers for a leak of files

**Fixed.** Owed answer. It was F4 in the review of f9e5d496.

**How it showed.** `./muster chaos soak --seconds 300` failed, because each peer gained about two files a minute.

**Cause.** The fault was the drill's. The history of answers gains a file for every 20 answers until it has 51, which takes over half an hour.

**Fix.** The drill counts the history's files only beyond that ceiling, so a history that is never trimmed still fails it.

**Test.** `FootprintsTest`. The soak's full hour has not been run since. A soak of five minutes also fails its limit on the heap,
which is still growing to its plateau then; that limit is unchanged.

**Cost.** None.

**Attempt to break it.** The change to the drill was read by someone who did not write it. The ceiling of 51 is the one that `AnswerHistory` keeps to, and it applies to that folder alone.
So the drill overlooks at most 51 files there, and is otherwise as strict.
