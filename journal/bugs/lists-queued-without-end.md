# A crowd of lists held a peer's readers for many minutes

**Fixed.** Broken promise. `checks/crowds` found it, on busy cores.

**How it showed.** Two hundred lists of 11.5 MB were sent to `POST /v1/lists`. After seven minutes the peer was still reading them, and the run was stopped. Questions with long lists need the same thread.

**Cause.** The queue was bounded by its number of requests. Only a question's wait had a limit.

**Fix.** Any request that has waited a minute for its turn gets a 429 unread.

**Test.** `checks/crowds 'POST /v1/lists'`, in which all 200 now hear within 73 s.

**Cost.** A client that would have waited longer must ask again.
