# A red list that was added again became clear

**Fixed.** Disclosure. A model tester found it, at 4152a8b68.

**How it showed.** A list was added as `red`, and again with a new key in its URL. A watch that had been blocked then sent it to every site. Its interval was reset too.

**Cause.** A request replaced all of a list's settings, and a field that was left out took its default. Likewise a refresh without the feed's marking was `clear`, though it had the same entries.

**Fix.** A restriction ends only when somebody says so. One that an administrator gave lasts until another label is given, and rises if the new text is marked red. One from a marking lasts until a version is marked otherwise. A permission such as `--tlp green` is not carried to a new source. The interval is kept.

**Test.** `NamedListsTest.aRestrictionLastsUntilAnotherLabelIsGiven`.

**Cost.** A feed that just drops its marking stays restricted until it is given `--tlp`.
