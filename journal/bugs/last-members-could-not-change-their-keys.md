# If no founder was left, a new key at every member stopped the pact for good

**Fixed.** Crash or hang. It was found by an independent tester of the operator's commands.

**How it showed.** The founder had resigned, and the only member replaced its key as the guide says. It waited for a majority for ever, and `muster site accept-loss` did nothing. So it was with two members that replaced their keys together.

**Cause.** A new admission must be stored by a member with a vote. [The way out for a site that finds none](lone-founder-with-a-new-key-never-started.md) served only founders.

**Fix.** It also serves a site whose disk shows that it had a vote under an earlier admission. A newcomer still cannot use it.

**Test.** `MembershipTest.soDoTheMembersThatAreLeftWithoutAFounder`, which fails without the fix.

**Cost.** None.
