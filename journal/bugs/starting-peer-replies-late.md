# A starting peer on full cores replies late

**Fixed.** Broken promise. An independent model checker of the promises saw it in two of six runs, at 6c7137c4.

**How it shows.** While all 34 sites were starting, one refused a question 1.23 s after its deadline of 1.5 s. A second is allowed.

**Likely cause.** It was read, and not traced. The deadline runs from when `PactInquiry` is made. `PauseDetector` takes off the last pause, up to a second or half of the time.
The rest of the time that a cold or starved process needs to accept and read a request is not counted.

**Test.** `LateRepliesIT` shows that with a paused peer.

**Fix.** Over HTTP, the deadline runs from when the kernel got the request's last byte (`TCP_INFO`). For that the port is served by epoll, as links already were. A question that has waited unread for over half of its time gets a 429.

**Cost.** Such a question might still have been answered in the rest. Without epoll, as on macOS, and on the PostgreSQL port, only `PauseDetector` applies, as before.

**Attempt to break it**, by an independent model tester of the fixes. A pause was taken off twice, which is fixed, and shown only by the tester's script. A body that is larger than the socket's buffer gets its last byte after the pause, so [its reply was still late](long-lists-got-a-late-reply.md).
