# A twin of the other release stopped the real site

**Fixed.** Lost logs. It was found by an independent model tester of the operator's tools.

**How it showed.** A site was stopped for its upgrade, and its backup was tried on a machine that still had 0.2.0. The upgraded site then exited with code 4, and the drill ran on. The reverse failed too: a drill of the upgrade stopped a site that restarted on 0.2.0.

**Cause.** A peer of 0.2.0 judges [a contest](../twins.md) by logs and neighbours alone, so its twin did too, and the drill had the neighbours. It also turns away a dial in its own site's name, so its twin never found it at the site's address.

**Fix.** A claim states the later rules in the two fields that 0.2.0 reads, and has new fields for the true values. A run that finds 0.2.0 at the site's address claims the least.
An original that finds itself there claims whole logs, and also the most neighbours once the member has shown that it holds the site's latest move. Both runs still compare the same two claims, so only one yields.
The refusal of 0.2.0 is not signed. It counts only against a signed claim of that release.

**Test.** `FenceTest.aCopyOfTheLastReleaseYieldsToItsUpgradedOriginal` and `anUpgradedCopyYieldsToARunOfTheLastReleaseAtTheSitesAddress` fail without the fix. The second first passed while real peers of both releases failed, since it did not imitate that refusal.

**Cost.** Three fields. A member of 0.2.0 cannot show the latest move, and a peer of 0.2.0 does not say whether it is a copy, so [some cases are left](two-peers-with-one-key.md).

**Attempt to break it**, by an independent model tester. At first every run that had counted no copy made the original's claim. But 0.2.0 counts none, so a copy that it had started once, and that was then upgraded, stopped the running site behind a firewall.
Hence the condition that the run finds itself at the address (`anUpgradeGainsACopyNothingBehindNat`). An original that cannot dial itself lost the claim with that, since it sees just what such a copy sees.
