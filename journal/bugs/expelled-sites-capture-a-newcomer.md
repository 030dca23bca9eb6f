# Expelled sites captured a newcomer whose contacts were all silent

**A limit.** Security. It was K3 in the review of f9e5d496.

**How it showed.** A newcomer started while its one contact was restarting. It became ready among three expelled sites, stayed there, and gave them its rows.

**Cause.** Admitted sites may outvote a silent contact, and the expelled hide their expulsions. The contact was then never dialled again.

**Fix.** A site that has never been ready with its present disk waits until it has copied the roster of a contact, and gives no rows until then. A restart does not end the wait,
and neither does a contact that has lost its own roster. Only `muster site accept-loss` does, once the site has found other members. A contact that was outvoted is dialled every five seconds, in later runs too.
A site keeps the records of sites that have departed in the marks beside its key, so it does not trust those after a lost disk.
Each steward who signs a request adds the names of the sites whose expulsions lie beside the charter, and the newcomer takes none of them for a contact. It is given names and not records,
so that it cannot spread an expulsion that was signed but never published. The request also carries the stewards' last `pact export`, whose records are signed, and the site needs a majority of that roster. No fix exists for a later expulsion of such a majority: stewards are offline, so nothing that the site holds or hears is newer than its admission.
The contract lets a site join while others are down, but not without its contacts, so no promise is given up.

**Test.** `BootstrapTest.expelledSitesDoNotOutvoteAContact`, the three tests after it, and `BootstrapTest.aContactThatExpelledSitesOutvotedIsHeardWhenItReturns`. `JoiningIT.aContactThatTheStewardsHadExpelledDoesNotCaptureANewcomer` tests the names. `BootstrapTest.butNotFromOneThatStartsWithAnExportedRoster` and `JoiningIT.anAdmissionBringsTheStewardsExportAndTheNewcomerStartsFromIt` test the export.
What is left is [a limit](../../docs/security.md): an expulsion binds once it is heard. `BootstrapTest.anExpulsionThatAContactHidFromANewcomerBindsItForGoodOnceItIsHeard` demands that.

The names are not signed. No roster holds them and no peer takes them from another (`MembershipTest.noRosterHoldsTheHintsOfAStewardsFile`), so a member cannot plant any. Whoever carries the file from the stewards to the newcomer can change them,
as they could the charter and the addresses of the contacts, which go the same way.

**Cost.** A new or wiped site whose contacts are all down stays unready until one returns, or its operator acts. One with a contact that it has never heard takes two seconds longer over each start (reasoned).
A request's file has a new field, which older releases ignore.

**The two histories.** A new site, or one that has lost its marks with its disk, reaches one contact and a majority of the roster that came with its admission. In one history they are members, and the rest are down.
In the other they have been expelled since, and hide that. Its files and all that it hears are the same. It must join in the first, so in the second they pass for the pact and read its rows. Keep the export fresh, and name three contacts.

**Attempt to break it.** Two attacks worked, and are mended: [accepting a loss while cut off](accepted-loss-ended-the-wait-for-contacts.md), and [expelled sites that were not contacts](wiped-site-forgot-who-had-lost-power.md).
The open part could be narrowed, which gave the names in the request.

**Another attempt**, by an independent tester, on a7edb4e0. A newcomer's only running contact was a founder that had been expelled, unknown to itself, before
the request was signed. The newcomer stayed unready, also after it had signed a move, and joined once the true members returned.

**Letting an admission's roster expire** was built in 9393bddf, with the admission's generation as its date and 30 days of life. In the simulator it saved a site whose admission was 31 days old, and not one of a day, which is when nearly every site joins.
It also kept an empty machine with an admission of 31 days out of the true pact, and so would hold nearly every site that loses its machine. It was removed.

**What stewards can do** is to publish each admission at a member too, with `muster pact publish`. The true members then dial the newcomer, and it learns of the expulsions (`BootstrapTest.aCapturedNewcomerIsFreedOnceItsAdmissionIsPublishedAtAMember`).

To have signing publish by default was considered, and not built. A steward's machine is no member and knows no member's address or token, so there is nothing to default to.

**Verdict of an independent model reader.** The proof holds against expelled sites that hide their expulsion. Members could keep dialling the expelled to tell them, which might pass the open test, whose founders have only forgotten. It would stop no attacker, so it was not built.
The only fresh evidence is a steward's or a true member's, and publishing the admission already brings that.
