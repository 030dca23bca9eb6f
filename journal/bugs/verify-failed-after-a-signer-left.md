# A sound answer failed `muster verify` once one of its signers had left or changed its key

**Partly fixed.** Wrong answer. It was K11 in the review of f9e5d496.

**How it showed.** After one site of five resigned, every answer that it had signed failed, because its key was "not known".

**Cause.** `GET /v1/keys` gave only the present members' present keys, and the roster forgot a key that was replaced.

**Fix.** A request for a new key lists the site's earlier keys, so its admission carries them to every roster. `/v1/keys` gives
those, the charter's and those of departed sites as `former_keys`. `verify` accepts them, and names the signers that used one.
It cannot tell when they signed, so `--all-members`, which is meant for new answers, accepts none.

**Test.** `SiteFolderTest.theLastRecordsOfASiteThatHasLeftNameEveryKeyThatItHad`, and the check of an answer in `SiteRulesIT`.
`SiteFolderTest.theRosterKeepsAKeyThatALaterAdmissionDoesNotName` shows what is still open.

**Cost.** An admission has a new field, of 46 bytes for each earlier key, which older peers pass on unread. A forged answer that
is signed with a former key now passes `verify`, with the note, unless `--all-members` is given.

**Still open.** A site that is not a founder can leave an earlier key out of the roster: by having replaced it before this release, or by
losing its folder. Answers that it signed with that key still need keys that were saved at the time.

**Attempt to break it.** It was only read. A former key lets its holder forge what a present member could forge already, and `verify` names that signer, so the fix is not worse than the bug.
