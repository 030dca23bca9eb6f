# Captures that were imported by separate commands lost their sampling rate

**Fixed.** Wrong answer. A model developer reproduced it from a lead.

**How it showed.** An exporter repeats its options less often than its captures are rotated. The flows of each file without options had no `sampling`, so estimates of their bytes were too low by the rate, with no gap.
In IPFIX they also lacked the boot time, and one was dated twelve minutes late.

**Cause.** What an import had learned ended with its process.

**Keeping the options at the site was tried (32275dd54), and undone.** A bookmark for each address had its imported options, with the times and sequence numbers for which they held.
A file took them over if its port went on from there, or lay within. In any other file within an hour, flows that lacked them were held. An independent model tester of the fixes found that this gave wrong values in the place of NULL:

- Two routers had one private address, and each its own `--device`. One took the other's options over those in its own file: a rate of 10 for 1,000, and a date six days late.
- A router stopped sampling, and so sent no more options. Each later import got its old rate of 1,000, and prolonged it.
- In version 9, a rate was carried over a missing capture that had changed it.
- Options from another domain or port, as IOS XE sends them, were not carried. Such a sampler's flows were all held, and `--replace` of their file did not release them.
- Captures were imported newest first, and then again. The second run held 231 records that were stored already, and `muster held store` doubled them.

The device in the bookmark's name would mend the first. But a capture without options looks the same whether its router has stopped sampling or has yet to repeat them, so the second needs a guessed time limit.
Holding alone would keep most of such an exporter's flows out of answers. Restoring all that a collector saves would change the order of a file's records, by which the site knows them.

**What to do.** Import an exporter's captures by one command, oldest first. With `--replace`, that also corrects those that were imported separately.

**Test.** `SeparateImportsTest` has four tests that were expected to fail. Two others show the attempt's first two faults, and pass without it.

## The last fix

Now [the operator states what an exporter does not](../exporter-settings.md). The site remembers that an exporter has had a rate, and never its value. A file that lacks the rate or the boot time is refused, until `--sampling` or `--times` is given.
The tests that demanded the carrying over now demand that refusal.
