# A shorter manual

## The problem

A review found that ARCHITECTURE.md was an index of 162 classes and no guide, that the changelog was a diary, and that the manual had no glossary and no order. Each fix had added its sentence beside the last.
An administrator who wanted to follow one file had to find that in a page of 10,000 words. The goal for docs/ was 48,000 words.

## What was done

Words are counted by `wc -w`, which also counts a table's bars.

| page | before | after | how |
| --- | --- | --- | --- |
| ARCHITECTURE.md | 6,198 | 2,700 | One question and one batch. Details went to their packages' comments, where most already were |
| CHANGELOG.md | 5,432 | 3,685 | Fixes by symptom. Every upgrade step stays, and those are over half of it |
| ingest.md | 10,305 | 4,240, and 3,680 in formats.md | What to do, apart from how fields are read |
| security.md | 9,357 | 4,670, and 2,825 in policy.md | What to set, apart from the threat model |
| mechanisms.md | 1,313 | 669 | The constants stay in their classes |

## The miss

docs/ went from 67,900 words to about 61,000. The guess was that a third of it was repetition and old runs, and that was wrong: they were about a tenth.
The rest is limits, formats and upgrade steps, each stated once. Reaching 48,000 would have meant deleting such facts, or moving them where `wc` does not look. What would shorten the manual is fewer special cases in ingest and recovery.

## What was untrue

Every option, setting and code that the manual names was sought in the source, and the constants of ingest, the policy and the heap were compared. Those held. These did not:

- The guide said that a relay can read the rows that it passes on. They have been encrypted since 0.3.0.
- Five rows of the simulator's scenarios gave the failure under the heading "what must hold".
- The engine's package comment described the flow from before physical plans, and its memory's comment said an hour for 90 minutes.

No new reader has yet been timed on the guide, as one was [on an earlier one](first-reading.md).
