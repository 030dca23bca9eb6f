# Captures that were imported by separate commands lost their sampling rate

**Fixed.** Wrong answer. A model developer reproduced it from a lead.

**How it showed.** An exporter repeats its options less often than its captures are rotated. The flows of each file without options had no `sampling`, so estimates of their bytes were too low by the rate, with no gap.
In IPFIX they also lacked the boot time, and one was dated twelve minutes late.

**Cause.** What an import had learned ended with its process.

**Fix.** The site keeps each address's imported options in a bookmark, with the times and sequence numbers for which they held. `EarlierImports` gives them to a file whose port goes on from there, or lies within.
In any other file within an hour, a flow to which they would apply is held as `missing_options`. It keeps its place in its file, so a second import knows it, and `--replace` corrects it.
Another port's or domain's flow is held only if it names a sampler, so an unsampled neighbour is not.

Holding alone would have kept most of such an exporter's flows out of answers. Restoring all that a collector saves would have changed the order of a file's records, by which the site knows them.

**Test.** `SeparateImportsTest`.

**Cost.** One request for each exporter's address, and one empty batch for each file and address that has options. A file that 0.2.0 imported without its rate is reported as having other values when it is imported again after the one before it.

The site knows nothing of options that only 0.2.0 imported, that are over an hour away, or that come in a later command. Nor can it match a new port, or raw files that name no exporter.
Such flows are [like any before the first options](flows-before-the-first-options-are-guessed-at.md).
