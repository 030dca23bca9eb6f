# Members with no role in a question could hide an address under a leased filter

**Fixed.** Wrong answer. It was W5 and K16 in the review of f9e5d496.

**How it showed.** Two tests of `HostileFilterTest` asserted it as a known limit. Two builders in a row could make every question about
widespread sources miss an address of their choice for 20 to 70 s, and two sites could hide one that had spread lately. The manifest was full, and no proof failed.

**Cause.** The proof of a [leased filter](../leased-filter.md) rested on two things that the query did not check: the builders' word that at most
ten sites withheld an address, and two sites' word that an address was in the filter.

**Fix.** The filter is gone, with its code, messages, tests and documents. Its last commit is f9e5d496. More builders would only have lowered the odds,
and checking a build would take the rows that the filter was there to save. Hints and own hosts stay, since their proofs are computed in the query itself, over its own manifest.
`checks/plans` still asks the same questions over the same logs and faults. It no longer demands that a filter is used, or that a proof of one fails.

**Test.** `PlanVersionTest.aPlanThatLetsSitesWithholdRowsUnderALeasedFilterIsNotComputed`. The earlier build computes such a plan.

**Cost.** It concerns a fifth of the hunt's questions, and two fifths of the attack load's. By the filter's own measurements, a site sends 99 kB for the flagship
in place of 32, and merging and reducing it takes 4.0 ms in place of 1.8. The processor time of an answer on 12 peers was 0.51 s against 0.47, which one run each cannot tell apart. No such question
needs a second pass any more, where 17 to 56% did. The loss falls on thin links.

The plan's format lost two fields. While a pact runs both builds, the upgraded sites are missing as `outdated` from those questions of an older asker that use or request a filter.
A replay of an answer that used a filter shows the rows that were kept at home too, so its hash is not the one that the site signed.

**Attempt to break it.** This was only read. No code, message or document is left but two reserved field numbers and the note in docs/scaling.md. A plan that has either field is not computed.
The five deleted test classes tested only the filter, and `checks/plans` lost only its demands for one, so the remaining tests are as strict as before.
