# Taking batches from log shippers

No common shipper could feed a site: they send JSON, gzipped, with fixed headers, and the only call took CSV with a new key for each batch.

| a batch has one bad record | verdict |
| --- | --- |
| Store nothing and reply 400, as for CSV | Shippers drop a batch after a 400, so one bad line would cost thousands of good ones |
| Store the rest and reply 200 | The shipper's operator never hears of it |
| **Store the rest and reply 400** | Chosen. The shipper logs the reply, which names the record. One that retries anyway does no harm |

| how a retry is known | verdict |
| --- | --- |
| By `Idempotency-Key` | A shipper's headers are fixed |
| By each record's hash, as for files | Those rules rest on a file's order, which batches sent side by side do not have |
| **By the batch's content** | Chosen. Two batches that are truly equal, byte for byte, cannot be told from a retry. A shipper's own timestamps keep them apart |

A packed body is unpacked twice: once to count it, keeping nothing, and once to read it. Parsing and storing are one task of the ingest thread, so batches that wait stay in their files.

**Patterns.** Each follower must know every followed file, or it may take one for its own rotation. Sharing a list that changes would let a follower judge one file by two different sets.
So all followers start again when the set changes, by the same path as after a crash.
