# A feed whose column `tlp` said `red` went to the whole pact

**Fixed.** Disclosure. A model tester found it, at 4152a8b68.

**How it showed.** A CSV in the form of CIF or CERT-EU got the label `clear`, and a question for the pact was answered. `**TLP**: RED` and a no-break space after the colon were missed too.

**Cause.** One pattern wanted the colour directly after `tlp` and a few ASCII signs.

**Fix.** `Markings` takes the first colour that follows the protocol's name, after any signs, markup or escapes, or within 40 characters of its line. It reads every cell of a column that is named for the protocol, also under a header that is a comment, and also in rows that have no address. Where columns cannot be told apart, any colour below such a heading counts.
Taking any colour in any column was rejected: feeds rate severity as red or amber, and name malware so.

**Test.** `MarkingsTest`, which has those near misses too.

**Cost.** A sentence such as "TLP does not apply to red teams" restricts a list. `--tlp` overrides that.

**Attempt to break it.** A model tester tried titles, remarks, links and other spellings, and [broke it](title-hid-a-column-of-labels.md). After that fix, a CSV kept its label in some 60 forms in which people and spreadsheets save one. A column named `file_sharing_site` with `red-files.example` still makes a list red.
