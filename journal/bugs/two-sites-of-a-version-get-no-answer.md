# A question that only the asker and one other site could answer was refused

**Fixed.** Owed answer. No row was wrong. A simulated test found it, when [unchecked steps were forbidden](nobody-checked-a-scope-of-two.md).

**How it showed.** In a pact of six or more, a question addressed more than two sites, and its `min_coverage` allowed just the asker and one other. All the rest were down, or were `outdated`, as when the second site of an upgrade asks. It was refused with "Too few other members could check every step".

**Cause.** Nobody was left who may check the other site. That site showed its rows to the asker only if the signed query addressed just the two, since only then did it know that it holds no third site's rows, and that it must charge its own as disclosed.

**Fix.** The root's refusal names that site, and the asking peer asks again with `Terms.only_other_site`. The audience stays whole, so the manifest still gives every member's reason. No third site contributes to such a query, and the rule for a scope of two applies.
The refusal needs a second root's agreement like any other, or a liar could shrink every answer to two sites.

| other options, which were not built | why not |
| --- | --- |
| Ask again in a scope of two | The manifest would claim a full coverage, of two sites |
| A holder tells whose rows a step has, and charges for showing its own | It saves the second pass, but every block would need a proof of whose rows it has, and the charge would come after the release |

**Test.** `MixedVersionsTest` at 15 sites, whose expected failure is gone, and `OnlyOtherSiteTest`. `UpgradeIT`, `ChaosIT` and the judge of the promises demand this answer again, as they did of 0.4.0.

**Cost.** Such a question runs twice, and the other site charges for both runs. The second costs all of its rows as disclosed, so a large one is `declined` without a grant. A third site that returns between the two runs is missing as `recovering`.

**Attempt to break it.** A model tester got exact, checked answers from two sites, with the others paused, killed or on 0.4.0.
