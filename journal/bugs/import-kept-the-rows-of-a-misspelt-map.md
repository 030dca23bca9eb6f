# An import kept the rows of a misspelt map

**Fixed.** Wrong answer. It was written up as a limit, and a model tester showed it at 4152a8b68.

**How it showed.** `--map dst_port=dprot` exited with 1, but stored 100 flows without their port. A question about that port found none, with no gap.

**Cause.** JSON has no header, so the map was judged only at the end.

**Fix.** Before it sends its first batch, an import looks through all its files for any field that no record has had, and stops if there is none. Holding, as followers do, was not chosen: an import can simply be run again, and released rows cannot be replaced.

**Test.** `ImporterTest.nothingIsStoredUnderAMapWithAFieldThatNoFileHas`.

**Cost.** A rare field costs one more reading of the files. A field that these files lack needs `|:`, as does one beyond a pipe's first batch.
