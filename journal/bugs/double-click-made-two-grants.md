# A double click made two grants

**Fixed.** Security. An independent model tester of the console found it in Chromium, at 6c7137c4.

**How it showed.** The asker kept its grant after Revoke. Sites and kinds were listed as if either sufficed, and an expired grant stayed listed.

**Cause.** The button stayed enabled, and the list was fetched once.

**Fix.** The button comes back only after a failure or an edit. The list is renewed, and says that both must match.

**Test.** `SightingsIT.theAdministratorSeesWhoAskedAndGrantsMore` and `SiteViewsIT.aGrantLeavesTheListWhenItExpires`.

**Cost.** None.
