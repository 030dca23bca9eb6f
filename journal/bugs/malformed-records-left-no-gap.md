# Losses that a site had counted left no gap

**Fixed.** Wrong answer. An independent model that read what the project had admitted found it, at 6c7137c4.

**How it showed.** With no warning, answers had 1,001 of 5,001 packets after `message repeated 5000 times`, 1 of 41 after `last message
repeated`, and 600 of 900 flows of a capture with a hole.

**Cause.** Counting a loss and recording its gap were separate calls, and most places made only the first.

**Fix.** The sinks make a gap of each malformed record. A message gives up to 100,000 repeats, and is parsed once. A hole within one capture
is a gap. See [the design](../losses-are-gaps.md).

**Test.** `LossesTest`.

**Cost.** A source with steady bad lines makes every answer about that time warn. One line of a sender can store 100 times as many rows as
before.
