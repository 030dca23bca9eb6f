# Former stewards, with any one member, can admit and expel for ever

**Open.** Security. It was K18 in the review of f9e5d496.

**How it showed.** After an amendment had replaced all the stewards, a member published an expulsion and an admission that the former ones had signed. The other members took both.

**Cause.** A record's validity depends on the charter alone, which is why rosters converge. `Roster.isNewsFromFormerStewards` guards hellos and `pact publish`, but not
gossip or roll calls, since a newcomer must learn the old admissions from members.

**Fix.** None was tried. Applying that check to gossip would split the rosters, because a peer that hears an amendment first would refuse honest older records for ever.
An amendment could instead list the digests of the records that stay valid. That needs four things: the stewards, who work offline, must be given the roster; the list must travel apart from
the amendments, which every record carries within 20 kB; a roster must be able to drop a record that it has taken; and a peer must keep to the first amendment that it learned, since former
stewards can also sign a longer rival chain.

**Test.** `MembershipTest.aMemberCannotSpreadWhatFormerStewardsSignAfterTheirTime`, which is expected to fail.

**Cost.** None.

**Still open.** Replacing the stewards does not revoke their keys. Enough former stewards to sign, together with one member that runs a modified peer, can still admit and expel sites.
