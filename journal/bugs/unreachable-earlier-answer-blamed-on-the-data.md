# An earlier answer that was out of reach was blamed on the data

**Fixed.** Owed answer. An independent model tester of the promises found it, at 6c7137c4.

**How it showed.** At a peer that was cut off, a question on `muster_answer('ID')` got 422 `query_failed`, which clients take as final. A fetch of that ID got a 503.

**Cause.** Questions had no verdict for this case, so a timeout became a failure.

**Fix.** It is 503 `unavailable`, or `MU002` on the PostgreSQL port.

**Test.** `WarningsIT.anEarlierAnswerThatIsOutOfReachIsUnavailable`.

**Cost.** A 503 from `POST /v1/queries` is no longer always a refusal, so clients must read its code.
