# Two answers that differ by one missing site give its totals for widespread addresses

**A limit.** Security. It is older than scopes.

**How it showed.** On twelve real peers with the default policy, a tester asked for the bytes of each address that ten sites had seen. It then used up its `statistics_bytes` at one site
with questions for that site alone, and asked again. The site declined. The difference was that site's own totals for 200 addresses, after 6 s and at the price of statistics.

**Wrong guess:** that scopes had made this possible. A site is charged for no more than it contributes, so `WHERE site = '…'` in a question for all uses up just one site's budget too.
With that and no scope, 3acf31bf gave the same 200 totals, all exact, in 58 questions and 13 s. So a scope releases nothing here that the policy would not otherwise, and to charge scoped questions
to a budget of their own would close nothing.

A later model tester needed only two questions: a `max_lag_ms` that one site failed gave 20,000 of its totals.

**Cause.** Answers are exact, missing sites are named, and totals for widespread addresses are cheap. Any absence then allows the subtraction: another budget, a short deadline, or a restart.

**What cannot be told.** When the site decides whether to give its rows, these two histories are the same:

1. An analyst refreshes the totals all day, and the site is in every answer. Nothing can be traced to it, and the default policy owes those answers.
2. The site is missing from the next answer. The first then shows its own totals, and should have been charged as disclosure.

By the time they differ the first answer has left, and the second is made without the site.

| option | verdict |
| --- | --- |
| Charge all such totals in full | It declines most of a busy analyst's hour |
| Give them a budget of their own | Chosen. A site can be missing all the same, but few totals leave |
| Refuse them if a site has declined | One strict site would end the flagship for everyone, and a site that is down or late gives as much |
| Add noise | Answers would not be exact |

**Fix.** The first two were [measured](../widespread-totals.md). `widespread_bytes` now holds an asker to 4,000 totals with their addresses in a question and 25,000 in an hour, where it could have 1,333,000.
The subtraction itself remains, within the bound that security.md gives.

**Test.** `AuditedPolicyTest.fewOfASitesOwnTotalsLeaveAmongThoseForWidespreadAddresses` and `aBusyHoursTotalsForWidespreadAddressesLeaveRoomForItsRankings`.
`DisclosureTest.totalsThatASitesAbsenceWouldRevealAreChargedToTheirOwnBudget` demands the bound.

**What it cost.** A site needs a grant for more than 200 flagships an hour, or to list more than 21,000 widespread addresses. A peer of 0.2.0 reports such a decline without its rule.
