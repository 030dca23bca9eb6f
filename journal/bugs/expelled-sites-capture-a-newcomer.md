# Expelled sites can capture a newcomer whose contacts are all silent

**Partly fixed.** Security. It was K3 in the review of f9e5d496.

**How it showed.** A newcomer started while its one contact was restarting. It became ready among three expelled sites, stayed there, and gave them its rows.

**Cause.** Admitted sites may outvote a silent contact, and the expelled hide their expulsions. The contact was then never dialled again.

**Fix.** An outvoted contact is dialled every five seconds, in later runs too, until its roster has been copied. The capture then ends.

**Test.** `BootstrapTest.aContactThatExpelledSitesOutvotedIsHeardWhenItReturns`. `BootstrapTest.expelledSitesDoNotOutvoteAContact` shows what is left.

**Cost.** A site with a contact that it has never heard takes two seconds longer over each start (reasoned).

**Still open.** While all of a newcomer's contacts are down, an expelled founder and other expelled sites can pass for the pact, and read its rows. Waiting for a contact would break the promise that a site can join while its contacts are down.
