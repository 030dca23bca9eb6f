# A later release's questions count no site of 0.1.0

**Fixed.** Owed answer. An independent model reviewer found it, at 6c7137c4.

**How it shows.** Of three sites, one was upgraded from 0.1.0. Its `count(*)` was refused, with the other two `outdated`, though all compute that plan alike.

**Cause.** Every query had `full_manifest`, and a site takes no part in a query with a field that it lacks.

**Tests.** A query now names its version of the protocol, so sites are `outdated` only on purpose: `RoleScriptsTest.aPeerIsOutdatedForAQueryOfAnotherVersionOfTheProtocol`.

**Rejected.** A peer could ask again without the newer fields. That was not built, since the answer would lose the asker's warnings too, and an empty one could pass for an all-clear.

**Fix.** Releases 0.1.0 and 0.2.0 are no longer partners. A peer refuses their links by name, and tells their operators to upgrade: `HostileLinksTest.aReleaseBeforeTheThirdIsRefusedByName`.
