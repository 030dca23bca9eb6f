# Listing the saved questions ended a small peer

**Fixed.** Crash. An independent model tester of the guards found it, at 6c7137c4.

With 1,000 questions of 32,000 characters, one listing ended a peer with 700m.

**Cause.** They were kept as trees, and the reply copied them three times before it asked for room.

**Fix.** They are kept as text, in an account, and the reply refers to those texts. Beyond a quarter of the heap, saving gets a 507. A peer with 1g holds the documented thousand.

**Test.** `SavedRecordsTest.questionsAreKeptOnlyWithinTheirAccount`.

**Cost.** A peer with less than 1g may keep fewer.
