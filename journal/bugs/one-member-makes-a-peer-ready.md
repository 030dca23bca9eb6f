# One member can make a peer ready too soon

**Open.** Security. It was K20 in the review of f9e5d496.

**How it showed.** A member that coordinates a roll call reports a majority that did not answer, and the starting peer believes it.

**Cause.** Neither attendance nor the tally is signed by the members that it counts.

**Fix.** None yet. A second coordinator would not do, since both hear the same delegates. Each member would have to sign for its attendance.

**Test.** `MembershipTest.oneMemberCannotPassForAMajority`, which is expected to fail.

**Cost.** None.

**Still open.** A hostile member that coordinates a roll call can make a new or restarted site ready before a majority knows of it, or before it has heard of an expulsion.
