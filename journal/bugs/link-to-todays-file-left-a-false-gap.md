# A log that is a link to today's file left a false gap

**Fixed.** A false warning. It was a lead of an earlier review by a model, which a model developer confirmed.

**How it showed.** `fw.log` was a symbolic link, and was pointed at a new file each day. Unless the files were named like its rotations, each change left a gap, and `source_failing` for a week, though every line was stored.

**Cause.** Today's file, under its own name, passed for a later file that had been passed over.

**Fix.** A file that is the live one, by any name, is no stray.

**Test.** `ChangedFilesTest.theLogIsALinkToTodaysFile`, four of whose cases fail without it.

**Cost.** A few more looks at each file of the folder when a file is sought.

**Attempt to break it.** An independent model tester of the fixes found nothing against it.
