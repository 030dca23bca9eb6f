# An import stored its rows twice when it was run again on a grown file, or with another option

**Partly fixed.** Wrong answer. It was S13 and K6 in the review of f9e5d496.

**How it showed.** A file of 1,000 lines gave 2,001 rows after it had grown by one line. It gave 1,999 when it was
imported again with `--default-action`, as the first import had advised.

**Cause.** A batch was known only by a hash of its rows, so one more row made it, and all later ones, new.

**Fix.** Imports use the same progress as followed files, which rests on the text of the records and not on their rows. An
import passes over as many rows as the site has, checks that they come from the same records, and sends the rest with the
new progress. If the records differ, it stops with advice. So another zone, another date of a raw sFlow file, or following
the file afterwards stores nothing again. Of two imports at once, one gets 409. A file's first import keeps the old keys,
so the site still knows what an earlier release sent.

**Test.** `ImporterTest.aFileThatHasGrownOrBeenCompressedAddsOnlyItsNewRows` and
`anImportThatWouldGiveOtherRowsIsRefusedWithAdviceThatWorks`, which fail without the fix.

**Cost.** The API has a new call and a new header, so the new `muster import` needs an upgraded peer. Reasoned: one more
request and one lasting line of the ledger for each file. An older, shorter copy of a stored file is refused.

**Still open.** Builds up to f9e5d496 kept no record of their imports beyond the keys. If a file that one of them imported has grown
since, or now gives other rows, importing it again stores up to 4 MB of its rows twice, or all from the changed row on.

**Attempt to break it.** Importing a followed file that had lost its first lines was run, and stored rows twice, which is [now
fixed](shortened-file-stored-again.md). Imports that are cut short, or run beside a follower, were only read, and nothing was
found.
