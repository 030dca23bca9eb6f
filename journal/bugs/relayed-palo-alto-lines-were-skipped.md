# Relayed Palo Alto lines were skipped

**Fixed.** Lost data. An independent model tester who worked from public reports and specifications found it, at 6c7137c4.

**How it showed.** All 50 denials that rsyslog forwarded by RFC 5424 counted as other logs.

**Cause.** A relay takes the first word for a tag, which splits the time of receipt.

**Fix.** That time may be split, or lack its date. Any other traffic log of unknown form is reported.

**Test.** `PaloAltoParserTest`.

**Cost.** Nothing.
