# A Palo Alto's stated offset was ignored

**Fixed.** Wrong answer. An independent model tester who worked from public reports and specifications found it, at 6c7137c4.

**How it showed.** Denials at -05:00 were stored five hours early.

**Cause.** The parser used only the source's zone.

**Fix.** It takes the offset of the high resolution timestamp, or else the header's, if that shows the same wall clock.

**Test.** `PaloAltoParserTest`.

**Cost.** Without that timestamp, a relay that adds its own offset to the device's header outweighs `time_zone`, as in other formats.
