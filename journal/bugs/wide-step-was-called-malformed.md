# A question with 4,096 keys was declined as malformed

**Fixed.** Wrong verdict. `checks/crowds` found it in its first full run.

Grouping or sorting by 4,096 expressions got a 503: every site "declined by the rule malformed".

**Cause.** A site's policy follows at most 4,096 columns in one relation, and the planner did not know that.

**Fix.** Both use one limit, and the planner rejects the statement with a 400.

**Test.** `PlanShapeTest.aStepThatSitesWouldDeclineAsTooWideIsRejected`.

**Cost.** Local questions have that limit too.
