# An idempotency key that came with other rows got a 200, and they were not stored

**Fixed.** Lost data. It was found by comparing the API with the IETF's draft of that header.

**How it showed.** A shipper that numbered its flows and its firewall batches apart lost one of each pair.

**Cause.** The ledger knew a request by its key alone.

**Fix.** It also keeps a hash of the table and the body, and another request under the key gets a 422.

Keys from before store format 5 have no such hash, and at first still gave their receipt to any body. But the chain has always hashed each batch's table and rows. So the request is
run on the head before that batch and rolled back, and it is a retry if it reaches the same chain. Counts of rows would not do, since shippers send batches of one size, and
the stored rows may have been reordered or dropped. Directions are hashed too, so it is tried with the site's present networks and with none.
If the networks were others, or the earlier head has been trimmed, a true retry gets a 422 that says so. Nothing is then stored twice or dropped in silence.

**Test.** `BatchesIT.aKeyComesOnlyWithItsOwnTableAndBody` and `StoreFormatTest`, in `format4OpensWholeAndItsKeysKeepTheirReceipts` and `aKeyOfAnEarlierFormatComesOnlyWithItsOwnRows`.

**Cost.** Reasoned: one SHA-256 of each body that has a key.
