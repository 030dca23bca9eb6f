# A question that only the asker and one other site can answer is refused

**Open.** Owed answer. No row is wrong. A simulated test found it, when [unchecked steps were forbidden](nobody-checked-a-scope-of-two.md).

**How it shows.** In a pact of six or more, a question addresses more than two sites, and its `min_coverage` would allow just the asker and one other. All the rest are down, or are `outdated`, as when the second site of an upgrade asks. It is refused with "Too few other members could check every step". It used to be answered, with the warning `unchecked`.

**Cause.** Nobody is left who may check the other site. That site shows its rows to the asker only if the signed query addresses just the two, since only then does it know that it holds no third site's rows, and that it must charge its own as disclosed.

**Until it is fixed,** address just those two sites.

**What would fix it.** The asking peer could ask again in that scope, if the manifest could still name the whole audience. Or a holder could tell whose rows a step has, and charge for showing its own.

**Test.** `MixedVersionsTest.evenIfOnlyOneOtherSiteHasTheAskersVersion` is expected to fail. Two tests on real processes met it too, and must be put back with the fix: `UpgradeIT` names the two sites at that step, and `ChaosIT` has three older sites of ten, where it had two. `muster chaos` stops at it in a pact with just two older sites.
