# Imports' batches that waited for the store ended the peer

**Fixed.** Crash. `checks/crowds` found it in its first full run.

200 batches of 16 MB, sent at once to `POST /v1/imports/records`, ended a peer of 680m with `OutOfMemoryError` after three replies. So did one replacement that had all its 256 MB in one part, which `muster import` never sends.

**Cause.** Each was parsed on the server's thread as it arrived, and then waited for the store in no account. The heap's alarm stops only jobs, and its look every 2 s came too late to log the accounts.

**Fix.** A batch stays in its file until the store's thread takes it up. A replacement's part may be no larger than a batch.

**Test.** `checks/crowds imports/records`.

**Cost.** Parsing no longer overlaps with storing the batch before.
