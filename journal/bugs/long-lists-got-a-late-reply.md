# A question with long lists got its reply late

**Fixed.** Broken promise. An independent model tester of the fixes found the first case. The second was left by [an earlier fix](waiting-lists-outlasted-their-deadlines.md).

**How it showed.** A question with 8 MB of lists and a deadline of 6 s was sent to a peer that was paused for 5 s. Its reply took 10.5 s. And in a crowd, such a question waited 10 s for its turn, however short its deadline.

**Cause.** The deadline ran from the request's last byte, which a full socket holds back until the pause is over. And the deadline was not known until the lists had been read.

**Fix.** The time that any part of a request lay unread counts. The body is skimmed for `deadline_ms` before it queues, and a question that has not been read by then gets a 429.
The fixed limit of 10 s is gone, so a question with a long deadline may now wait for half of it, up to [a minute](lists-queued-without-end.md).

**Tests.** `LateRepliesIT`, `WaitingListsTest`.

**Cost.** One system call for each piece of a request. A body that gives no deadline before its lists is skimmed to its end.

**Checked.** An independent model tester tried 100,000 rows, pauses, slow uploads and crowds of 40, and found nothing.
