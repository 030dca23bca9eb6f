# An expired grant came back under a clock that was set back

**Fixed.** Security. An independent model tester of the guards suspected it from the code, at 6c7137c4.

**How it showed.** In simulated time, a grant expires, and the peer then starts under a clock that is an hour behind. The grant's file says that it is in force.

**Cause.** The file was deleted only when grants were next listed or added.

**Fix.** The peer deletes it within ten seconds. A peer that is down when a grant ends has only its clock to go by.

**Test.** `GrantsTest`.

**What it cost.** A timer.
