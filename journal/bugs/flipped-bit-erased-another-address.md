# A flipped bit in the journal of withdrawals could erase another address

**Fixed.** Lost data. An independent model tester suspected it at 4152a8b68, and a test confirmed it.

**How it showed.** Any bit of an address or a time could change, and a restored store would carry out what it then said. A flipped bit in the note of pending entries could cut sound ones off.

**Cause.** Neither file had a checksum.

**Fix.** Each entry has a CRC-32C, in a field that 0.4.0 passes over. The whole file is checked before any of it is repeated. Older entries get theirs at the first start. A note of pending entries that fails its own checksum cuts nothing.

**Test.** `WithdrawalJournalTest.noFlippedBitChangesAnEntry` tries every bit of a file. Three other tests there cover the rest.

**Cost.** Six bytes an entry. A peer with a damaged file does not start until the operator has replaced or deleted it.

**Attempt to break it.** A model tester made erasures and withdrawals under 0.4.0, after an upgrade, and after going back, and then upgraded and restored twice. Each release read the journal and repeated every removal. No damage was tried.
