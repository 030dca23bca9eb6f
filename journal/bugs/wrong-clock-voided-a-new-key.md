# After a wrong clock, a new key replaced nothing, and its publication said that it had

**Fixed.** Security. It was found by an independent tester of the operator's commands.

**How it showed.** A site's machine was stolen, and there was no backup. Stewards signed a new machine's request, and `muster pact publish` said "Published". But the thief still got answers, and the real site was turned away.
It took a clock that was ahead at the first request, or behind at the second.

**Cause.** A site without its earlier admission takes the generation of its request from its clock, and the roster keeps the highest. The reply to a publication said only that the name was a member.

**Fix.** A peer refuses to publish an admission that another key's outranks, and names that generation. `muster site request --after` makes a request that ranks higher. A site and a steward work offline, so neither can know it beforehand.

**Test.** `SiteFolderTest.aNewKeyThatAWrongClockHasOutrankedIsKnownForThatAndCanBeAskedForAgain`.

**Cost.** Reasoned: the stewards must sign a second request, and the stolen key works until they have. Publishing a replaced admission again is now an error.

**Attempt to break it**, by an independent tester, on 57565583. A site changed its key with an `--after` far in the future, and was counted with its logs.
Publishing its first admission again was refused, with the right generation named. Its resignation still took effect.
