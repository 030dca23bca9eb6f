# A statistic shows single flows

**Open.** A leak. A model found it by [attacking the policy](../attacking-the-policy.md).

**How it shows.** A question sums bytes by port, and each group is one flow. It gets more flows than the limit on records allows, though without their addresses.

**Cause.** `Disclosure` tells a statistic by its plan, and never looks at the groups' sizes.

**Likeliest fix.** Charge a group of one record as a disclosed row.

**Test.** `OthersBudgetsIT.groupsOfOneFlowAreHeldToTheLimitForRecords`, which is expected to fail.
