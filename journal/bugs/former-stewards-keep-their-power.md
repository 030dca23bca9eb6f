# Former stewards, with any one member, could admit and expel for ever

**A limit.** Security. It was K18 in the review of f9e5d496.

**How it showed.** After an amendment had replaced all the stewards, a member published an expulsion and an admission that the former ones had signed. The other members took both.

**Cause.** A record's validity depended on the charter alone. Former stewards' news was refused in hellos and by `pact publish`, but not in gossip or roll calls, since a newcomer must learn the old admissions.

**Fix.** An amendment lists the hashes of the earlier admissions and expulsions that stay valid. `Roster` leaves out all others, whichever way they arrive, and drops those that it took before it heard of the amendment, so rosters still converge.
The list travels with the latest amendment alone, and the chains in other records hold only its hash. `steward amend` makes it from the files beside the charter, `pact export` supplies them, and `pact publish` refuses a list that overlooks a record in force.
Former stewards can also sign a longer rival chain, so a peer leaves its chain only for one that its present stewards have signed. A new site starts from the stewards' last export, and so from the amendment in it.

**Test.** `MembershipTest.aMemberCannotSpreadWhatFormerStewardsSignAfterTheirTime`, `MembershipTest.aPeerThatMissedAnAmendmentDropsWhatItVoidsAndRegainsWhatThatDisplaced` and `StewardsTest`.
What is left is [a limit](../../docs/security.md). `MembershipTest.aPeerThatWasShownARivalAmendmentFirstTurnsNoOtherAndComesRoundOnceItIsReset` demands that it goes no further.

**Cost.** An amendment grows by 32 bytes for each record that it keeps. A site that joins while it is being published may have to be admitted again. Two rival amendments that are published at once
no longer settle by themselves, unless the stewards of the one have signed the other. An amendment from f9e5d496 voids nothing until another follows it. A peer of that build ignores the list,
refuses one of more than about 500 records, and computes other digests for records that were signed after an amendment, so gossip with it sends those again. All this was reasoned.

**The two histories.** A peer that has not heard of an amendment, from the pact, its marks or its admission, is shown one and later another, both signed by enough of the stewards that it knew.
Either the first is true and the second is the former stewards' revenge, or the reverse. The same keys have signed both, and no date in them can be trusted. The peer keeps to the first, until its operator deletes its roster and its marks.

**Attempt to break it.** [An amendment that was published at a member that was behind](amendment-at-a-stale-member-voided-records.md) voided records in force, and is mended. It was not true that a wiped site cannot tell: [its marks now keep the amendment](wiped-site-forgot-who-had-lost-power.md).
Holding a new site to the chain in its own admission was considered, and not built. Stewards may sign an admission under an amendment that is then refused and written anew, and to the site the true one would look just like a rival.

**A vote of the members** was built next, in 9393bddf: an amendment replaces its rival if a majority holds it. The first and the last of these electorates were tried, in a simulated pact of five.
Both freed a peer that had been shown only the rival. Neither did once it had also been shown three admissions, or three expulsions, since former stewards also sign who the members are.
So the vote stops no attacker, and gives former stewards a way to turn peers that are safe today. It was removed.

| who votes | why it fails |
| --- | --- |
| The roster before both, as the misled peer knew it | Former stewards can first show it admissions of their own, or expulsions, which it must take |
| The sites that both amendments keep | The rival's authors choose what it keeps. They could then outvote the true amendment at peers that are safe today |
| The peer's present roster | That is safe, but frees a peer only from a rival whose authors left the true members a majority |

To release no rows while two rivals are known would let former stewards and one member stop the whole pact.

**Verdict of an independent model reader.** The proof holds, and no rule about rivals could close the bug. To a peer that has missed the amendment, the former stewards are the stewards. They need no rival: they can expel the true members in its roster, and it then takes no link from them.
So holding its rows once it has seen two amendments would stop only a careless attacker.
