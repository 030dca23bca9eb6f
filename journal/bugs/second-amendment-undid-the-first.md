# A second amendment of one number undid the first, or was dropped

**Fixed.** Security. It was found by an independent tester of the operator's commands.

**How it showed.** Amendment 1 had removed a steward. Another amendment was then written in a folder that lacked its file, so it was number 1 too. Stewards who were still in office signed it, and `muster pact publish` said "Published".
Either the removed steward was in office again, or the new amendment had no effect.

**Cause.** `steward amend` counted only the amendments' own files, and ignored the one in the export. A roster takes any amendment that its present stewards have signed, and breaks a tie of numbers by the bytes. Publishing checked neither.

**Fix.** The stewards' commands also read the amendment in `pact.roster`. A member first learns the rosters of a majority, and then refuses to publish an amendment whose number another has taken, or that follows such a rival. A first version overlooked that second case.

**Test.** `JoiningIT.aSecondAmendmentOfOneNumberIsRefusedAndAnExportGivesTheNext`, which fails without the fix.

**Cost.** Reasoned: the stewards' commands read the export once more. Two amendments that are published at different members in the same moment can still both be confirmed, [as before](former-stewards-keep-their-power.md).

**Attempt to break it**, by an independent tester, on 5192752f, before the mends above. A rival number 1 was refused, and three amendments in turn, publishing
again and an admission from the export alone all worked. But an amendment 2 that was written on top of a rival number 1 was published, and put the removed
steward back in office.

**Another attempt**, by an independent tester of the last mends. On acaf6396, a sound chain was published out of order and again, and an amendment that was
written beside stale rivals and the export was accepted. The third of a rival chain was refused.
