# A pattern lost, in silence, the files that came and were archived while the peer was down

**Fixed.** Lost data. An independent model tester of the connectors found it, at 045c16adf.

**How it showed.** A pattern got one dated file a day, and yesterday's was moved to `archive/`. After a stop over three days, 200 of 400
rows were stored, with no gap and no trouble. It was the same if the pattern's folder was a link to today's, and after a pause.

**Cause.** In other folders, a follower looked only for files with its own log's name.

**Fix.** When one of a pattern's logs has gone to another folder, its follower looks there, and in the dated folders beside a dated one, for
later files that fit the pattern and that no follower has read. Those are a `missed_file` gap.

**Test.** `PatternFollowerTest.filesThatCameAndLeftTheFolderUnseenAreAGap`.

**Cost.** One more search of the nearby folders when a log's name goes. The files are reported and must be imported, as for a single file's
`olddir`.
