# A statistic shows single flows

**Open.** A leak. A model found it by [attacking the policy](../attacking-the-policy.md).

**How it shows.** A question sums bytes by port, and each group is one flow. It gets more flows than the limit on records allows, though without their addresses.

**Cause.** `Disclosure` tells a statistic by its plan, and never looks at the groups' sizes.

**The likeliest fix fails both ways.** It was to charge a group of one record as a disclosed row. We measured what it would do on two real peers with full-size, two-way logs, and so did not build it.

| 15 minutes of flows | groups of one flow, at a site with 301,000 | at one with 89,000 |
| --- | --- | --- |
| by port | 4,147 of 34,835 | 12,424 of 22,457 |
| by minute and port | 99,409 of 114,743 | 34,996 of 37,406 |

At two to a row, the smaller site would decline a plain histogram of ports, and the larger would allow five an hour.
And an asker can pad each group, which is the classic *tracker*. One question added the totals of port 443 to every other port's, so that no group had under 1,257 flows, and a second asked for those totals.
Their difference gave the exact size of all 2,400 flows that were alone on their port in that minute. The same works with filters, so that no step at the site has a small group.

Only noise, which would make answers inexact, or a smaller `statistics_bytes` is known to bound this.

**Test.** `OthersBudgetsIT.groupsOfOneFlowAreHeldToTheLimitForRecords`, which is expected to fail.
