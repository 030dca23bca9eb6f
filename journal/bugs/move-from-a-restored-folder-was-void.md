# A move or a resignation from a restored folder was silently void

**Fixed.** Owed answer. An independent tester suspected it, and a test confirmed it.

**How it showed.** A site had been admitted again with the same key, and its folder was then restored from before that. After `muster site move`, the pact kept its old address. Publishing its resignation succeeded, and it stayed a member.

**Cause.** Both records belong to one admission, and a later admission voids them. The commands work offline, and know only the admission in the folder.

**Fix.** A peer that learns of a later admission of its own key signs its move again for that one, if the move came after it. A peer refuses to publish a resignation that would leave the site a member, and says what to do.

**Test.** In `SiteFolderTest`: `aMoveFromARestoredFolderCountsThoughTheSiteWasAdmittedAgainSince` and `aResignationFromSuchAFolderIsKnownToBeVoid`.

**Cost.** Such a site must take in its latest admission before it can resign.

**Attempt to break it**, by an independent tester, on 57565583. A site was admitted again, restored from an earlier backup, and then moved twice. The pact had
the right address each time, and covered the site. Its later resignation took effect, and could be published twice.
